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
import type { KeyedOrder } from './order.ts'
import { setTokenReader } from './reader.ts'
import { keepSecret } from './reference.ts'
import { ownerOf, type Sent, send } from './send.ts'

/** First takes in what is pending, needed or not, so that the ledger shows nothing of the amount. */
export async function spend(
  context: Context,
  order: KeyedOrder,
  { available, pending }: State,
  wait: Wait,
  sent: Sent,
) {
  const { key, relay, reader } = order
  // A credit may have come just before this reader was named.
  if (reader) await setTokenReader(context, { ...order, reader }, wait)
  const handles = [...available, ...pending.credits]
  const values = await open(context, { handles, account: reader }, wait)
  if (pending.deposited + sum(values) < order.amount)
    throw new TokenRefusedError('the balance is too small')
  if (!key) return keepSecret(context, order, wait)
  const isShort = sum(values.slice(0, available.length)) < order.amount
  const picked = pickCredits(available[0], pending, values.slice(available.length))
  if (picked && (isShort || !sent.hasApplied)) {
    await send(context, order.token.address, 'applyPending', picked, wait, { relay })
    sent.hasApplied = true
    return
  }
  const balance = at(available, 0)
  if (!isShort) return prove(context, order, balance, wait, sent)
  // The balance is too wide for another credit, and a spend of nothing leaves a fresh one.
  const nothing = { key: keccak256(concat([key, balance])), to: ownerOf(context).address }
  await prove(context, { ...order, ...nothing, kind: 'unwrap', amount: 0n }, balance, wait)
}

/** Asks for the spend, and finalizes it. */
async function prove(
  context: Context,
  { token, kind, key, to, amount, relay, reader }: KeyedOrder,
  balance: Handle,
  wait: Wait,
  sent?: Sent,
) {
  const call = (functionName: string, args: readonly unknown[], count?: Sent) =>
    send(context, token.address, functionName, args, wait, { sent: count, relay })
  const shown = { app: token, handle: balance, less: amount, grants: [[balance]] }
  const keys = { account: reader, sender: ownerOf(context).address }
  const { witness: rest, carries } = await encryptWitness(context, { ...shown, ...keys }, wait)
  const secret = { app: token.address, value: amount, limbs: MAX_LIMBS }
  const [functionName, given] =
    kind === 'unwrap'
      ? (['unwrap', amount] as const)
      : (['confidentialTransfer', (await encryptInput(context, secret)).input] as const)
  const args = [key, to, given, { balance, rest, carries }]
  const { logs } = await call(functionName, args, sent)

  const { check } = at(parseEventLogs({ abi: tokenAbi, eventName: 'SpendRequested', logs }), 0).args
  if (sent) sent.checks = [...(sent.checks ?? []), check]
  const { signatures } = await decryptPublic(context, { handle: check }, wait)
  await call('finalize', [ownerOf(context).address, check, signatures])
}
