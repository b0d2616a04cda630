/**
 * From decrypted limbs to numbers. The search goes on after it has found a value, so its work
 * depends only on the bound, which is public, and whoever times a reader learns nothing from it.
 */

import { concatBytes } from 'viem'
import { at } from '../lists.ts'
import { wasm } from './wasm.ts'

/** A limb in the exponent, and its bound. */
export type HiddenLimb = {
  point: Uint8Array
  bound: bigint
  /** How far to search first. That is quicker, and hides only a value within it. */
  expected?: bigint
}

export const beyondBound = () => new Error("a limb is beyond its handle's bound")

export function firstReach({ bound, expected = bound }: HiddenLimb): bigint {
  const magnitude = expected < 0n ? -expected : expected
  return magnitude < bound ? magnitude : bound
}

/** Each value's limbs. The time is in proportion to the root of the sum of their bounds. */
export function decodeLimbs(plaintexts: HiddenLimb[][]): bigint[][] {
  const limbs = plaintexts.flat()
  const values = wasm.decode(
    concatBytes(limbs.map(({ point }) => point)),
    BigUint64Array.from(limbs, firstReach),
    BigUint64Array.from(limbs, ({ bound }) => bound),
  )
  if (!values) throw beyondBound()
  let position = 0
  return plaintexts.map((own) => own.map(() => at(values, position++)))
}

type Part = { point: Uint8Array; from: bigint; reach: bigint; bounds: bigint }

/** A short stretch of the search for one limb. See `Plaintext::search_part`. */
export function searchPart({ point, from, reach, bounds }: Part): { next: bigint; value?: bigint } {
  const result = wasm.searchPart(point, from, reach, bounds)
  return { next: at(result, 0), value: result[1] }
}
