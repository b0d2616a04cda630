/**
 * The calls of a gateway's OpenAPI description. Replies are checked for shape here, and for truth
 * by the callers. Whatever a gateway does wrong becomes a {@link GatewayError}.
 */

import type { Address, Hex } from 'viem'
import type { Handle } from '../handle.ts'
import { BINARY, framesOf, STAGES } from './frames.ts'
import {
  hash,
  hex,
  list,
  nullable,
  number,
  object,
  oneOf,
  orNull,
  type Reader,
  text,
  truth,
} from './shape.ts'

/** For a look-up, which a gateway can answer at once. */
const LOOK_UP_TIMEOUT_MS = 16_000
/** Twice the shares of every key node for a full request of the widest handles. */
const MAX_REPLY_BYTES = 4 << 20
/** Far more than a read has stages and answers. Each line can cost its reader a verification. */
export const MAX_LINES = 64

export class GatewayError extends Error {
  override name = 'GatewayError'
  /** `problem` is the kind of refusal, if the gateway gave one. */
  constructor(
    message: string,
    readonly problem?: string,
    readonly retryAfterMs?: number,
  ) {
    super(message)
  }
}

/** Values that open together. */
export type Read = {
  handles: Handle[]
  /** The lists of the permanent grants that it relies on. */
  grants: Handle[][]
  fold: 'none' | 'high'
}

export type SignedPermit = {
  permit: {
    account: Address
    sessionKey: Hex
    app: Address
    expiresAt: number
    blockNumber: number
    blockHash: Hex
    gateways: Hex
  }
  signature: Hex
}

/** Shows one gateway that a call comes from the permit's owner. */
export type Ticket = { secret: Hex; others: Hex[] }

export type DirectReads = { permit: SignedPermit; ticket: Ticket; reads: Read[] }

export type SignedRequest = {
  request: Read & { reader: Address; public_key: Hex; expiry: number; via: 'ledger' }
  /** For one of a pair, it is followed by the request's place and the other's struct hash. */
  signature: Hex
}

const decryptUpdate = object({
  stage: oneOf(...STAGES),
  answers: list(
    object({
      ciphertexts: list(hex),
      shares: list(
        object({
          key_node: number,
          epoch: number,
          key: orNull(object({ key: hash, signature: hex })),
          sealed: hex,
        }),
      ),
    }),
  ),
})
export type DecryptUpdate = ReturnType<typeof decryptUpdate>

export type DecryptCall = {
  ask: { direct: DirectReads } | { ledger: SignedRequest }
  /** The seats of key nodes that have been heard already, or are known to lie. */
  skip: number[]
  /** How many other gateways are waited for. A call with any waits behind first calls. */
  hedge: number
}

/** Which of a call's reads a line is about. */
const place = object({ read: nullable(number) })

const problem = object({ error: text, message: text, retry_after_ms: nullable(number) })

function refusal(json: unknown): GatewayError {
  const { error, message, retry_after_ms } = problem(json)
  return new GatewayError(message, error, retry_after_ms ?? undefined)
}

/** A proxy refuses in this way, and so does a server that has no room for a body. */
function bareRefusal({ status, headers }: Response): GatewayError {
  const [message, pauseS] = [`it refused with status ${status}`, headers.get('retry-after') ?? '']
  if (!/^\d+$/.test(pauseS)) return new GatewayError(message)
  return new GatewayError(message, 'rate_limited', 1000 * Number(pauseS))
}

/** In the order in which a handle passes through them. */
const HANDLE_STAGES = [
  'unknown',
  'undetermined',
  'waiting',
  'queued',
  'running',
  'computed',
  'agreed',
  'accepted',
  'recorded',
] as const
export type HandleStage = (typeof HANDLE_STAGES)[number]

const handleStatus = object({
  stage: oneOf(...HANDLE_STAGES),
  block: orNull(number),
  digest: nullable(hex),
  votes: number,
  rejected: truth,
  ciphertext: nullable(hex),
  proof: nullable(object({ batch: number, path: list(hash) })),
  operators: list(nullable(object({ stage: oneOf(...HANDLE_STAGES), digest: nullable(hex) }))),
})
/** What a gateway says of a handle. It is for display, and proves nothing. */
export type HandleStatus = ReturnType<typeof handleStatus>

export type Claim = { handles: Handle[]; values: string[]; verifier?: 'founding' }

