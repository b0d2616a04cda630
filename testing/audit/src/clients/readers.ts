/** Honest users: the SDK as it ships, with a tap on all that it says to gateways and hears back. */

import { AsyncLocalStorage } from 'node:async_hooks'
import { MessageChannel, Worker } from 'node:worker_threads'
import { ristretto255 } from '@noble/curves/ed25519.js'
import { ledgerChain, type Network, veilActions, workerEngine } from '@veilpay/sdk'
import { type Account, type Address, createPublicClient, type Hex, http, keccak256 } from 'viem'
import { idOf, KEY_NODES, THRESHOLD } from '../formats.ts'
import { now, type Read, type RunRecord } from '../record.ts'
import { type Dice, hex, lower, must, sha256, unhex } from '../util.ts'
import { askedOf, type Warrant } from '../wire.ts'
import { encodingOf, type Line, type Update } from './frames.ts'

/** Longer than any outage that the audit causes. A read that takes longer is a violation. */
const PATIENCE_MS = 150_000
/** One call in so many asks for no encoding, as a client of the first release does. */
const JSON_EVERY = 4

export const engineOf = (script: string) =>
  workerEngine(() => {
    const { port1, port2: port } = new MessageChannel()
    new Worker(new URL(script, import.meta.url), {
      workerData: { port },
      transferList: [port],
    })
    return port1 as never
  }, 4)

const engine = engineOf('./cipher-thread.js')

function plusOne(ciphertext: Hex) {
  const { Point } = ristretto255
  const bytes = unhex(ciphertext)
  bytes.set(Point.fromBytes(bytes.subarray(32, 64)).add(Point.BASE).toBytes(), 32)
  return hex(bytes)
}

/** What a gateway would show key nodes for each of a call's reads. */
function warrantsOf(body: string): Warrant[] {
  const { direct, ledger } = JSON.parse(body, (name, value) =>
    /^expir|^blockNumber/.test(name) ? BigInt(value) : value,
  ).ask
  if (direct)
    return direct.reads.map(({ handles, grants, fold }: { [name: string]: never }) => ({
      permit: { permit: direct.permit, read: { handles, grants, isFolded: fold === 'high' } },
    }))
  const { public_key: publicKey, via, fold, ...rest } = ledger.request
  return [
    { ledger: { ...rest, publicKey, viaLedger: via === 'ledger', isFolded: fold === 'high' } },
  ]
}

export class Readers {
  onSent: (request: Hex, warrant: Warrant) => void = () => {}
  onInclusion: (request: Hex, block: number) => void = () => {}
  /** The replies of these gateways are twisted before the SDK sees them. */
  tampering?: { urls: string[]; dice: Dice }
  #otherAnswers: Update['answers'] = []
  readonly #clients
  readonly #reading = new AsyncLocalStorage<Read>()
  /** The reads that are open, each with its client. */
  readonly #open = new Map<Read, unknown>()
  /** The key nodes whose untampered answers the SDK has been handed. */
  readonly #handed = new WeakMap<Read, Set<number>>()

  constructor(
    private readonly record: RunRecord,
    network: Network,
  ) {
    this.#clients = network.gateways.map((_, firstGateway) =>
      createPublicClient({ chain: ledgerChain(network), transport: http() }).extend(
        veilActions({
          network,
          engine,
          firstGateway,
          onFault: ({ role, index }) => {
            if (role !== 'keyNode') return
            record.accused.push(`keynode-${index}`)
            must(this.#reading.getStore()).accusedMs ??= now()
          },
        }),
      ),
    )
    const untapped = fetch
    let calls = 0
    globalThis.fetch = (url, options) => {
      const read = this.#reading.getStore()
      if (!read || !`${url}`.endsWith('/v1/decrypt')) return untapped(url, options)
      const headers = new Headers(options?.headers)
      if (++calls % JSON_EVERY === 0) headers.delete('accept')
      return this.#tap(read, must(options), untapped(url, { ...options, headers }))
    }
  }

  async encrypt(value: bigint, limbs: number, sender: Address) {
    const client = must(this.#clients[this.record.inputs.length % this.#clients.length])
    const made = await client.encryptInput({
      app: this.record.network.contracts.probe,
      value,
      limbs,
      sender,
    })
    this.record.inputs.push({
      hash: keccak256(made.input),
      sender: lower(sender),
      limbs,
      value: `${value}`,
    })
    this.record.fresh.push({ handle: made.handle, ms: now() })
    return made
  }

  async read(account: Account | 'anyone', handles: Hex[], expect: Read['expect']): Promise<Read> {
    const reader = account === 'anyone' ? account : lower(account.address)
    const read: Read = { reader, handles, expect, startMs: now() }
    const client = must(this.#clients[this.record.reads.push(read) % this.#clients.length])
    this.#open.set(read, client)
    await this.#reading.run(read, async () => {
      try {
        if (account === 'anyone') {
          const { value, signatures } = await client.decryptPublic({
            handle: must(handles[0]),
            timeoutMs: PATIENCE_MS,
          })
          Object.assign(read, { values: [`${value}`], signatures })
        } else {
          read.values = (await client.decrypt({ handles, account, timeoutMs: PATIENCE_MS })).map(
            String,
          )
        }
      } catch (error) {
        const { name, message } = error as Error
        const isDenial = name === 'AccessDeniedError' || name === 'NotPublicError'
        read.error = isDenial ? 'denied' : `${name}: ${message.split('\n')[0]}`
      }
    })
    this.#open.delete(read)
    read.endMs = now()
    return read
  }

