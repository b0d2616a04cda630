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

export function couldNotFindOut(error: unknown): error is BaseError {
  if (!(error instanceof BaseError)) return false
  const has = (test: (cause: unknown) => boolean) => error.walk(test) !== null
  if (has((cause) => cause instanceof VeilError || isRevert(cause))) return false
  return has((cause) => OF_AN_ENDPOINT.some((kind) => cause instanceof kind))
}

/** A revert without data has no code of its own. */
const isRevert = (error: unknown) =>
  (error instanceof RpcError || error instanceof RpcRequestError) &&
  (error.code === REVERT_CODE || /revert/i.test(error.details))
