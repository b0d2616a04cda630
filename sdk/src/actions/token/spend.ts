import { concat, keccak256, parseEventLogs } from 'viem'
import { tokenAbi } from '../../artifacts.ts'
import type { Context } from '../../context.ts'
import { TokenRefusedError } from '../../errors.ts'
import type { Wait } from '../../gateway/wait.ts'
import { type Handle, MAX_LIMBS } from '../../handle.ts'
import { at, sum } from '../../lists.ts'
import { pickCredits } from '../credits.ts'
import { decryptPublic } from '../decryptPublic.ts'
import { encryptWitness } from '../encryptCarries.ts'
import { encryptInput } from '../encryptInput.ts'
import { open, type State } from './balance.ts'
import type { Order } from './order.ts'
import { ownerOf, type Sent, send } from './send.ts'

/** First takes in what is pending, needed or not, so that the ledger shows nothing of the amount. */
export async function spend(
  context: Context,
  order: Order,
  { available, pending }: State,
  wait: Wait,
  sent: Sent,
) {
  const values = await open(context, [...available, ...pending.credits], wait)
  if (pending.deposited + sum(values) < order.amount)
    throw new TokenRefusedError('the balance is too small')
  const isShort = sum(values.slice(0, available.length)) < order.amount
  const picked = pickCredits(available[0], pending, values.slice(available.length))
  if (picked && (isShort || !sent.hasApplied)) {
    await send(context, order.token.address, 'applyPending', picked, wait, undefined, order.relay)
    sent.hasApplied = true
    return
  }
  const balance = at(available, 0)
  if (!isShort) return prove(context, order, balance, wait, sent)
  // The balance is too wide for another credit, and a spend of nothing leaves a fresh one.
  const [key, to] = [keccak256(concat([order.key, balance])), ownerOf(context).address]
  await prove(context, { ...order, kind: 'unwrap', key, to, amount: 0n }, balance, wait)
}

/** Asks for the spend, and finalizes it. */
async function prove(
  context: Context,
  { token, kind, key, to, amount, relay }: Order,
  balance: Handle,
  wait: Wait,
  sent?: Sent,
) {
  const call = (functionName: string, args: readonly unknown[], count?: Sent) =>
    send(context, token.address, functionName, args, wait, count, relay)
  const shown = { app: token, handle: balance, less: amount, grants: [[balance]] }
  const { witness: rest, carries } = await encryptWitness(context, shown, wait)
  const secret = { app: token.address, value: amount, limbs: MAX_LIMBS }
  const [functionName, given] =
    kind === 'unwrap'
      ? (['unwrap', amount] as const)
      : (['confidentialTransfer', (await encryptInput(context, secret)).input] as const)
  const args = [key, to, given, { balance, rest, carries }]
  const { logs } = await call(functionName, args, sent)

  const { check } = at(parseEventLogs({ abi: tokenAbi, eventName: 'SpendRequested', logs }), 0).args
  const { signatures } = await decryptPublic(context, { handle: check }, wait)
  await call('finalize', [ownerOf(context).address, check, signatures])
}
