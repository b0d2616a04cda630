/** The ristretto255 group and its scalars, in the byte forms that the Rust cipher uses. */

import { mulAddUnsafe } from '@noble/curves/abstract/curve.js'
import { ristretto255 } from '@noble/curves/ed25519.js'
import { bytesToNumberLE, numberToBytesLE } from '@noble/curves/utils.js'
import { randomBytes } from '@noble/hashes/utils.js'

export const Point: typeof ristretto255.Point = ristretto255.Point
export type Point = InstanceType<typeof Point>

/** The field of scalars. */
export const Fn = Point.Fn
export const G: Point = Point.BASE

/** Points and scalars both take this much. */
export const ELEMENT_BYTES = 32

export const scalarToBytes = (scalar: bigint) => numberToBytesLE(scalar, ELEMENT_BYTES)

/** Refuses an unreduced scalar, so that a proof has exactly one encoding. */
export function scalarFromBytes(bytes: Uint8Array): bigint {
  const scalar = bytesToNumberLE(bytes)
  if (bytes.length !== ELEMENT_BYTES || !Fn.isValid(scalar)) throw new Error('not a scalar')
  return scalar
}

/** Reduces 64 uniform bytes, which leaves no measurable bias. */
export const scalarFromWide = (bytes: Uint8Array) => Fn.create(bytesToNumberLE(bytes))

export const randomScalar = () => scalarFromWide(randomBytes(64))

/** 128 bits are as strong as the group, and cost half the additions of a full scalar. */
export const randomWeight = () => bytesToNumberLE(randomBytes(16))

export const pointsFromBytes = (bytes: Uint8Array): Point[] =>
  chunks(bytes, ELEMENT_BYTES).map((encoded) => Point.fromBytes(encoded))

export type Term = readonly [scalar: bigint, point: Point]

/** The sum of `scalar * point`, in variable time. */
export function sum(terms: readonly Term[]): Point {
  return mulAddUnsafe(
    Point,
    terms.map(([, point]) => point),
    terms.map(([scalar]) => Fn.create(scalar)),
  )
}

/** `value * G + blinding * base`, with a sequence of additions that depends on neither. */
export function commit(value: bigint, blinding: bigint, base: Point): Point {
  // The constant-time multiplication refuses zero, which is a common digit.
  return G.multiply(Fn.add(value, 1n)).subtract(G).add(base.multiply(blinding))
}

export const dot = (a: readonly bigint[], b: readonly bigint[]) =>
  Fn.create(a.reduce((total, x, i) => total + x * at(b, i), 0n))

/** Cuts `bytes` into pieces of `size`, and refuses a ragged end. */
export function chunks(bytes: Uint8Array, size: number): Uint8Array[] {
  if (bytes.length % size !== 0) throw new Error(`${bytes.length} bytes do not divide by ${size}`)
  return times(bytes.length / size, (i) => bytes.subarray(i * size, (i + 1) * size))
}

export function times<T>(length: number, make: (index: number) => T): T[] {
  return Array.from({ length }, (_, index) => make(index))
}

/** An index that is in range by construction. */
export function at<T>(items: readonly T[], index: number): T {
  const item = items[index]
  if (item === undefined) throw new RangeError(`no item at ${index}`)
  return item
}
