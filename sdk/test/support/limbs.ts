import { ristretto255 } from '@noble/curves/ed25519.js'

/** A limb `m` travels as `(12! m + 1) G`. */
export function limbOf(value: bigint): Uint8Array {
  const { BASE, Fn } = ristretto255.Point
  return BASE.multiplyUnsafe(Fn.create(479_001_600n * value + 1n)).toBytes()
}
