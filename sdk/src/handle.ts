/** Handles: 25 bytes of hash, the number of limbs, and a bound on each limb. */

import {
  type Address,
  concat,
  encodeAbiParameters,
  type Hex,
  hexToBigInt,
  hexToNumber,
  keccak256,
  numberToHex,
  pad,
  parseAbiParameters,
  slice,
} from 'viem'
import { InvalidHandleError } from './errors.ts'

/** The name of an encrypted number. */
export type Handle = Hex

export const MAX_LIMBS = 8
export const INPUT_BOUND = 255n
const MAX_BOUND = 1n << 42n
const HASH_BYTES = 25
/** Set in the width of a table's handles, whose hash ends in a row and a step. */
export const IN_TABLE = 0x80

/** What a handle says publicly about its value. */
export type Shape = { limbs: number; bound: bigint }

export function shapeOf(handle: string): Shape {
  if (!/^0x[0-9a-f]{64}$/i.test(handle)) throw new InvalidHandleError(handle)
  const limbs = hexToNumber(slice(handle as Hex, HASH_BYTES, HASH_BYTES + 1)) & ~IN_TABLE
  const bound = hexToBigInt(slice(handle as Hex, HASH_BYTES + 1))
  if (limbs < 1 || limbs > MAX_LIMBS || bound > MAX_BOUND) throw new InvalidHandleError(handle)
  return { limbs, bound }
}

const MAX_FOLDED_LIMBS = 3
const MAX_FOLDED_BOUND = 1n << 26n

/** The bound on `count` limbs that were folded into one. */
export const foldedBound = (bound: bigint, count: number) =>
  (bound * (256n ** BigInt(count) - 1n)) / 255n

/**
 * How many of a handle's highest limbs key nodes decrypt as one. With 1, nothing is folded. It follows
 * from the shape alone, never from the value, so a folded read always decodes.
 */
export function foldedLimbs({ limbs, bound }: Shape, fold: 'none' | 'high'): number {
  let count = fold === 'high' ? Math.min(limbs, MAX_FOLDED_LIMBS) : 1
  while (count > 1 && foldedBound(bound, count) > MAX_FOLDED_BOUND) count--
  return count
}

/** Where an input may be used. Its proof is worthless anywhere else. */
export type InputContext = { chainId: number; executor: Address; app: Address; sender: Address }

/** The handle that the executor mints for this input. */
export function inputHandle(context: InputContext, input: Hex, limbs: number): Handle {
  const { chainId, executor, app, sender } = context
  const width = numberToHex(limbs, { size: 1 })
  const preimage = encodeAbiParameters(
    parseAbiParameters('uint256, address, address, uint8, bytes32, bytes32'),
    [BigInt(chainId), executor, app, 0, keccak256(input), pad(concat([sender, width]))],
  )
  return concat([
    slice(keccak256(preimage), 0, HASH_BYTES),
    width,
    numberToHex(INPUT_BOUND, { size: 6 }),
  ])
}

/** The width of an input of either format, by its size in bytes. `docs/cipher.md` gives them. */
export const INPUT_WIDTHS: ReadonlyMap<number, number> = new Map(
  Array.from({ length: MAX_LIMBS }, (_, i) => i + 1).flatMap((limbs) => {
    const rangeProof = 32 * (15 + 2 * Math.ceil(Math.log2(limbs)))
    return [64 * limbs + 128, 96 * limbs + 88].map((rest) => [rangeProof + rest, limbs] as const)
  }),
)
