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
} from '@veilpay/sdk'
import {
  type Address,
  BaseError,
  ContractFunctionRevertedError,
  erc20Abi,
  keccak256,
  parseAbi,
  stringToHex,
  zeroAddress,
} from 'viem'
import { type Employee, NotRelayedError, needsRelayer, relay } from '../firm/relayer.ts'
import type { Sender } from '../firm/sender.ts'
import { noGas, pausesWhileMoving } from '../payroll/contract.ts'
import type { Visitor } from '../session.ts'

export const abi = parseAbi([
  'struct Movement { uint8 kind; address to; uint64 shown; bytes32 amount; }',
  'struct Spend { Movement movement; bytes32 key; bytes32 balance; bytes32 rest; uint64 expiresAt; }',
  'function movementOf(address account, bytes32 key) view returns (Movement)',
  'function formerUserOf(address account, bytes32 key) view returns (address)',
  'function spendOf(address account, bytes32 check) view returns (Spend)',
  'function confidentialBalanceOf(address account) view returns (bytes32)',
  'event SpendRequested(address indexed from, bytes32 indexed check)',
])

const referenceOf = (number: number) => `page-${number}`

export function movementOf(
  { ledger, address }: Visitor,
  token: Token,
  number: number,
  tag: NewestTag = 'finalized',
) {
  const args = [address, keccak256(stringToHex(referenceOf(number)))] as const
  const call = { address: token.address, abi, functionName: 'movementOf', args } as const
  return readNewest(ledger, tag, (at) => ledger.readContract({ ...call, ...at }))
}

/** By the holder, or by a key whose tokens it has taken over. */
async function isUsed(holder: Visitor, token: Token, number: number, tag: NewestTag = 'finalized') {
  if ((await movementOf(holder, token, number, tag)).kind !== 0) return true
  const args = [holder.address, keccak256(stringToHex(referenceOf(number)))] as const
  const call = { address: token.address, abi, functionName: 'formerUserOf', args } as const
  const former = await readNewest(holder.ledger, tag, (at) =>
    holder.ledger.readContract({ ...call, ...at }),
  ).catch(
    // The code of 0.2.0 lacks that view.
    (error: unknown) =>
      error instanceof BaseError && error.walk((it) => it instanceof ContractFunctionRevertedError)
        ? zeroAddress
        : Promise.reject(error),
  )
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

/** How a holder gets gas: from the relayer, as a worker of a firm that pays in the token, or from its own wallet. */
export type Payer = Employee | Sender

/** `undefined` if the holder pays for its own gas. */
export async function relayFor(
  holder: Visitor,
  {
    token: { address: to },
    signal: stop = new AbortController().signal,
  }: Pick<Movement, 'token' | 'signal'>,
  payer?: Payer,
): Promise<Movement['relay']> {
  if (payer && 'send' in payer)
    return async (data) =>
      (await payer.send({ to, data, isExact: true }, { stop, stepsLeft: 0 })).transactionHash
  if (payer && (await needsRelayer(holder))) return (data) => relay(holder, to, data, payer)
  if ((await holder.ledger.getBalance({ address: holder.address })) === 0n)
    throw noGas(holder.address)
  return undefined
}

export async function move(holder: Visitor, { number, ...movement }: Movement, payer?: Payer) {
  const isPaidFor = movement.kind !== 'wrap' || (payer && 'send' in payer)
  movement.relay = await relayFor(holder, movement, isPaidFor ? payer : undefined)
  try {
    return await holder.wallet.moveTokens({ ...movement, reference: referenceOf(number) })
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
