/** A wrap that any of several accounts may make, and that happens once for them all. */

import { type Address, type Client, type Hash, type Hex, isAddressEqual, zeroAddress } from 'viem'
import { readContract } from 'viem/actions'
import { tokenAbi } from '../artifacts.ts'
import { untilFound } from '../blocks.ts'

/** As in `Token.Kind`. */
const WRAP = 1

type Deposit = {
  token: { address: Address }
  kind: string
  to: Address
  amount: bigint
  colleagues?: readonly Address[]
}

/** What somebody else has used its reference for, if anything. */
export async function depositByAnother(
  ledger: Client,
  { token: { address }, kind, to, amount, colleagues }: Deposit,
  key: Hex,
  blockHash: Hash,
): Promise<'same' | 'other' | undefined> {
  if (kind !== 'wrap' || !colleagues) return undefined
  const token = { address, abi: tokenAbi, blockHash }
  const [isDeposited, officer, ...movements] = await untilFound(() =>
    Promise.all([
      readContract(ledger, { ...token, functionName: 'isDeposited', args: [to, key, amount] }),
      readContract(ledger, { ...token, functionName: 'depositorOf', args: [to, key] }),
      ...colleagues.map((it) =>
        readContract(ledger, { ...token, functionName: 'movementOf', args: [it, key] }),
      ),
    ]),
  )
  const made = movements.filter((it) => it.kind !== 0)
  if (
    isDeposited ||
    made.some((it) => it.kind === WRAP && isAddressEqual(it.to, to) && it.shown === amount)
  )
    return 'same'
  return made.length > 0 || officer !== zeroAddress ? 'other' : undefined
}
