import { expect, test } from 'vitest'
import { carryInputs } from '../src/cipher/carries.ts'

/** What `Veil.normalize` makes of each limb but the last. */
function normalize(limbs: bigint[], [leading = 0n, ...rest]: bigint[]) {
  const digit = (input: bigint, position: number) => (input >> BigInt(8 * position)) & 0xffn
  const carry = (position: number) =>
    position < 0
      ? 0n
      : rest.reduce(
          (high, input) => high * 255n + digit(input, position),
          digit(leading, position) - 128n,
        )
  return limbs.slice(0, -1).map((limb, i) => limb + carry(i - 1) - 256n * carry(i))
}

test.for([
  [255n, 1],
  [127n * 255n, 1],
  [127n * 255n + 1n, 2],
  [127n * 255n ** 2n, 2],
  [127n * 255n ** 3n, 3],
  [127n * 255n ** 4n, 4],
] as const)(
  'carries leave a byte in every limb but the last, at a bound of %s',
  ([bound, count]) => {
    for (let signs = 0; signs < 256; signs++) {
      const limbs = Array.from({ length: 8 }, (_, bit) => ((signs >> bit) & 1 ? bound : -bound))
      const inputs = carryInputs(limbs, bound) ?? []
      expect(inputs).toHaveLength(count)
      expect(normalize(limbs, inputs).filter((limb) => limb < 0n || limb > 255n)).toEqual([])
    }
  },
)

test('one limb has no carries, and a carry that four inputs cannot hold is refused', () => {
  expect(carryInputs([1n << 30n], 1n << 40n)).toEqual([])
  expect(carryInputs([1n << 40n, 0n], 1n << 40n)).toBeUndefined()
  expect(carryInputs([-1n << 40n, 0n], 1n << 40n)).toBeUndefined()
})
