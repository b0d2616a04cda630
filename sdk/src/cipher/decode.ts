/**
 * From `mG` back to `m`: baby steps in a table, giant steps outward from zero.
 *
 * Encoding a ristretto point takes a square root, far too slow for a search. But four times its
 * Edwards representative is unique, and many of those are normalized with one inversion. The
 * table holds their y coordinates, which `m` and `-m` share.
 */

import { normalizeZ } from '@noble/curves/abstract/curve.js'
import type { EdwardsPoint } from '@noble/curves/abstract/edwards.js'
import { ed25519 } from '@noble/curves/ed25519.js'
import { G, type Point, times } from './group.ts'

/**
 * Decryption yields a limb `m` as `SCALE * m * G`. This is 12!, which clears the denominator of every
 * Lagrange coefficient among 13 key nodes, and so makes combining cheap.
 */
export const SCALE = 479_001_600n

export const inExponent = (value: bigint): Point => {
  const magnitude = G.multiplyUnsafe(SCALE * (value < 0n ? -value : value))
  return value < 0n ? magnitude.negate() : magnitude
}

const FIRST_TABLE_SIZE = 1 << 10
const LARGEST_TABLE_SIZE = 1 << 20
const BATCH = 64

const unique = (point: Point) => ed25519.Point.fromAffine(point.toAffine()).double().double()

/** Fingerprints of the values from 0 up to `size - 1`. It grows on demand, and is kept. */
const table = { size: 0, multiples: new Map<number, number>(), next: ed25519.Point.ZERO }

/** The fingerprints of `start`, `start + step`, ..., and where that walk would go on. */
function walk(start: EdwardsPoint, step: EdwardsPoint): [number[], EdwardsPoint] {
  let next = start
  const points = times(BATCH, () => {
    const point = next
    next = next.add(step)
    return point
  })
  return [normalizeZ(ed25519.Point, points).map(({ Y }) => Number(BigInt.asUintN(52, Y))), next]
}

function growTable(size: number) {
  const step = unique(inExponent(1n))
  while (table.size < size) {
    const [fingerprints, next] = walk(table.next, step)
    for (const fingerprint of fingerprints) table.multiples.set(fingerprint, table.size++)
    table.next = next
  }
}

function search(target: Point, reach: number): bigint | undefined {
  const stride = 2 * table.size - 1
  const step = unique(inExponent(BigInt(stride)))
  const walkers = [1, -1].map((direction) => ({ direction, at: unique(target) }))
  for (let steps = 0; steps * stride <= reach + stride; steps += BATCH) {
    for (const walker of walkers) {
      const [fingerprints, next] = walk(walker.at, walker.direction > 0 ? step.negate() : step)
      walker.at = next
      for (const [i, fingerprint] of fingerprints.entries()) {
        const distance = table.multiples.get(fingerprint)
        if (distance === undefined) continue
        const centre = walker.direction * (steps + i) * stride
        // This settles the sign, and rules out a collision of fingerprints.
        const value = [BigInt(centre + distance), BigInt(centre - distance)].find((candidate) =>
          inExponent(candidate).equals(target),
        )
        if (value !== undefined) return value
      }
    }
  }
  return undefined
}

/** Takes time in proportion to the root of the value found. The bound is only a worst case. */
export function logarithm(point: Point, bound: bigint): bigint {
  for (let size = Math.max(table.size, FIRST_TABLE_SIZE); ; size *= 4) {
    growTable(size)
    // A table is outgrown once searching with it has cost as much as building the next would.
    const isLast = size >= LARGEST_TABLE_SIZE || 4 * size * size >= bound
    const value = search(point, isLast ? Number(bound) : 4 * size * size)
    if (value !== undefined && value <= bound && -value <= bound) return value
    if (isLast) throw new Error("a limb is beyond its handle's bound")
  }
}
