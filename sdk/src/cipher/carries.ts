/** Limbs, their value, and the carries that `Veil.normalize` takes to leave a byte in each. */

const BASE = 255n
/** Added to each leading digit, because a carry may be negative and an input may not. */
const OFFSET = 128n
const MAX_INPUTS = 4n

export const valueOfLimbs = (limbs: readonly bigint[]) =>
  limbs.reduceRight((high, limb) => high * 256n + limb, 0n)

/**
 * Byte `i` of each input is a digit of the carry out of limb `i`, and the first input has the
 * leading digits. Undefined if a carry is too large for four inputs.
 */
export function carryInputs(limbs: readonly bigint[], bound: bigint): bigint[] | undefined {
  if (limbs.length <= 1) return []
  let count = 1n
  while (count < MAX_INPUTS && (OFFSET - 1n) * BASE ** count < bound) count++

  let carry = 0n
  const raised = limbs.slice(0, -1).map((limb) => {
    carry = (limb + carry) >> 8n
    return carry + OFFSET * BASE ** (count - 1n)
  })
  if (raised.some((carry) => carry < 0n || carry >= BASE ** count)) return undefined
  return Array.from({ length: Number(count) }, (_, i) =>
    valueOfLimbs(raised.map((carry) => (carry / BASE ** (count - 1n - BigInt(i))) % BASE)),
  )
}
