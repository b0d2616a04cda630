/** One permit's calls. Its first few reads travel alone, and any more share calls. */

import { onAbort } from '../abort.ts'
import type { Priority } from '../job-queue.ts'
import {
  type DecryptCall,
  type DecryptUpdate,
  type DirectReads,
  Gateway,
  GatewayError,
  MAX_LINES,
  type Read,
} from './api.ts'

/** While no more reads than this are open at gateways, each goes at once. */
const READS_ALONE = 8
/** How long a further read waits for others to share its call. */
const GATHERING_MS = 2
const MAX_CALL_READS = 64
/** With those of the reads' lists. */
const MAX_CALL_HANDLES = 2048
/** The lines that may wait for one read of a shared call, before the rest of the reply waits too. */
const LINES_AHEAD = 4

/** All of a call but its reads. */
export type Terms = Omit<DecryptCall, 'ask'> & Omit<DirectReads, 'reads'>

type Line = DecryptUpdate | GatewayError
type Member = { read: Read; lines: WritableStreamDefaultWriter<Line> }

const callFor = ({ skip, hedge, ...direct }: Terms, reads: Read[]): DecryptCall => ({
  ask: { direct: { ...direct, reads } },
  skip,
  hedge,
})

export class Outbox {
  #open = 0
  readonly #gathering = new Map<string, Member[]>()

  /** The lines about one read. The call is hung up when all its reads have left their loops. */
  async *decrypt(
    gateway: Gateway,
    terms: Terms,
    read: Read,
    priority?: Priority,
  ): AsyncGenerator<DecryptUpdate> {
    // A gateway lets a payslip pass only in a call of its own.
    const mayBePayslip = priority === 'urgent' && read.handles.length === 1
    try {
      yield* ++this.#open <= READS_ALONE || mayBePayslip
        ? gateway.decrypt(callFor(terms, [read]))
        : this.#share(gateway, terms, read)
    } finally {
      this.#open--
    }
  }

  async *#share({ url, signal }: Gateway, terms: Terms, read: Read): AsyncGenerator<DecryptUpdate> {
    const pipe = new TransformStream<Line, Line>({}, {}, { highWaterMark: LINES_AHEAD })
    const name = `${url} ${terms.ticket.secret} ${terms.skip} ${terms.hedge}`
    const members = this.#gathering.get(name) ?? []
    if (members.push({ read, lines: pipe.writable.getWriter() }) === 1) {
      this.#gathering.set(name, members)
      setTimeout(() => {
        this.#gathering.delete(name)
        while (members.length > 0) void send(url, terms, members.splice(0, fitting(members)))
      }, GATHERING_MS)
    }
    const lines = pipe.readable.getReader()
    const leave = () => void lines.cancel().catch(() => {})
    const stopListening = onAbort(signal, leave)
    try {
      for (let count = 1; ; count++) {
        const { value } = await lines.read()
        signal.throwIfAborted()
        if (!value) return
        if (count > MAX_LINES) throw new GatewayError('its reply has too many lines')
        if (value instanceof GatewayError) throw value
        yield value
      }
    } finally {
      stopListening()
      leave()
    }
  }
}

/** How many of these go in the next call. */
function fitting(members: Member[]): number {
  let [count, named] = [0, 0]
  for (const { read } of members.slice(0, MAX_CALL_READS)) {
    named += read.handles.length + read.grants.flat().length
    if (named <= MAX_CALL_HANDLES) count++
  }
  return Math.max(count, 1)
}

/** Makes one call, and gives each line to its read. A read that has left fails its writes, and is passed over. */
async function send(url: string, terms: Terms, members: Member[]) {
  const hangUp = new AbortController()
  void Promise.allSettled(members.map(({ lines }) => lines.closed)).then(() => hangUp.abort())
  const call = callFor(
    terms,
    members.map(({ read }) => read),
  )
  try {
    for await (const { read, line } of new Gateway(url, hangUp.signal).decryptAll(
      call,
      members.length,
    ))
      await members[read]?.lines.write(line).catch(() => {})
  } catch (error) {
    await Promise.allSettled(members.map(({ lines }) => lines.write(error as GatewayError)))
  }
  await Promise.allSettled(members.map(({ lines }) => lines.close()))
}
