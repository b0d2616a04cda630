/** Decoding in parts, since a thread that is searching hears of no time-out. */

import { beyondBound, firstReach, type HiddenLimb } from './cipher/decode.ts'
import type { Engine, Priority } from './engine.ts'
import { sleep } from './gateway/wait.ts'
import { sum } from './lists.ts'

/** Limbs whose bounds add up to this take about a second, with their table. Nearly every read has less. */
const BOUNDS_AT_ONCE = 2n ** 35n
/** An engine on the caller's thread lets no timer fire by itself. */
const MAX_BUSY_MS = 250

export async function decodeInParts(
  engine: Engine,
  plaintexts: HiddenLimb[][],
  options: { priority?: Priority; signal: AbortSignal },
): Promise<bigint[][]> {
  const limbs = plaintexts.flat()
  if (sum(limbs.map(({ bound }) => bound)) <= BOUNDS_AT_ONCE)
    return engine('decodeLimbs', plaintexts, options)

  const firstReaches = sum(limbs.map(firstReach))
  let pausedAt = performance.now()
  const search = async (point: Uint8Array, reach: bigint) => {
    let found: bigint | undefined
    // It goes on past the value, so that its time shows nothing.
    for (let from = -reach; from <= reach; ) {
      if (performance.now() - pausedAt > MAX_BUSY_MS) {
        await sleep(0, options.signal)
        pausedAt = performance.now()
      }
      const bounds = reach > firstReaches ? reach : firstReaches
      const { next, value } = await engine('searchPart', { point, from, reach, bounds }, options)
      from = next
      found ??= value
    }
    return found
  }
  const widen = async (limb: HiddenLimb, reach: bigint): Promise<bigint> => {
    const found = await search(limb.point, reach < limb.bound ? reach : limb.bound)
    if (found === undefined && reach >= limb.bound) throw beyondBound()
    return found ?? widen(limb, 4n * reach + 1n)
  }
  const values: bigint[] = []
  for (const limb of limbs) values.push(await widen(limb, firstReach(limb)))
  return plaintexts.map((own) => values.splice(0, own.length))
}