  async #tap(read: Read, { body: sent, signal }: RequestInit, pending: Promise<Response>) {
    const warrants = warrantsOf(`${sent}`)
    const asked = warrants.map((warrant) => this.#note(read, warrant, warrants.length > 1))

    const response = await pending
    if (!response.ok) return response
    const encoding = encodingOf(response)
    const lines = encoding.read(must(response.body), signal ?? undefined)
    const pass = (truth: Line) => {
      if ('error' in truth) return truth
      const { request, reads } = must(asked[truth.read])
      const line = this.#hear(request, response.url, truth)
      for (const each of line === truth ? reads : []) {
        const handed = this.#handed.get(each) ?? new Set()
        for (const { key_node } of truth.answers.flatMap(({ shares }) => shares))
          handed.add(key_node)
        this.#handed.set(each, handed)
        if (handed.size >= THRESHOLD) each.enoughMs ??= now()
      }
      return line
    }
    const first = await lines.next()
    const opening = first.done ? undefined : pass(first.value)
    if (opening && 'error' in opening && opening.read === undefined) {
      await lines.return()
      return Response.json(opening, { status: 403 })
    }
    // Lines are recorded as they come, however slowly the SDK reads them.
    const body = new ReadableStream({
      async start(body) {
        const send = (line: Line) => body.enqueue(encoding.write(line))
        if (opening) send(opening)
        for await (const truth of lines) send(pass(truth))
        body.close()
      },
    })
    return new Response(body, response)
  }

  /** Gives a warrant's id, and the reads that it is for. A shared call is made in the name of its first read. */
  #note(caller: Read, warrant: Warrant, isShared: boolean) {
    const [request, { handles }] = [idOf(this.record.network, warrant), askedOf(warrant)]
    const reader = lower(warrant.permit?.permit.permit.account ?? must(warrant.ledger).reader)
    const isPermit = warrant.permit !== undefined
    this.record.requests[request] ??= { reader, handles, ms: now(), valid: true, isPermit }
    const isIts = ([read, client]: [Read, unknown]) =>
      client === this.#open.get(caller) &&
      read.reader === reader &&
      `${read.handles}` === `${handles}` &&
      (!read.request || this.record.requests[read.request]?.isPermit)
    const reads = isShared ? [...this.#open].filter(isIts).map(([read]) => read) : [caller]
    // A read that turns out to need the ledger is made again, and has another id from then on.
    for (const read of reads) read.request = request
    this.onSent(request, warrant)
    return { request, reads }
  }

  /** Records one line, and returns what the SDK is to see in its place. */
  #hear(request: Hex, url: string, truth: Update): Line {
    const { answers, block } = truth
    if (block) this.onInclusion(request, block)
    for (const { ciphertexts, shares } of answers) {
      const digests = ciphertexts.map((bytes) => hex(sha256(unhex(bytes))))
      for (const { key_node: keyNode, epoch } of shares)
        this.record.releases.push({
          request,
          keyNode,
          way: 'either',
          epoch,
          digests,
          ms: now(),
        })
    }
    const isTwisted = this.tampering?.urls.some((gateway) => url.startsWith(gateway))
    const line = isTwisted ? this.#twist(structuredClone(truth)) : truth
    if (answers.length > 0) this.#otherAnswers = answers
    return line
  }

  /** A false denial, a stall, another request's answers, a shifted value, or shares under other names. */
  #twist(truth: Update): Line {
    const lie = must(this.tampering).dice.below(5)
    if (lie < 3 || truth.answers.length > 0) this.record.tamperedReplies++
    if (lie === 0) return { error: 'denied', message: 'no' }
    if (lie === 1) return { ...truth, stage: 'computing', answers: [] }
    if (lie === 2) return { ...truth, stage: 'ready', answers: this.#otherAnswers }
    for (const group of truth.answers)
      if (lie === 3) group.ciphertexts = group.ciphertexts.map(plusOne)
      else for (const share of group.shares) share.key_node = (share.key_node + 1) % KEY_NODES
    return truth
  }
}
