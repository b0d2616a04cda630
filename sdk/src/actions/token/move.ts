import { getAddress, type Hash, isAddressEqual, zeroAddress } from 'viem'
import { readContract } from 'viem/actions'
import { tokenAbi } from '../../artifacts.ts'
import { untilFound } from '../../blocks.ts'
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
import { finalState, open, type State } from './balance.ts'
import { type KeyedOrder, KINDS, type MoveTokensParameters, type Order } from './order.ts'
import { checkReader, setTokenReader } from './reader.ts'
import { findKey } from './reference.ts'
import { isOvertaken, ownerOf, type Sent } from './send.ts'
import { spend } from './spend.ts'
import { checkVersion, untilItIsFinal } from './token.ts'
import { wrap } from './wrap.ts'

/** In a row that leave the balance as it was. Each reorganization may cost one. */
const MAX_IDLE_STEPS = 6

/** Each step is decided from a final block, so a movement that was cut short is simply begun again. */
export async function moveTokens(
  context: Context,
  parameters: MoveTokensParameters,
  wait: Wait,
): Promise<{ wasDoneBefore: boolean; fee?: bigint }> {
  const { token, kind, amount, reference, colleagues, reader } = parameters
  const { to = ownerOf(context).address, keyedBy = colleagues ? 'nobody' : 'account' } = parameters
  // Plain JavaScript can pass anything.
  if (!Object.hasOwn(KINDS, kind))
    throw new TokenRefusedError(
      `the kind must be wrap, transfer or unwrap, and not ${String(kind)}`,
    )
  if (typeof reference !== 'string') throw new TokenRefusedError('a movement needs a reference')
  if (amount <= 0n || amount >> 64n !== 0n) throw new ValueOutOfRangeError(MAX_LIMBS)
  await untilItIsFinal(context, token, wait)
  await wait.forLedger(() => checkVersion(context, token))
  if (!(await wait.forLedger(() => canReach(context, token, { to, isAsset: kind === 'unwrap' }))))
    throw new TokenRefusedError(`whatever is sent to ${to} would be lost`)
  // Only a typo of two characters can be claimed, and in the ERC-20 none.
  const isDoubtful =
    !isAddressEqual(to, ownerOf(context).address) &&
    !(await wait.forLedger(() => isVouchedFor(context, to)))
  if (kind !== 'wrap' || keyedBy !== 'nobody')
    await wait.forLedger(() => checkReader(context, token, reader))
  const order = { ...parameters, to, keyedBy }
  const sent: Sent = { count: 0 }
  let [balance, idleSteps]: [Handle | bigint | undefined, number] = [undefined, 0]
  try {
    for (;;) {
      const { key, blockHash } = await findKey(context, order, wait)
      const state = await wait.forLedger(() => finalState(context, token, { key, blockHash }))
      const others =
        key &&
        state.done.kind === 0 &&
        (await wait.forLedger(() => depositByAnother(context.ledger, order, key, blockHash)))
      if (others === 'same') return { wasDoneBefore: true }
      if (others || state.done.kind !== 0) {
        const isSame = await isAsOrdered(context, { ...order, key }, state, wait)
        if (isSame) {
          const isOwn = await wait.forLedger(() => hasMoved(context, order, sent, blockHash))
          return { wasDoneBefore: !isOwn, ...(state.fee !== 0n && { fee: state.fee }) }
        }
        sent.count = 0
        throw new TokenRefusedError('this reference was used for another amount, recipient or kind')
      }
      if (state.formerUser !== zeroAddress) {
        sent.count = 0
        throw new TokenRefusedError(
          `your earlier key ${state.formerUser} has moved money under this reference`,
        )
      }
      if (isDoubtful)
        throw new TokenRefusedError(
          `${to} has no checksum and has sent nothing, so a wrong character in it would lose the money. If it is right, give it as ${getAddress(to)}`,
        )
      const now = kind === 'wrap' ? state.plain : state.available[0]
      idleSteps = now === balance ? idleSteps + 1 : 0
      balance = now
      if (idleSteps > MAX_IDLE_STEPS) throw new TransactionFailedError()
      const step = kind === 'wrap' ? wrap : spend
      await step(context, { ...order, key }, state, wait, sent).catch((error: unknown) => {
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

async function isAsOrdered(context: Context, order: KeyedOrder, { done }: State, wait: Wait) {
  const { kind, key, to, amount, reader } = order
  if (done.kind !== KINDS[kind] || !isAddressEqual(done.to, to) || !key) return false
  if (kind !== 'transfer') return done.shown === amount
  if (reader) await setTokenReader(context, { ...order, reader, keys: [key] }, wait)
  return sum(await open(context, { handles: [done.amount], account: reader }, wait)) === amount
}

/** Whether the movement that took effect is this call's. The token keeps a spend that lost to another process's. */
async function hasMoved(context: Context, { token }: Order, sent: Sent, blockHash: Hash) {
  const call = {
    address: token.address,
    abi: tokenAbi,
    functionName: 'spendOf',
    blockHash,
  } as const
  const spendOf = (check: Handle) =>
    untilFound(() =>
      readContract(context.ledger, { ...call, args: [ownerOf(context).address, check] }),
    )
  const spends = await Promise.all((sent.checks ?? []).map(spendOf))
  return sent.hasWrapped || spends.some((it) => it.movement.kind === 0)
}
