import {
  type BlockId,
  getAncestorHash,
  getNewestBlock,
  MAX_FORK_BLOCKS,
  untilFound,
} from '@veilpay/sdk'
import { BlockNotFoundError, type Hash, RpcRequestError } from 'viem'
import type { Site } from '../site.ts'

const BLOCKS_PER_QUERY = 2000n
/** Within a limit of 500, with room for the blocks that are not final, and above `MAX_FORK_BLOCKS`. */
const FEWER_BLOCKS = 400n

type Range = { fromBlock: bigint; toBlock: bigint | 'finalized' | 'latest' }

/**
 * Returns a function that lists what `sift` makes of the logs that `query` finds from block `start`
 * on. Logs of final blocks are kept; the rest are read on every call, so that a reorganization
 * leaves nothing behind.
 *
 * Any query may reach a backend that is stale, and on an abandoned fork. So a log is kept only if
 * the very answer that held it shows it to be final.
 */
export function followLogs<Log extends { blockNumber: bigint }, Entry>(
  { ledger }: Pick<Site, 'ledger'>,
  start: bigint,
  query: (range: Range) => Promise<Log[]>,
  sift: (logs: Log[]) => Entry[] | Promise<Entry[]>,
) {
  let settled = { entries: [] as Entry[], next: start }
  let span = BLOCKS_PER_QUERY

  return async () => {
    const [finalized, head] = await Promise.all([
      getNewestBlock(ledger, 'finalized'),
      ledger.getBlockNumber(),
    ])
    // Calls may overlap, so each works from one snapshot.
    let { entries, next } = settled
    async function settle(logs: Log[], end: bigint) {
      entries = entries.concat(await sift(logs.filter(({ blockNumber }) => blockNumber < end)))
      next = end
      settled = { entries, next }
    }
    // A backend that can answer for the whole range is on no fork as deep as the part that is kept.
    for (let isCaughtUp = false; !isCaughtUp && next <= finalized.number; ) {
      const size = span
      const isLast = next + size > finalized.number
      const logs = await query({
        fromBlock: next,
        toBlock: isLast ? 'finalized' : next + size - 1n,
      }).catch((error: unknown) => {
        // Each provider that limits a search has an error of its own for that.
        if (size === FEWER_BLOCKS || next + FEWER_BLOCKS > finalized.number) throw error
        span = FEWER_BLOCKS
      })
      if (!logs) continue
      // The last answer does not say how far its backend has finalized, except by its last log.
      const end = isLast
        ? (logs.at(-1)?.blockNumber ?? next - 1n) + 1n
        : next + size - MAX_FORK_BLOCKS
      await settle(logs, end)
      isCaughtUp = isLast
    }
    if (next > head) return entries
    return entries.concat(await sift(await query({ fromBlock: next, toBlock: 'latest' })))
  }
}

/** What `query` finds in each of these blocks, whose heights were read from the state at `tip`. */
export async function logsIn<Log>(
  { ledger }: Pick<Site, 'ledger'>,
  tip: BlockId,
  heights: readonly bigint[],
  query: (at: { blockHash: Hash }) => Promise<Log[]>,
): Promise<Log[]> {
  const read = async (height: bigint) => {
    const blockHash = await getAncestorHash(ledger, tip, height)
    return untilFound(() => query({ blockHash }))
  }
  return (await Promise.all([...new Set(heights)].map(read))).flat()
}

/** Whether the ledger has said that it no longer has something. Any other failure may pass. */
export function isLost(error: unknown): boolean {
  if (error instanceof RpcRequestError) return /corrupt|damaged|pruned/i.test(error.details)
  return error instanceof BlockNotFoundError || (error instanceof Error && isLost(error.cause))
}

export type Located = { transactionHash: Hash; blockHash: Hash }
