import { expect, test } from 'vitest'
import { decodeInParts } from '../src/decoding.ts'
import { type Engine, inlineEngine } from '../src/engine.ts'
import { limbOf } from './support/limbs.ts'

const limb = (value: bigint, bound: bigint, expected?: bigint) => ({
  point: limbOf(value),
  bound,
  expected,
})
const forEver = { signal: new AbortController().signal }

test('a time-out ends the search for one limb, and the building of its table', async () => {
  const decoded = decodeInParts(inlineEngine, [[limb(5n, 2n ** 42n)]], {
    signal: AbortSignal.timeout(50),
  })
  await expect(decoded).rejects.toThrow('timeout')
})

test('wide limbs are decoded in parts, and each value gets its own', async () => {
  const wide = 2n ** 35n
  const plaintexts = [
    [limb(1n, 1n), limb(-wide, wide)],
    [],
    [limb(70_000n, 2n ** 42n, 0n), limb(0n, 0n)],
  ]
  expect(await decodeInParts(inlineEngine, plaintexts, forEver)).toEqual([
    [1n, -wide],
    [],
    [70_000n, 0n],
  ])
  await expect(
    decodeInParts(inlineEngine, [[limb(6n, 5n), limb(0n, wide)]], forEver),
  ).rejects.toThrow('bound')
})

test('a search has as many parts wherever its value lies', async () => {
  const reach = 2n ** 37n
  const partsFor = async (value: bigint) => {
    const starts = new Set<unknown>()
    const engine: Engine = (name, job) => {
      starts.add((job as { from?: bigint }).from)
      return inlineEngine(name, job)
    }
    expect(await decodeInParts(engine, [[limb(value, 2n ** 42n, reach)]], forEver)).toEqual([
      [value],
    ])
    return starts.size
  }
  expect([await partsFor(-reach), await partsFor(reach)]).toEqual([3, 3])
})
