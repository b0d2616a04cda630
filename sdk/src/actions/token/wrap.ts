import { getTransactionCount } from 'viem/actions'
import type { Context } from '../../context.ts'
import { TokenRefusedError, TransactionFailedError } from '../../errors.ts'
import { untilHeadIsFinal } from '../../finality.ts'
import type { Wait } from '../../gateway/wait.ts'
import { isRevert } from '../../verdict.ts'
import type { State } from './balance.ts'
import type { KeyedOrder } from './order.ts'
import { keepSecret } from './reference.ts'
import { isOvertaken, ownerOf, type Sent, send } from './send.ts'

export async function wrap(
  context: Context,
  order: KeyedOrder,
  { plain, allowed }: State,
  wait: Wait,
  sent: Sent,
) {
  const { token, key, to, amount, colleagues } = order
  if (plain < amount) throw new TokenRefusedError('the balance is too small')
  if (!key) return keepSecret(context, order, wait)
  const nextNonce = () =>
    wait.forLedger(() => getTransactionCount(context.ledger, ownerOf(context)))
  let nonce = await nextNonce()
  const before = sent.count
  try {
    // Some assets change an allowance only from zero.
    for (const next of allowed >= amount ? [] : allowed === 0n ? [amount] : [0n, amount]) {
      await send(context, token.asset, 'approve', [token.address, next], wait)
      nonce++
    }
    await send(context, token.address, colleagues ? 'deposit' : 'wrap', [key, to, amount], wait, {
      sent,
    })
    sent.hasWrapped = true
  } catch (error) {
    sent.hasWrapped ||= sent.count > before && !(error instanceof TransactionFailedError)
    // All of an owner's deposits share one allowance, so a refusal counts only if none came in between.
    if (!(isRevert(error) || isOvertaken(error)) || (await nextNonce()) === nonce) throw error
    // Each waits for another number of rounds, or they would meet again.
    for (let rounds = Math.floor(3 * Math.random()); rounds > 0; rounds--)
      await wait.forChain(untilHeadIsFinal(context.ledger, wait.signal))
  }
}
