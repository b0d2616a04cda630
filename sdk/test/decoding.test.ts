import { expect, onTestFinished, test, vi } from 'vitest'
import { decodeInParts } from '../src/decoding.ts'
import { type Engine, inlineEngine } from '../src/engine.ts'
import { times } from '../src/lists.ts'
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

test('a time-out ends a decoding after the part that it is at, which is not a whole limb', async () => {
  const [end, bound, nexts] = [new AbortController(), 2n ** 42n, [] as bigint[]]
  // Each part takes a second on this clock. The engine itself hears of no time-out, like a busy thread.
  const clock = vi.spyOn(performance, 'now').mockImplementation(() => nexts.length * 1000)
  onTestFinished(() => clock.mockRestore())
  const engine = async (name: 'searchPart', job: never) => {
    const result = await inlineEngine(name, job)
    nexts.push(result.next)
    setTimeout(() => end.abort(new Error('time is up')))
    return result
  }
  const decoded = decodeInParts(engine as Engine, [[limb(5n, bound), limb(6n, bound)]], end)
  await expect(decoded).rejects.toThrow('time is up')
  expect(nexts).toHaveLength(1)
  expect(nexts[0]).toBeLessThan(-bound / 2n)
})

test("a payslip at the end of a year's weekly pay is one part", async () => {
  // A salary and a bonus, in micro-dollars, bound each of the six amounts. Eight sums follow them.
  const amount = (payments: bigint) => times(4, () => limb(1n, payments * 2n * 255n * 10_000n))
  const payslip = [...times(6, () => amount(1n)), ...times(8, () => amount(52n))]
  const engine = vi.fn(inlineEngine)
  const values = await decodeInParts(engine as Engine, payslip, forEver)
  expect(values).toEqual(times(14, () => [1n, 1n, 1n, 1n]))
  expect(engine).toHaveBeenCalledOnce()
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
