import { expect, test } from 'vitest'
import { decodeInParts } from '../src/decoding.ts'
import type { Engine } from '../src/engine.ts'

const limbs = (...bounds: bigint[]) => bounds.map((bound) => ({ point: new Uint8Array(), bound }))

function decode(plaintexts: ReturnType<typeof limbs>[], signal: AbortSignal, onPart = () => {}) {
  const engine = async (_: string, part: typeof plaintexts) => {
    onPart()
    return part.map((own) => own.map(({ bound }) => bound))
  }
  return decodeInParts(engine as Engine, plaintexts, { signal })
}

test('wide limbs are decoded in parts, and each value gets its own', async () => {
  const bounds = [[1n, 2n ** 42n, 3n], [], [2n ** 38n, 2n ** 37n, 5n]]
  expect(
    await decode(
      bounds.map((it) => limbs(...it)),
      new AbortController().signal,
    ),
  ).toEqual(bounds)
})

test('a time-out ends a decoding after the limb that it is at', async () => {
  const end = new AbortController()
  let parts = 0
  const decoded = decode([limbs(2n ** 42n, 2n ** 42n, 2n ** 42n)], end.signal, () => {
    parts++
    setTimeout(() => end.abort(new Error('time is up')))
  })
  await expect(decoded).rejects.toThrow('time is up')
  expect(parts).toBe(1)
})

// Known issue: decoding-outlasts-its-timeout.
test.fails('no part of a decoding searches more than a part may', async () => {
  let parts = 0
  await decode([limbs(2n ** 42n)], new AbortController().signal, () => parts++).catch(() => {
    parts = Number.POSITIVE_INFINITY
  })
  expect(parts).toBeGreaterThan(1)
})
