import type { Address } from 'viem'
import { formatMicros } from '../format.ts'
import type { Visitor } from '../session.ts'
import { plainBalance } from './movements.ts'

/** What to say after a takeover about the ERC-20, which no recovery can move. It begins with a space, or is empty. */
export async function withdrawnBy(visitor: Visitor, address: Address | null, lost: Address) {
  if (!address) return ''
  const read = async () =>
    plainBalance(visitor, await visitor.wallet.verifyToken({ address }), lost)
  const plain = await read().catch(() => undefined)
  if (plain === 0n) return ''
  const what = plain ? `Its plain balance of ${formatMicros(plain)}` : 'What it had withdrawn'
  return ` ${what} stays there: only the lost key can move that.`
}
