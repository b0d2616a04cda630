import { getAddress, isAddressEqual, keccak256, stringToHex, zeroAddress } from 'viem'
import type { Context } from '../../context.ts'
import {
  TokenRefusedError,
  TransactionFailedError,
  TransactionUnknownError,
  ValueOutOfRangeError,
} from '../../errors.ts'
import { untilHeadIsFinal } from '../../finality.ts'
import type { Wait } from '../../gateway/wait.ts'
import { type Handle, MAX_LIMBS } from '../../handle.ts'
import { sum } from '../../lists.ts'
import { depositByAnother } from '../deposits.ts'
import { canReach, isVouchedFor } from '../recipient.ts'
import { finalState, open, type State, untilItIsFinal } from './balance.ts'
import { KINDS, type MoveTokensParameters, type Order } from './order.ts'
import { isOvertaken, ownerOf, type Sent } from './send.ts'
import { spend } from './spend.ts'
import { checkVersion } from './token.ts'
import { wrap } from './wrap.ts'

/** In a row that leave the balance as it was. Each reorganization may cost one. */
const MAX_IDLE_STEPS = 6

/** Each step is decided from a final block, so a movement that was cut short is simply begun again. */
export async function moveTokens(
  context: Context,
  {
    token,
    kind,
    amount,
    reference,
    relay,
    colleagues,
    to = ownerOf(context).address,
  }: MoveTokensParameters,
  wait: Wait,
): Promise<{ wasDoneBefore: boolean; fee?: bigint }> {
  // Plain JavaScript can pass anything.
  if (!Object.hasOwn(KINDS, kind))
    throw new TokenRefusedError(
      `the kind must be wrap, transfer or unwrap, and not ${String(kind)}`,
    )
  if (typeof reference !== 'string') throw new TokenRefusedError('a movement needs a reference')
  if (amount <= 0n || amount >> 64n !== 0n) throw new ValueOutOfRangeError(MAX_LIMBS)
  if (!(await wait.forLedger(() => canReach(context, token, { to, isAsset: kind === 'unwrap' }))))
    throw new TokenRefusedError(`whatever is sent to ${to} would be lost`)
  // No ERC-20 lets anybody claim what went to a mistyped address.
  const leaves = kind === 'unwrap' && !isAddressEqual(to, ownerOf(context).address)
  if (leaves && !(await wait.forLedger(() => isVouchedFor(context, to))))
    throw new TokenRefusedError(
      `${to} has no checksum and has sent nothing, so a wrong character in it would lose the money. If it is right, give it as ${getAddress(to)}`,
    )
  const order = {
    token,
    kind,
    amount,
    to,
    relay,
    colleagues,
    key: keccak256(stringToHex(reference)),
  }
  await untilItIsFinal(context, token, wait)
  await wait.forLedger(() => checkVersion(context, token))
  const sent: Sent = { count: 0 }
  let [balance, idleSteps]: [Handle | bigint | undefined, number] = [undefined, 0]
  try {
    for (;;) {
      const state = await wait.forLedger(() => finalState(context, token, order.key))
      const others =
        state.done.kind === 0 &&
        (await wait.forLedger(() => depositByAnother(context.ledger, order, state.blockHash)))
      if (others === 'same') return { wasDoneBefore: true }
      if (others || state.done.kind !== 0) {
        const isSame = await isAsOrdered(context, order, state, wait)
        if (isSame)
          return { wasDoneBefore: sent.count === 0, ...(state.fee !== 0n && { fee: state.fee }) }
        sent.count = 0
        throw new TokenRefusedError('this reference was used for another amount, recipient or kind')
      }
      if (state.formerUser !== zeroAddress) {
        sent.count = 0
        throw new TokenRefusedError(
          `your earlier key ${state.formerUser} has moved money under this reference`,
        )
      }
      const now = kind === 'wrap' ? state.plain : state.available[0]
      idleSteps = now === balance ? idleSteps + 1 : 0
      balance = now
      if (idleSteps > MAX_IDLE_STEPS) throw new TransactionFailedError()
      const step = kind === 'wrap' ? wrap : spend
      await step(context, order, state, wait, sent).catch((error: unknown) => {
        if (!isOvertaken(error)) throw error
      })
      await wait.forChain(untilHeadIsFinal(context.ledger, wait.signal))
    }
  } catch (error) {
    if (sent.count === 0) throw error
    const unknown = new TransactionUnknownError('repeat the movement with the same reference')
    throw Object.assign(unknown, { cause: error })
  }
}

async function isAsOrdered(context: Context, order: Order, { done }: State, wait: Wait) {
  if (done.kind !== KINDS[order.kind] || !isAddressEqual(done.to, order.to)) return false
  const amount =
    done.kind === KINDS.transfer ? sum(await open(context, [done.amount], wait)) : done.shown
  return amount === order.amount
}
