/**
 * The calls of a gateway's OpenAPI description. Replies are checked for shape here, and for truth
 * by the callers. Whatever a gateway does wrong becomes a {@link GatewayError}.
 */

import type { Address, Hex } from 'viem'
import type { Handle } from '../handle.ts'
import {
  hash,
  hex,
  list,
  nullable,
  number,
  object,
  oneOf,
  type Reader,
  text,
  truth,
} from './shape.ts'

/** How much longer than its long poll a call may take. Others are open meanwhile. */
const POLL_GRACE_MS = 2000
/** For other calls. It is longer than a gateway waits for a very slow key node. */
const CALL_TIMEOUT_MS = 16_000
/** Twice the shares of every key node for a full request of the widest handles. */
const MAX_REPLY_BYTES = 4 << 20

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

export type SignedRequest = {
  request: {
    reader: Address
    handles: Handle[]
    public_key: Hex
    expiry: number
    /** The lists of the permanent grants that the request relies on. */
    grants: Handle[][]
    via: 'any' | 'ledger'
    fold: 'none' | 'high'
  }
  /** For one of a pair, it is followed by the request's place and the other's struct hash. */
  signature: Hex
}

const decryptReply = object({
  stage: oneOf('queued', 'not_final', 'computing', 'too_few_key_nodes', 'ready'),
  answers: list(
    object({
      ciphertexts: list(hex),
      shares: list(object({ key_node: number, block: number, sealed: hex, signature: hex })),
    }),
  ),
})
export type DecryptReply = ReturnType<typeof decryptReply>

export type DecryptCall = SignedRequest & {
  /** How many gateways were asked before this one, and are still waited for. */
  standby: number
  have: number[]
  need: number
  seen?: DecryptReply['stage']
  wait_ms: number
}

const problem = object({ error: text, message: text, retry_after_ms: nullable(number) })

/** In the order in which a handle passes through them. */
const HANDLE_STAGES = [
  'unknown',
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
  block: nullable(number),
  digest: nullable(hex),
  votes: number,
  rejected: truth,
  ciphertext: nullable(hex),
  proof: nullable(object({ batch: number, path: list(hash) })),
  operators: list(nullable(object({ stage: oneOf(...HANDLE_STAGES), digest: nullable(hex) }))),
})
/** What a gateway says of a handle. It is for display, and proves nothing. */
export type HandleStatus = ReturnType<typeof handleStatus>

export type Claim = {
  id: Hex
  handles: Handle[]
  values: string[]
  shares: { key_node: number; opened: Hex }[]
}

export class Gateway {
  constructor(
    readonly url: string,
    private readonly signal: AbortSignal,
  ) {}

  decrypt(call: DecryptCall) {
    return this.#call('/v1/decrypt', decryptReply, call, call.wait_ms + POLL_GRACE_MS)
  }

  /** Names key nodes that signed wrong answers, for the next reader's sake. It outlives the request. */
  report(report: { id: Hex; key_nodes: number[] }) {
    const detached = new Gateway(this.url, new AbortController().signal)
    detached.#call('/v1/reports', () => null, report, POLL_GRACE_MS).catch(() => {})
  }

  claim(claim: Claim) {
    return this.#call('/v1/claims', object({ signatures: list(hex) }), claim)
  }

  handle(handle: Handle) {
    return this.#call(`/v1/handles/${handle}`, handleStatus)
  }

  async #call<T>(path: string, read: Reader<T>, body?: object, timeoutMs = CALL_TIMEOUT_MS) {
    const timeout = new AbortController()
    const timer = setTimeout(() => timeout.abort(new Error('it stalled')), timeoutMs)
    try {
      const response = await fetch(this.url + path, {
        redirect: 'error',
        signal: AbortSignal.any([this.signal, timeout.signal]),
        ...(body && {
          method: 'POST',
          headers: { 'content-type': 'application/json' },
          body: JSON.stringify(body),
        }),
      })
      const json: unknown = JSON.parse(await readBounded(response))
      if (response.ok) return read(json)
      const { error, message, retry_after_ms } = problem(json)
      throw new GatewayError(message, error, retry_after_ms ?? undefined)
    } catch (error) {
      this.signal.throwIfAborted()
      throw error instanceof GatewayError ? error : new GatewayError((error as Error).message)
    } finally {
      clearTimeout(timer)
    }
  }
}

async function readBounded(response: Response): Promise<string> {
  let bytes = 0
  const limit = new TransformStream<Uint8Array, Uint8Array>({
    transform(chunk, stream) {
      bytes += chunk.length
      if (bytes > MAX_REPLY_BYTES) throw new Error('its reply is too long')
      stream.enqueue(chunk)
    },
  })
  return new Response(response.body?.pipeThrough(limit)).text()
}
