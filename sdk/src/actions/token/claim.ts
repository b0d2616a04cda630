import type { Address } from 'viem'
import type { Context } from '../../context.ts'
import { TokenRefusedError, TransactionUnknownError } from '../../errors.ts'
import { untilHeadIsFinal } from '../../finality.ts'
import type { Wait, WaitOptions } from '../../gateway/wait.ts'
import { canReach } from '../recipient.ts'
import { finalState } from './balance.ts'
import type { MoveTokensParameters } from './order.ts'
import { ownerOf, send } from './send.ts'
import { checkVersion } from './token.ts'

/** As in `Token.sol`. */
const CREDITS_PER_CLAIM = 12

export type ClaimTokensParameters = Pick<MoveTokensParameters, 'token' | 'to' | 'relay'> &
  WaitOptions & {
    /** It differs from `to` in one or two digits. */
    typed: Address
  }

/** Fetches what a mistyped address holds, for the client's account or for a firm. Says whether it held anything. */
export async function claimTokens(
  context: Context,
  { token, typed, relay, to = ownerOf(context).address }: ClaimTokensParameters,
  wait: Wait,
): Promise<boolean> {
  await wait.forLedger(() => checkVersion(context, token))
  if (!(await wait.forLedger(() => canReach(context, token, { to, isAsset: false }))))
    throw new TokenRefusedError(`whatever is sent to ${to} would be lost`)
  const { available, pending } = await wait.forLedger(() =>
    finalState(context, token, { owner: typed }),
  )
  const end = Math.max(pending.credits.length, available.length, pending.deposited ? 1 : 0)
  // The oldest first, since a stranger can only add to the end.
  for (let done = 0; done < end; done += CREDITS_PER_CLAIM) {
    const args = [typed, to, BigInt(done + CREDITS_PER_CLAIM)]
    await send(context, token.address, 'claim', args, wait, { relay })
    await wait.forChain(untilHeadIsFinal(context.ledger, wait.signal))
  }
  const left = await wait.forLedger(() => finalState(context, token, { owner: typed }))
  if (left.available.length + left.pending.credits.length > 0 || left.pending.deposited)
    throw new TransactionUnknownError('some is left, so claim again')
  return end > 0
}
