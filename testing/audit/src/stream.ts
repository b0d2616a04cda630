/** Both ends of a stream between nodes: a WebSocket with postcard messages. */

import { WebSocket } from 'ws'
import { type Call, decode, encode } from './wire.ts'

export const CLASSES = ['awaited', 'covered', 'best_effort'] as const
export type Class = (typeof CLASSES)[number]

/** The audit's own streams say so, and its impostors turn them away. */
export const AUDIT_AGENT = 'veilpay-audit'
const HEARTBEAT_MS = 3000
/** As long as the audit waits for a call. */
const SILENCE_MS = 10_000

export class Stream<Out, In> {
  onMessage: (message: In) => void = () => {}
  readonly closed: Promise<void>

  constructor(
    private readonly socket: WebSocket,
    private readonly codecs: Pick<Call<Out, In>, 'ask' | 'reply'>,
  ) {
    const heartbeat = setInterval(() => socket.send(Buffer.alloc(0)), HEARTBEAT_MS)
    const silence = setTimeout(() => this.close(), SILENCE_MS)
    socket.on('error', () => {})
    socket.on('message', (bytes: Buffer) => {
      silence.refresh()
      if (bytes.length > 0) this.onMessage(decode(codecs.reply, bytes))
    })
    this.closed = new Promise((resolve) =>
      socket.on('close', () => {
        clearInterval(heartbeat)
        clearTimeout(silence)
        resolve()
      }),
    )
  }

  send(message: Out) {
    this.socket.send(encode(this.codecs.ask, message))
  }

  close() {
    this.socket.terminate()
  }
}

export type Subscription = { url: string; class: Class; credential?: string }

/** Rejects if the node is down, or does not take streams yet. */
export async function subscribe<Out, In>(
  kind: Call<Out, In>,
  { url, class: name, credential }: Subscription,
  onMessage: (message: In) => void,
) {
  const socket = new WebSocket(`${url}${kind.path}/${name}`, {
    headers: { 'user-agent': AUDIT_AGENT, ...(credential && { authorization: credential }) },
    handshakeTimeout: SILENCE_MS,
    perMessageDeflate: false,
  })
  // The first push can come in the same turn as the opening.
  return new Promise<Stream<Out, In>>((resolve, reject) => {
    socket.on('error', reject)
    socket.on('open', () => resolve(Object.assign(new Stream(socket, kind), { onMessage })))
  })
}

/** The serving end. */
export const accept = <In, Out>({ ask, reply }: Call<In, Out>, socket: WebSocket) =>
  new Stream(socket, { ask: reply, reply: ask })
