/**
 * From a reference to the idempotency key that the ledger shows. It depends on a secret that the token keeps for the
 * account, so nobody can test a guess. apps/token/src/references.rs does the same.
 */

import {
  concat,
  type Hash,
  type Hex,
  keccak256,
  numberToHex,
  stringToHex,
  zeroAddress,
  zeroHash,
} from 'viem'
import { readContract } from 'viem/actions'
import { tokenAbi } from '../../artifacts.ts'
import { getNewestBlock, untilFound } from '../../blocks.ts'
import type { Context } from '../../context.ts'
import { untilHeadIsFinal } from '../../finality.ts'
import type { Wait } from '../../gateway/wait.ts'
import { type Handle, MAX_LIMBS } from '../../handle.ts'
import { at } from '../../lists.ts'
import { newestExecutor } from '../../platform.ts'
import { depositByAnother } from '../deposits.ts'
import { encryptInput } from '../encryptInput.ts'
import { open } from './balance.ts'
import type { Order } from './order.ts'
import { ownerOf, send } from './send.ts'

/** Keccak cannot be extended, so a key in front makes it a MAC. */
export const referenceKey = (halves: readonly bigint[], reference: string): Hex =>
  keccak256(concat([...halves.map((it) => numberToHex(it, { size: 8 })), stringToHex(reference)]))

/** A handle's value never changes, and opening it again would take another signature. */
const opened = new WeakMap<Context, Map<Handle, bigint>>()

async function openOnce(context: Context, handles: Handle[], order: Order, wait: Wait) {
  const known = opened.get(context) ?? new Map<Handle, bigint>()
  opened.set(context, known)
  const closed = handles.filter((it) => !known.has(it))
  const values = await open(context, { handles: closed, account: order.reader }, wait)
  for (const [i, handle] of closed.entries()) known.set(handle, at(values, i))
  return known
}

const keeperOf = (context: Context, { keyedBy, to }: Order) =>
  keyedBy === 'firm' ? to : ownerOf(context).address

/**
 * The key under which the account, a former key of its or a colleague has used the reference, or else the one to use
 * now. There is none until the token keeps a secret.
 */
export async function findKey(
  context: Context,
  order: Order,
  wait: Wait,
): Promise<{ key?: Hex; blockHash: Hash }> {
  const { ledger, network } = context
  const read = <T>(work: () => Promise<T>) => wait.forLedger(() => untilFound(work))
  const { hash: blockHash } = await read(() => getNewestBlock(ledger, 'finalized'))
  // Earlier releases used this for every reference.
  const plain = keccak256(stringToHex(order.reference))
  if (order.keyedBy === 'nobody') return { key: plain, blockHash }

  const token = { address: order.token.address, abi: tokenAbi, blockHash }
  const owner = ownerOf(context).address
  const [own, inherited] = await read(() =>
    readContract(ledger, { ...token, functionName: 'secretsOf', args: [keeperOf(context, order)] }),
  )
  const hasOwn = own[0] !== zeroHash
  if (hasOwn && order.keyedBy === 'firm') {
    const executor = await read(() => newestExecutor(ledger, network, { blockHash }))
    const args = [own[0], order.reader?.address ?? owner] as const
    // Another officer has given the firm its secret.
    if (!(await read(() => readContract(ledger, { ...executor, functionName: 'canRead', args })))) {
      await keepSecret(context, order, wait)
      await wait.forChain(untilHeadIsFinal(ledger, wait.signal))
      return findKey(context, order, wait)
    }
  }
  const secrets = hasOwn ? [own, ...inherited] : inherited
  const values = await openOnce(context, secrets.flat(), order, wait)
  const keyOf = (halves: readonly Handle[]) =>
    referenceKey(
      halves.map((it) => values.get(it) as bigint),
      order.reference,
    )
  for (const key of [...secrets.map(keyOf), plain]) {
    const call = { ...token, args: [owner, key] } as const
    const [done, former, colleagues] = await read(() =>
      Promise.all([
        readContract(ledger, { ...call, functionName: 'movementOf' }),
        readContract(ledger, { ...call, functionName: 'formerUserOf' }),
        depositByAnother(ledger, order, key, blockHash),
      ]),
    )
    if (done.kind !== 0 || former !== zeroAddress || colleagues) return { key, blockHash }
  }
  return { key: hasOwn ? keyOf(own) : undefined, blockHash }
}

/** The token keeps the first that it is given, which may be another process's, and grants the caller that one. */
export async function keepSecret(context: Context, order: Order, wait: Wait) {
  const { token, relay } = order
  const halves = await Promise.all(
    [...crypto.getRandomValues(new BigUint64Array(2))].map(
      async (value) =>
        (await encryptInput(context, { app: token.address, value, limbs: MAX_LIMBS })).input,
    ),
  )
  const args = [keeperOf(context, order), halves]
  await send(context, token.address, 'keepSecret', args, wait, { relay })
}
