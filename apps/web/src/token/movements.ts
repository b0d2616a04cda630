/**
 * Moving tokens from a page, which stores nothing. An account's movements are numbered, and each takes the number
 * that was next when its user was shown the balance. So a repeat, in whatever tab, moves nothing more.
 */

import {
  type MoveTokensParameters,
  type NewestTag,
  readNewest,
  type Token,
  TokenRefusedError,
  TransactionUnknownError,
  tokenAbi,
} from '@veilpay/sdk'
import {
  type Address,
  BaseError,
  ContractFunctionRevertedError,
  erc20Abi,
  type Hex,
  keccak256,
  stringToHex,
  zeroAddress,
} from 'viem'
import { type Employee, NotRelayedError, needsRelayer, relay } from '../firm/relayer.ts'
import { noGas, pausesWhileMoving } from '../payroll/contract.ts'
import type { Visitor } from '../session.ts'

/** A number tells nobody anything, so it needs no secret. */
const referenceOf = (number: number) => `page-${number}`
export const keyOf = (number: number): Hex => keccak256(stringToHex(referenceOf(number)))

/** The answer of a view that the token lacks until its network is upgraded. */
export const unlessEarlierCode =
  <T>(answer: T) =>
  (error: unknown) =>
    error instanceof BaseError && error.walk((it) => it instanceof ContractFunctionRevertedError)
      ? answer
      : Promise.reject(error)

/** By the holder, or by a key whose tokens it has taken over. */
async function isUsed(holder: Visitor, token: Token, number: number, tag: NewestTag = 'finalized') {
  const { ledger, address } = holder
  const call = { address: token.address, abi: tokenAbi, args: [address, keyOf(number)] } as const
  const own = await readNewest(ledger, tag, (at) =>
    ledger.readContract({ ...call, functionName: 'movementOf', ...at }),
  )
  if (own.kind !== 0) return true
  const former = await readNewest(ledger, tag, (at) =>
    ledger.readContract({ ...call, functionName: 'formerUserOf', ...at }),
  ).catch(unlessEarlierCode(zeroAddress))
  return former !== zeroAddress
}

/**
 * Read it before the balance, so that it is never the newer of the two. It waits for a movement that is in a block
 * and not final, as after a reload, or the balance would still have that money.
 */
export async function nextNumber(holder: Visitor, token: Token): Promise<number> {
  for (const pause = pausesWhileMoving(holder.ledger); ; await pause()) {
    const number = await firstUnused(holder, token)
    if (!(await isUsed(holder, token, number, 'latest'))) return number
  }
}

async function firstUnused(holder: Visitor, token: Token): Promise<number> {
  let [used, free] = [0, 1]
  while (await isUsed(holder, token, free)) [used, free] = [free, 2 * free]
  while (free - used > 1) {
    const middle = (used + free) / 2
    if (await isUsed(holder, token, middle)) used = middle
    else free = middle
  }
  return free
}

export const plainBalance = ({ ledger }: Visitor, token: Token, owner: Address): Promise<bigint> =>
  readNewest(ledger, 'finalized', (at) =>
    ledger.readContract({
      address: token.asset,
      abi: erc20Abi,
      functionName: 'balanceOf',
      args: [owner],
      ...at,
    }),
  )

export type Movement = Omit<MoveTokensParameters, 'reference'> & { number: number }

/** The relayer pays for a worker of a firm that pays in the token. `undefined` if the holder pays for itself. */
export async function relayFor(holder: Visitor, token: Token, payer?: Employee) {
  if (payer && (await needsRelayer(holder)))
    return (data: Hex) => relay(holder, token.address, data, payer)
  // A contract wallet's gas is paid by whoever sends for it.
  if (!holder.reader && (await holder.ledger.getBalance({ address: holder.address })) === 0n)
    throw noGas(holder.address)
  return undefined
}

/** Has the token grant a contract wallet's reader its balance, and the amounts under `keys`. It sends only what is lacking. */
export async function letReaderOpen(
  holder: Visitor,
  what: { token: Token; keys?: Hex[]; signal: AbortSignal },
  payer?: Employee,
) {
  const { reader, wallet } = holder
  if (!reader) return
  await wallet.setTokenReader({ ...what, reader, relay: await relayFor(holder, what.token, payer) })
}

export async function move(holder: Visitor, { number, ...movement }: Movement, payer?: Employee) {
  const relay = await relayFor(holder, movement.token, movement.kind === 'wrap' ? undefined : payer)
  const how = { reference: referenceOf(number), keyedBy: 'nobody', reader: holder.reader } as const
  try {
    return await holder.wallet.moveTokens({ ...movement, ...how, relay })
  } catch (cause) {
    if (cause instanceof TransactionUnknownError)
      throw new Error(
        `This is not finished, and may still go through. Press the same button again to finish it: the money moves only once.${cause.cause instanceof NotRelayedError ? ` ${cause.cause.message}` : ''}`,
        { cause },
      )
    if (cause instanceof TokenRefusedError && (await isUsed(holder, movement.token, number)))
      throw new Error(
        'Another payment of yours went through meanwhile, so this one was not made. Look at your balance again.',
        { cause },
      )
    throw cause
  }
}
