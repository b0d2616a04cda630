/** Errors in words for a clerk or a worker. Those of the libraries are written for programmers. */

import { AccessDeniedError, VeilError, WaitTimeoutError } from '@veilpay/sdk'
import {
  BaseError,
  HttpRequestError,
  ResourceUnavailableRpcError,
  RpcRequestError,
  TimeoutError,
  UserRejectedRequestError,
} from 'viem'

export function explain(error: unknown): string {
  // Only an outsider is ever denied.
  if (error instanceof AccessDeniedError)
    return `${error.shortMessage} Ask the employer to grant it to you.`
  if (error instanceof WaitTimeoutError)
    return `${error.shortMessage} Nothing is lost, so try again later.`
  if (error instanceof VeilError) return `${error.shortMessage} ${error.advice}`
  // Wallets throw plain objects.
  if (!(error instanceof BaseError)) return (error as { message?: string }).message ?? String(error)

  if (error.walk((cause) => cause instanceof UserRejectedRequestError))
    return 'You declined this in your wallet.'
  if (error.walk((cause) => cause instanceof HttpRequestError || cause instanceof TimeoutError))
    return 'The ledger cannot be reached. Check your connection, and try again.'
  if (error.walk((cause) => cause instanceof RpcRequestError))
    return `The ledger turned a request down ("${error.details}"). Try again in a moment.`
  if (error instanceof ResourceUnavailableRpcError)
    return 'Your wallet is still waiting for an answer to an earlier request. Open it first.'
  return error.shortMessage
}
