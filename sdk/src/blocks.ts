/**
 * From a height to a block. Behind a load balancer any call may reach a backend that stopped on an
 * abandoned fork, so a height from one call must never be combined with data from another.
 * This is `FinalHashes` of `crates/chain`, and `docs/chain.md` gives the reasoning.
 */

import {
  BlockNotFoundError,
  type Client,
  type Hash,
  numberToHex,
  RpcError,
  RpcRequestError,
} from 'viem'
import { getBlock } from 'viem/actions'
import { mayLackTheBlock, mayLackTheMethod } from './verdict.ts'

/** The longest fork that a ledger is assumed ever to abandon. */
export const MAX_FORK_BLOCKS = 256n
const HEADERS_AT_ONCE = 64n
const REMEMBERED_HEADERS = 4096
const RETRIES = 12
const RETRY_PAUSE_STEP_MS = 2

export type BlockId = { number: bigint; hash: Hash }

/** Repeats a read that names a block, since the next backend may have what this one lacks. */
export async function untilFound<T>(read: () => Promise<T>): Promise<T> {
  for (let retry = 0; ; retry++) {
    try {
      return await read()
    } catch (error) {
      if (retry === RETRIES || !mayLackTheBlock(error)) throw error
      await new Promise((resolve) => setTimeout(resolve, retry * RETRY_PAUSE_STEP_MS))
    }
  }
}

/**
 * The furthest that any backend has been seen to be, by which the stale ones are known. A client and
 * those that extend it have one `request`, and so learn from each other.
 */
const furthest = new WeakMap<Client['request'], Partial<Record<NewestTag, BlockId>>>()

export type NewestTag = 'latest' | 'finalized'

function furthestOf({ request }: Client) {
  const seen = furthest.get(request) ?? {}
  furthest.set(request, seen)
  return seen
}

/** For a block that the client has heard of in another way, so that a lower head is known to be stale. */
export function noteBlock(ledger: Client, block: BlockId) {
  const seen = furthestOf(ledger)
  if (!seen.latest || block.number > seen.latest.number) seen.latest = block
}

/** For one client the finalized block never moves back, and the head only if every answer is lower. */
export async function getNewestBlock(ledger: Client, blockTag: NewestTag): Promise<BlockId> {
  const seen = furthestOf(ledger)
  for (let retry = 0; ; retry++) {
    const { number, hash } = await getBlock(ledger, { blockTag })
    const isBehind = (known?: BlockId) => known !== undefined && number < known.number
    if (seen.finalized && isBehind(seen.finalized)) {
      if (blockTag === 'finalized') return seen.finalized
      if (retry === RETRIES) throw new BlockNotFoundError({})
    } else if (!isBehind(seen[blockTag]) || retry === RETRIES) {
      seen[blockTag] = { number, hash }
      return { number, hash }
    }
  }
}

/** The newest that this client has seen, `other` included, so that it mostly takes no call. */
export async function knownFinalBlock(ledger: Client, other?: BlockId) {
  const seen = furthestOf(ledger).finalized
  const known = seen && seen.number >= (other?.number ?? 0n) ? seen : other
  return known ?? getNewestBlock(ledger, 'finalized')
}

/** Reads state by the hash of `getNewestBlock`. A stale backend would take the tag for an older block. */
export const readNewest = <T>(
  ledger: Client,
  blockTag: NewestTag,
  read: (at: { blockHash: Hash }) => Promise<T>,
) => untilFound(async () => read({ blockHash: (await getNewestBlock(ledger, blockTag)).hash }))

/**
 * For what stays true once it is. A yes counts from any backend, which saves a call. A no may be a
 * stale backend's, and so is asked again of the newest block.
 */
export async function readLasting<T>(
  ledger: Client,
  blockTag: NewestTag,
  read: (at: { blockTag: NewestTag } | { blockHash: Hash }) => Promise<T>,
  isYes: (answer: T) => unknown = Boolean,
): Promise<T> {
  const answer = await read({ blockTag })
  return isYes(answer) ? answer : readNewest(ledger, blockTag, read)
}

