/** Only a revert is a verdict. Any other error of an endpoint means that it could not find out. */

import {
  BaseError,
  BlockNotFoundError,
  HttpRequestError,
  RpcError,
  RpcRequestError,
  SocketClosedError,
  TimeoutError,
  WebSocketRequestError,
} from 'viem'
import { VeilError } from './errors.ts'

const OF_AN_ENDPOINT = [
  BlockNotFoundError,
  HttpRequestError,
  RpcError,
  RpcRequestError,
  SocketClosedError,
  TimeoutError,
  WebSocketRequestError,
]
const REVERT_CODE = 3
/** EIP-1474: internal error, resource unavailable, and limit exceeded. */
const BUSY_CODES = [-32603, -32002, -32005]
/** About the call alone. Anvil's "invalid params" is not among them, since it says so of a block. */
const CALL_CODES = [-32700, -32600, -32601, -32004, 4200]

export function couldNotFindOut(error: unknown): error is BaseError {
  if (!(error instanceof BaseError)) return false
  const has = (test: (cause: unknown) => boolean) => error.walk(test) !== null
  if (has((cause) => cause instanceof VeilError || saysRevert(cause))) return false
  return has((cause) => OF_AN_ENDPOINT.some((kind) => cause instanceof kind))
}

/** The code with which an endpoint that is not busy has refused. viem gives -1 to what has none. */
function refusalIn(error: unknown): number | undefined {
  if (!couldNotFindOut(error)) return undefined
  const found = error.walk((it) => it instanceof RpcError || it instanceof RpcRequestError)
  const code = (found as RpcError | null)?.code ?? -1
  return code === -1 || BUSY_CODES.includes(code) ? undefined : code
}

/** Whether another backend may give an answer at once. Each has its own words for state that it lacks. */
export function mayLackTheBlock(error: unknown): boolean {
  const code = refusalIn(error)
  if (code !== undefined) return !CALL_CODES.includes(code)
  return error instanceof BaseError && error.walk((it) => it instanceof BlockNotFoundError) !== null
}

/** Whether this is how an endpoint may refuse a method. Some proxies use the code of a missing block. */
export const mayLackTheMethod = (error: unknown): boolean =>
  refusalIn(error) !== undefined ||
  (error instanceof HttpRequestError && [400, 401, 403, 404, 405].includes(error.status ?? 0))

/** viem's own class for that also stands for an endpoint's internal error. */
export const isRevert = (error: unknown): boolean =>
  error instanceof BaseError && error.walk(saysRevert) !== null

/** A revert without data has no code of its own. */
const saysRevert = (error: unknown) =>
  (error instanceof RpcError || error instanceof RpcRequestError) &&
  (error.code === REVERT_CODE || /revert/i.test(error.details))
