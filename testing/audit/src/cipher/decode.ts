/**
 * From `mG` back to `m`: baby steps in a table, and giant steps over all that the bound allows.
 *
 * The search goes on after it has found the value. Its work thus depends only on the bound, which is
 * public, and whoever times a reader learns nothing from it.
 *
 * Encoding a ristretto point takes a square root, far too slow for a search. But four times its
 * Edwards representative is unique, and many of those are normalized with one inversion. The
 * table holds their y coordinates, which `m` and `-m` share, and x tells those two apart.
 */

import { normalizeZ } from '@noble/curves/abstract/curve.js'
import type { EdwardsPoint } from '@noble/curves/abstract/edwards.js'
import { ed25519 } from '@noble/curves/ed25519.js'
import { G, Point, times } from './group.ts'

/**
 * Decryption yields a limb `m` as `SCALE * m * G`. This is 12!, which clears the denominator of every
 * Lagrange coefficient among 13 key nodes, and so makes combining cheap.
 */
export const SCALE = 479_001_600n

/**
 * A limb in the exponent, and its bound. `G` is added to the point, since big integers are quicker
 * to encode and decode when they are zero, as the high limbs of a modest amount are.
 */
export type HiddenLimb = {
  point: Uint8Array
  bound: bigint
  /** How far to search first. That is quicker, and hides only a value within it. */
  expected?: bigint
}

export const hiddenLimb = (point: Point, bound: bigint): HiddenLimb => ({
  point: point.add(G).toBytes(),
  bound,
})

const FIRST_TABLE_SIZE = 1 << 10
const LARGEST_TABLE_SIZE = 1 << 20
const BATCH = 256

const unique = (point: Point) => ed25519.Point.fromAffine(point.toAffine()).double().double()
const OFFSET = unique(G)
const ONE = OFFSET.multiplyUnsafe(SCALE)

/** Values from 0 up to `size - 1`, each with the sign of its x. It grows on demand, and is kept. */
const table = {
  size: 0,
  multiples: new Map<bigint, number>(),
  next: ed25519.Point.ZERO,
  stride: ed25519.Point.ZERO,
}

/** Visits `start`, `start + step`, ..., and returns where that walk would go on. */
function walk(
  start: EdwardsPoint,
  step: EdwardsPoint,
  count: number,
  visit: (fingerprint: bigint, sign: number, index: number) => void,
): EdwardsPoint {
  let next = start
  for (let done = 0; done < count; done += BATCH) {
    const points = times(Math.min(BATCH, count - done), () => {
      const point = next
      next = next.add(step)
      return point
    })
    // The odds are 2^-64 that any wrong match of 128 bits exists at all.
    for (const [i, { X, Y }] of normalizeZ(ed25519.Point, points).entries())
      visit(BigInt.asUintN(128, Y), X & 1n ? -1 : 1, done + i)
  }
  return next
}

/** Until searching `reach` in all costs about as much as the table did. */
export function growTable(reach: bigint) {
  let size = Math.max(table.size, FIRST_TABLE_SIZE)
  while (size < LARGEST_TABLE_SIZE && 2 * size * size < reach) size *= 2
  if (size === table.size) return
  table.next = walk(table.next, ONE, size - table.size, (fingerprint, sign, i) =>
    table.multiples.set(fingerprint, sign * (table.size + i)),
  )
  table.size = size
  table.stride = ONE.multiplyUnsafe(BigInt(2 * size - 1))
}

function search(point: Uint8Array, bound: bigint): bigint | undefined {
  const target = unique(Point.fromBytes(point)).subtract(OFFSET)
  const stride = 2 * table.size - 1
  const steps = Math.round(Number(bound) / stride)
  let found = Number.NaN
  const look = (first: number, step: number) => (fingerprint: bigint, sign: number, i: number) => {
    const near = table.multiples.get(fingerprint)
    if (near !== undefined) found = first + i * step + sign * near
  }
  walk(target, table.stride.negate(), steps + 1, look(0, stride))
  walk(target.add(table.stride), table.stride, steps, look(-stride, -stride))
  return Math.abs(found) <= bound ? BigInt(found) : undefined
}

const min = (a: bigint, b: bigint) => (a < b ? a : b)
const firstReach = ({ bound, expected = bound }: HiddenLimb) =>
  min(expected < 0n ? -expected : expected, bound)

function logarithm(limb: HiddenLimb): bigint {
  for (let reach = firstReach(limb); ; reach = min(4n * reach + 1n, limb.bound)) {
    growTable(reach)
    const value = search(limb.point, reach)
    if (value !== undefined) return value
    if (reach === limb.bound) throw new Error("a limb is beyond its handle's bound")
  }
}

/** Each value's limbs. The time is in proportion to the root of the sum of their bounds. */
export function decodeLimbs(plaintexts: HiddenLimb[][]): bigint[][] {
  growTable(plaintexts.flat().reduce((total, limb) => total + firstReach(limb), 0n))
  return plaintexts.map((limbs) => limbs.map(logarithm))
}
