/** Decoding in parts, since a thread that is searching hears of no time-out. */

import type { HiddenLimb } from './cipher/decode.ts'
import type { Engine, Priority } from './engine.ts'
import { sleep } from './gateway/wait.ts'

/** Limbs whose bounds add up to this take some seconds. Nearly every read is one part. */
const BOUNDS_PER_PART = 2n ** 38n

export async function decodeInParts(
  engine: Engine,
  plaintexts: HiddenLimb[][],
  options: { priority?: Priority; signal: AbortSignal },
): Promise<bigint[][]> {
  const [left, values] = [plaintexts.flat(), [] as bigint[]]
  while (left.length > 0) {
    if (values.length > 0) await sleep(0, options.signal)
    let sum = 0n
    const end = left.findIndex(({ bound, expected = bound }) => {
      sum += expected < bound && expected >= 0n ? expected : bound
      return sum > BOUNDS_PER_PART
    })
    const part = left.splice(0, end < 0 ? left.length : Math.max(end, 1))
    values.push(
      ...(
        await engine(
          'decodeLimbs',
          part.map((it) => [it]),
          options,
        )
      ).flat(),
    )
  }
  return plaintexts.map((own) => values.splice(0, own.length))
}
