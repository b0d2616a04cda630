/** For a worker who has no gas: the network's relayer sends what the worker signs. */

import { type Address, type Hash, type Hex, isHash, type TransactionReceipt } from 'viem'
import { finalReceipt, nextPoll, sent, unknown } from '../payroll/contract.ts'
import type { Visitor } from '../session.ts'
import { estimate } from './refusals.ts'

/** Stands for the relayer in a simulation. A firm takes a relayed call from anyone. */
export const ANYONE: Address = '0x000000000000000000000000000000000000dEaD'
/** More than the four transactions of a first advance take. */
const ENOUGH_GAS = 4_000_000n
const TIMEOUT_MS = 240_000
const POLLS_UNTIL_LOST = 16
const REVERTED = 409

/** A call to a token names the worker whose pay it spends. */
export type Employee = { firm: Address; account: Address }

export class NotRelayedError extends Error {}

export async function needsRelayer({ network, ledger, address }: Visitor): Promise<boolean> {
  if (!network.registrarUrl) return false
  const [wei, price] = await Promise.all([ledger.getBalance({ address }), ledger.getGasPrice()])
  return wei <= ENOUGH_GAS * price
}

/** Gives the hash of a transaction that is in a block, or nothing if the contract refused the call. */
export const relay = (
  visitor: Visitor,
  to: Address,
  data: Hex,
  worker?: Employee,
): Promise<Hash | undefined> =>
  askRelayer(visitor, to, data, worker).catch(async (failure: unknown) => {
    const gas = await affordableGas(visitor, to, data).catch(() => undefined)
    if (!gas) throw failure
    // It is the very call that the relayer has, so it counts once even if both send it.
    const hash = await sent(visitor, () => visitor.wallet.sendTransaction({ to, data, gas })).catch(
      unknown,
    )
    const { status, transactionHash } = await finalReceipt(visitor, hash)
    return status === 'success'
      ? transactionHash
      : unknown(new Error('the relayer may have sent it first'))
  })

/**
 * Gives whichever copy of a call is final. A reorganization may drop one that the relayer has forgotten,
 * and the call counts once, however often it is posted.
 */
export async function untilRelayed(
  visitor: Visitor,
  to: Address,
  data: Hex,
  hash: Hash,
  worker?: Employee,
) {
  let hasEnded = false
  const postAgain = async (): Promise<TransactionReceipt> => {
    for (let misses = 0; !hasEnded; await nextPoll()) {
      const isThere = await visitor.ledger.getTransaction({ hash }).catch(() => false)
      misses = isThere ? 0 : misses + 1
      if (misses < POLLS_UNTIL_LOST) continue
      const next = await askRelayer(visitor, to, data, worker).catch(() => undefined)
      if (next) return finalReceipt(visitor, next)
      misses = 0
    }
    return first
  }
  const first = finalReceipt(visitor, hash)
  return Promise.race([first, postAgain()]).finally(() => {
    hasEnded = true
  })
}

/** The gas for a call, if the visitor can pay for it. */
async function affordableGas({ ledger, address }: Visitor, to: Address, data: Hex) {
  const [wei, { maxFeePerGas }, needed] = await Promise.all([
    ledger.getBalance({ address }),
    ledger.estimateFeesPerGas(),
    estimate(ledger, { from: ANYONE, to, data }),
  ])
  const gas = (needed * 5n) / 4n
  return gas * maxFeePerGas <= wei ? gas : undefined
}

async function askRelayer(
  { network, address }: Visitor,
  to: Address,
  data: Hex,
  worker?: Employee,
): Promise<Hash | undefined> {
  const response = await fetch(`${network.registrarUrl}/v1/relay`, {
    method: 'POST',
    headers: { 'content-type': 'application/json' },
    body: JSON.stringify({ to, data, worker }),
    redirect: 'error',
    signal: AbortSignal.timeout(TIMEOUT_MS),
  }).catch(() => undefined)
  if (response?.status === REVERTED) return undefined
  if (response && !response.ok && response.status < 500)
    throw new NotRelayedError(
      `You have no gas, and the network's relayer says that it did not send this: ${await response.text()}. It is safe to try the same again later. Or ask whoever runs the network to send gas to ${address}.`,
    )
  const hash = (await response?.json().catch(() => undefined))?.hash
  return isHash(hash)
    ? hash
    : unknown(new Error("you have no gas, and the network's relayer did not answer"))
}
