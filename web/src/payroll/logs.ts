import type { Site } from '../site.ts'

const BLOCKS_PER_QUERY = 2000n

type Query<Entry> = (range: { fromBlock: bigint; toBlock: bigint }) => Promise<Entry[]>

/**
 * Returns a function that lists all that `query` finds from block `start` on. Final blocks are
 * read once; the rest are read on every call, so that a reorganization leaves nothing behind.
 */
export function followLogs<Entry>({ ledger }: Site, start: bigint, query: Query<Entry>) {
  let settled = { entries: [] as Entry[], next: start }

  async function scan(from: bigint, to: bigint): Promise<Entry[]> {
    let entries: Entry[] = []
    for (let fromBlock = from; fromBlock <= to; fromBlock += BLOCKS_PER_QUERY) {
      const last = fromBlock + BLOCKS_PER_QUERY - 1n
      entries = entries.concat(await query({ fromBlock, toBlock: last < to ? last : to }))
    }
    return entries
  }

  return async () => {
    const [finalized, head] = await Promise.all([
      ledger.getBlock({ blockTag: 'finalized' }),
      ledger.getBlockNumber(),
    ])
    // Calls may overlap, so each works from one snapshot.
    let { entries, next } = settled
    if (finalized.number >= next) {
      entries = entries.concat(await scan(next, finalized.number))
      next = finalized.number + 1n
      settled = { entries, next }
    }
    return entries.concat(await scan(next, head))
  }
}
