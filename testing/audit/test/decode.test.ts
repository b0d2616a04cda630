/** From a decrypted point to its value. */

import { normalizeZ } from '@noble/curves/abstract/curve.js'
import { expect, test, vi } from 'vitest'
import { decodeLimbs, hiddenLimb, SCALE } from '../src/cipher/decode.ts'
import { Fn, G } from '../src/cipher/group.ts'

vi.mock('@noble/curves/abstract/curve.js', { spy: true })

function decode(value: bigint, bound: bigint, expected?: bigint) {
  const limb = hiddenLimb(G.multiplyUnsafe(Fn.create(SCALE * value)), bound)
  return decodeLimbs([[{ ...limb, expected }]])[0]?.[0]
}

/** How many points a decoding looks at. */
function steps(value: bigint, bound: bigint, expected?: bigint) {
  const batches = vi.mocked(normalizeZ).mockClear()
  expect(decode(value, bound, expected)).toBe(value)
  return batches.mock.calls.flatMap(([, points]) => points).length
}

test('values of either sign are found, at the edges of tables and strides', () => {
  for (const magnitude of [0n, 1n, 1023n, 1024n, 2047n, 131_008n, 4_194_305n, 987_654_321n])
    for (const value of [magnitude, -magnitude]) {
      expect(decode(value, magnitude)).toBe(value)
      expect(decode(value, 1n << 42n, 0n)).toBe(value)
    }
})

test('a value is found at its bound, and refused beyond it', () => {
  for (const expected of [undefined, 0n, -5n, 1n << 60n]) {
    expect(decode(-70_000n, 70_000n, expected)).toBe(-70_000n)
    expect(() => decode(70_001n, 70_000n, expected)).toThrow('bound')
  }
})

// Or a gateway could tell the size of a pay from how soon its reader goes on.
test('decoding takes the same steps for every value within a bound', () => {
  const bound = 1n << 26n
  decode(0n, bound)
  const values = [0n, 1n, -1n, 4_000n, -4_000_000n, bound, -bound]
  const counts = new Set(values.map((value) => steps(value, bound)))
  expect([...counts]).toEqual([expect.toSatisfy((count) => count > 1)])
})

test('a value within what is expected is not searched for beyond that', () => {
  decode(0n, 1n)
  expect(steps(255n, 1n << 42n, 255n)).toBe(1)
})
