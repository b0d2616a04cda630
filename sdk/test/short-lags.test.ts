import { createClient, custom, toHex, zeroHash } from 'viem'
import { afterEach, expect, test, vi } from 'vitest'
import { type Network, refuseStaleLedger } from '../src/index.ts'

afterEach(() => {
  vi.unstubAllGlobals()
  vi.restoreAllMocks()
})

/** The endpoint's final block is number 100. Each gateway's has one of `heights`. */
async function verdict(ageS: number, heights: number[]) {
  vi.spyOn(Date, 'now').mockReturnValue(1_000_000)
  vi.stubGlobal('fetch', async (url: string) =>
    Response.json({ finalized: Number.parseInt(url, 10) }),
  )
  const block = { number: toHex(100), hash: zeroHash, timestamp: toHex(1000 - ageS) }
  const ledger = createClient({ transport: custom({ request: async () => block }) })
  const network = { gateways: heights.map((it) => ({ url: `${it}` })) } as Network
  return refuseStaleLedger(ledger, network).then(
    () => 'believed',
    ({ message }) => message,
  )
}

test('an old block is refused only if most gateways have a later one', async () => {
  expect(await verdict(60, [160, 160, 0])).toContain('is behind')
  expect(await verdict(60, [9999, 100, 100])).toBe('believed')
  expect(await verdict(60, [9999, 100])).toBe('believed')
})

// Known issue: stale-backends-show-the-past.
test.fails('so is one that is only some seconds behind', async () => {
  expect(await verdict(15, [109, 109, 109])).not.toBe('believed')
})