/** The hash of the final block at this height, or `undefined` if none is known yet. */
export async function getFinalHash(ledger: Client, number: bigint): Promise<Hash | undefined> {
  try {
    const call = { method: 'ledger_getFinalizedHash', params: [numberToHex(number)] }
    return (await ledger.request<{ ReturnType: Hash | null }>(call)) ?? undefined
  } catch (error) {
    // Any other ledger refuses the method, some with a code that viem has no class for.
    if (!(error instanceof RpcError || error instanceof RpcRequestError || mayLackTheMethod(error)))
      throw error
  }
  const finalized = await getBlock(ledger, { blockTag: 'finalized' })
  if (number > finalized.number) return undefined
  const blockNumber = number + MAX_FORK_BLOCKS
  if (blockNumber >= finalized.number) return walkDown(ledger, finalized, number)
  return walkDown(ledger, await untilFound(() => getBlock(ledger, { blockNumber })), number)
}

/** The hash at this height in the chain that ends with `tip`, which must be recent. */
export async function getAncestorHash(ledger: Client, tip: BlockId, number: bigint): Promise<Hash> {
  return untilFound(async () => {
    if (number > tip.number) throw new BlockNotFoundError({ blockNumber: number })
    const hash = await getFinalHash(ledger, number)
    if (hash) return hash
    // A stale backend has made an old block seem recent. Asking again is cheaper than walking.
    if (tip.number - number > MAX_FORK_BLOCKS) throw new BlockNotFoundError({ blockNumber: number })
    return walkDown(ledger, tip, number)
  })
}

type Link = { hash: Hash; parentHash: Hash }

/** By height, from any fork. A block's parent never changes, so one whose hash is wanted is right. */
const links = new WeakMap<Client['request'], Map<bigint, Link>>()

async function walkDown(ledger: Client, from: BlockId, number: bigint): Promise<Hash> {
  const known = links.get(ledger.request) ?? new Map<bigint, Link>()
  links.set(ledger.request, known)
  const keep = ({ number, hash, parentHash }: BlockId & Link): Link => {
    known.set(number, { hash, parentHash })
    for (const oldest of known.keys()) {
      if (known.size <= REMEMBERED_HEADERS) break
      known.delete(oldest)
    }
    return { hash, parentHash }
  }
  // Only heights can be asked for many at a time. What fails, or is of another fork, is read by hash.
  const guess = (blockNumber: bigint) => getBlock(ledger, { blockNumber }).then(keep, () => {})

  let blockHash = from.hash
  for (let top = from.number; top > number; top -= HEADERS_AT_ONCE) {
    const heights = []
    for (let at = top; at > number && at > top - HEADERS_AT_ONCE; at--) heights.push(at)
    await Promise.all(heights.filter((at) => !known.has(at)).map(guess))
    for (const at of heights) {
      let link = known.get(at)
      if (link?.hash !== blockHash)
        link = keep(await untilFound(() => getBlock(ledger, { blockHash })))
      blockHash = link.parentHash
    }
  }
  return blockHash
}

/** What contracts take for now. An idle chain's newest block is old, and only its pending one tells. */
export async function getLedgerTime(ledger: Client): Promise<bigint> {
  const [newest, next] = await Promise.all([
    getBlock(ledger),
    getBlock(ledger, { blockTag: 'pending' }).catch(() => {}),
  ])
  return next && next.timestamp > newest.timestamp ? next.timestamp : newest.timestamp
}

/** How long blocks now take to become final, in the ledger's seconds. As `Rpc::finality_s` of `crates/chain`. */
export async function getFinalityS(ledger: Client): Promise<number> {
  const last = await getBlock(ledger, { blockTag: 'finalized' })
  const head = await getBlock(ledger)
  const blockNumber = 2n * last.number - head.number
  if (blockNumber >= last.number) return 0
  const first = await untilFound(() =>
    getBlock(ledger, { blockNumber: blockNumber < 0n ? 0n : blockNumber }),
  )
  return Math.min(Number(head.timestamp - last.timestamp), Number(last.timestamp - first.timestamp))
}
