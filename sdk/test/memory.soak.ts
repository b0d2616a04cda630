/** `npm run soak`: the memory of one client stays flat over 100,000 reads from a real network. */

import { expect, test } from 'vitest'
import { collectGarbage, startReader } from './support/memory.ts'

const [ROUNDS, READS_PER_ROUND, AT_ONCE] = [20, 5_000, 16]
/** After the first round, in which tables are built and code is compiled. That is 100 bytes a read. */
const MAX_GROWTH_MB = 9.5

test('memory stays flat', { timeout: 0 }, async () => {
  const { client, handle } = await startReader()
  const [treasury] = await client.decrypt({ handles: [handle] })
  const held: number[] = []
  for (let round = 1; round <= ROUNDS; round++) {
    let left = READS_PER_ROUND
    const keepReading = async () => {
      while (left-- > 0) {
        const [value] = await client.decrypt({ handles: [handle] })
        if (value !== treasury) throw new Error(`read ${value} for ${treasury}`)
      }
    }
    await Promise.all(Array.from({ length: AT_ONCE }, keepReading))
    collectGarbage()
    const { heapUsed, external, rss } = process.memoryUsage()
    held.push((heapUsed + external) / 1e6)
    console.log(
      `${round * READS_PER_ROUND} reads: ${held.at(-1)?.toFixed(1)} MB held, ${(rss / 1e6).toFixed()} MB resident`,
    )
  }
  expect((held.at(-1) ?? 0) - (held[0] ?? 0)).toBeLessThan(MAX_GROWTH_MB)
})
