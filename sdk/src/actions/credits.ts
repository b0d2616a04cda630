/** An account's pending credits, and which of them its owner takes. apps/token/src/credits.rs does the same. */

import { type Address, type Client, type Hash, parseAbi } from 'viem'
import { readContract } from 'viem/actions'
import { tokenAbi } from '../artifacts.ts'
import { type Handle, shapeOf } from '../handle.ts'
import { isRevert } from '../verdict.ts'

// As in Token.sol.
export const CREDITS_PER_CALL = 32
const BALANCE_BOUND = 1n << 37n
/** That of a balance which a spend has left, and the most that wraps add. */
const FRESH_BOUND = 255n

const CREDITS_PER_PAGE = 1000n

/** How a network lists credits while it still runs the token's code of 0.2.0. */
const earlierAbi = parseAbi(['function pendingOf(address) view returns (bytes32[])'])

export type Pending = {
  deposited: bigint
  credits: readonly Handle[]
}

export async function readPending(
  ledger: Client,
  token: { address: Address; blockHash: Hash },
  owner: Address,
): Promise<Pending> {
  const credits: Handle[] = []
  try {
    for (;;) {
      const args = [owner, BigInt(credits.length), CREDITS_PER_PAGE] as const
      const [deposited, , page] = await readContract(ledger, {
        ...token,
        abi: tokenAbi,
        functionName: 'creditsOf',
        args,
      })
      credits.push(...page)
      if (page.length < CREDITS_PER_PAGE) return { deposited, credits }
    }
  } catch (error) {
    if (!isRevert(error)) throw error
    const sums = await readContract(ledger, {
      ...token,
      abi: earlierAbi,
      functionName: 'pendingOf',
      args: [owner],
    })
    return { deposited: 0n, credits: sums }
  }
}

/** The arguments of the `applyPending` that takes in the most money, unless it would take nothing in. */
export function pickCredits(
  balance: Handle | undefined,
  { deposited, credits }: Pending,
  values: readonly bigint[],
): [bigint[], Handle[]] | undefined {
  const balanceBound = balance ? shapeOf(balance).bound : 0n
  const largest = credits
    .map((handle, position) => ({ handle, position, value: values[position] ?? 0n }))
    .sort((a, b) => Number(b.value - a.value))
  const picked: typeof largest = []
  let total = balanceBound + FRESH_BOUND
  for (const credit of largest.slice(0, CREDITS_PER_CALL)) {
    total += shapeOf(credit.handle).bound
    if (total > BALANCE_BOUND && !(picked.length === 0 && balanceBound <= FRESH_BOUND)) break
    picked.push(credit)
  }
  if (deposited === 0n && picked.length === 0) return undefined
  picked.sort((a, b) => b.position - a.position)
  return [picked.map((it) => BigInt(it.position)), picked.map((it) => it.handle)]
}