export class Gateway {
  constructor(
    readonly url: string,
    readonly signal: AbortSignal,
  ) {}

  /** The lines of the reply to one read, as they come. It has no time-out, and leaving the loop hangs up. */
  async *decrypt(call: DecryptCall): AsyncGenerator<DecryptUpdate> {
    for await (const { line } of this.decryptAll(call, 1)) {
      if (line instanceof GatewayError) throw line
      yield line
    }
  }

  /** The same for a call with so many reads. A refusal of one of them is a line like any other. */
  async *decryptAll(call: DecryptCall, reads: number) {
    const hangUp = new AbortController()
    try {
      let count = 0
      const reply = await this.#send('/v1/decrypt', hangUp.signal, call, BINARY)
      for await (const json of reply.isBinary ? framesOf(reply.bytes()) : linesOf(reply.text())) {
        if (++count > MAX_LINES * reads) throw new Error('its reply has too many lines')
        const { read } = place(json)
        const line = (json as { error?: unknown } | null)?.error
          ? refusal(json)
          : decryptUpdate(json)
        if (line instanceof GatewayError && read === null) throw line
        yield { read: read ?? 0, line }
      }
    } catch (error) {
      throw this.#failure(error)
    } finally {
      hangUp.abort()
    }
  }

  /** It has no time-out, since a claim that is made again goes to the back of the gateway's queue. */
  claim(claim: Claim) {
    return this.#call('/v1/claims', object({ signatures: list(hex) }), { body: claim })
  }

  async finalized() {
    return (await this.#call('/v1/status', object({ finalized: number }), {})).finalized
  }

  handle(handle: Handle) {
    return this.#call(`/v1/handles/${handle}`, handleStatus, { timeoutMs: LOOK_UP_TIMEOUT_MS })
  }

  async #call<T>(
    path: string,
    read: Reader<T>,
    { body, timeoutMs }: { body?: object; timeoutMs?: number },
  ) {
    const end = new AbortController()
    const timer = timeoutMs && setTimeout(() => end.abort(new Error('it stalled')), timeoutMs)
    try {
      return read(await jsonOf((await this.#send(path, end.signal, body)).text()))
    } catch (error) {
      throw this.#failure(error)
    } finally {
      clearTimeout(timer)
      end.abort()
    }
  }

  /** The body of a reply that is not a refusal. */
  async #send(path: string, end: AbortSignal, body?: object, accept = 'application/json') {
    const signal = AbortSignal.any([this.signal, end])
    const response = await fetch(this.url + path, {
      redirect: 'error',
      signal,
      ...(body && {
        method: 'POST',
        headers: { 'content-type': 'application/json', accept },
        body: JSON.stringify(body),
      }),
    })
    const stream = response.body
    if (!stream) throw new Error('its reply is empty')
    const reply = {
      isBinary: response.headers.get('content-type')?.split(';')[0] === BINARY,
      bytes: () => stream.pipeThrough<Uint8Array>(new TransformStream(), { signal }).getReader(),
      text: () => stream.pipeThrough(new TextDecoderStream(), { signal }).getReader(),
    }
    if (response.ok) return reply
    throw await jsonOf(reply.text())
      .then(refusal)
      .catch(() => bareRefusal(response))
  }

  #failure(error: unknown): unknown {
    if (this.signal.aborted) return this.signal.reason
    return error instanceof GatewayError ? error : new GatewayError((error as Error).message)
  }
}

type Body = ReadableStreamDefaultReader<string>

/** The next chunk, to be held with `held` characters, or undefined at the body's end. */
async function nextChunk(body: Body, held: number): Promise<string | undefined> {
  const { value } = await body.read()
  if (value && held + value.length > MAX_REPLY_BYTES) throw new Error('its reply is too long')
  return value
}

async function jsonOf(body: Body): Promise<unknown> {
  let whole = ''
  for (;;) {
    const chunk = await nextChunk(body, whole.length)
    if (chunk === undefined) return JSON.parse(whole)
    whole += chunk
  }
}

/** JSON is a gateway's default, and a proxy may drop the header that asks for another encoding. */
async function* linesOf(body: Body): AsyncGenerator<unknown> {
  let line = ''
  for (;;) {
    const chunk = await nextChunk(body, line.length)
    if (chunk === undefined) return
    const [rest, ...later] = chunk.split('\n')
    line += rest
    for (const next of later) {
      yield JSON.parse(line)
      line = next
    }
  }
}
