/** Telling the contract's refusals from other failures, and believing one only once it is final. */

import { type NewestTag, readNewest } from '@veilpay/sdk'
import { type Address, BaseError, type Hex, isHex, RpcRequestError } from 'viem'
import { pausesWhileMoving } from '../payroll/contract.ts'
import type { Site } from '../site.ts'

type Ledger = Site['ledger']
type Call = { from?: Address; to: Address; data: Hex }

export class Reverted extends Error {
  constructor(readonly data: Hex) {
    super('The contract refused.')
  }
}

export function revertDataOf(error: unknown): Hex | undefined {
  if (error instanceof Reverted) return error.data
  const cause = error instanceof BaseError && error.walk((it) => it instanceof RpcRequestError)
  return cause instanceof RpcRequestError && isHex(cause.data) ? cause.data : undefined
}

/** The outputs, all at one block. */
export const callAt = (ledger: Ledger, tag: NewestTag, calls: Call[]): Promise<Hex[]> =>
  readNewest(ledger, tag, (at) =>
    Promise.all(calls.map((call) => ledger.request({ method: 'eth_call', params: [call, at] }))),
  )

/**
 * The gas that a call takes. An estimate may come from a stale backend, or rest on a block that a
 * reorganization then drops. So its refusal counts only once the final state gives the same.
 */
export async function estimate(ledger: Ledger, call: Call): Promise<bigint> {
  const refusalAt = (tag: NewestTag) =>
    callAt(ledger, tag, [call]).then(
      () => undefined,
      (error) => revertDataOf(error) ?? Promise.reject(error),
    )
  try {
    return await ledger.estimateGas({ account: call.from, to: call.to, data: call.data })
  } catch (error) {
    const reason = revertDataOf(error)
    if (!reason) throw error
    for (
      const pause = pausesWhileMoving(ledger);
      (await refusalAt('latest')) === reason;
      await pause()
    )
      if ((await refusalAt('finalized')) === reason) throw new Reverted(reason)
    throw new Error('The ledger changed in the meantime. Nothing was sent, so try again.')
  }
}
