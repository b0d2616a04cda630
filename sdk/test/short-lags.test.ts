import { createClient, custom, toHex, zeroHash } from 'viem'
import { afterEach, expect, test, vi } from 'vitest'
import { type Network, refuseStaleLedger } from '../src/index.ts'

afterEach(() => {
  vi.unstubAllGlobals()
  vi.restoreAllMocks()
})

/** The endpoint's final block is number 100. Each gateway's has one of `heights`. */
async function verdict(ageS: number, heights: number[], polls = false) {
  vi.spyOn(Date, 'now').mockReturnValue(1_000_000)
  vi.stubGlobal('fetch', async (url: string) =>
    Response.json({ finalized: Number.parseInt(url, 10) }),
  )
  const block = { number: toHex(100), hash: zeroHash, timestamp: toHex(1000 - ageS) }
  const ledger = createClient({ transport: custom({ request: async () => block }) })
  const network = { gateways: heights.map((it) => ({ url: `${it}` })) } as Network
  return refuseStaleLedger(ledger, network, { polls }).then(
    () => 'believed',
    ({ message }) => message,
  )
}

test('an old block is refused only if most gateways have a later one', async () => {
  expect(await verdict(60, [160, 160, 0])).toContain('is behind')
  expect(await verdict(60, [9999, 100, 100])).toBe('believed')
  expect(await verdict(60, [9999, 100])).toBe('believed')
})

test('so is one that is only some seconds behind, unless a gateway is no further', async () => {
  expect(await verdict(15, [109, 109, 109])).toContain('is behind')
  expect(await verdict(15, [9999, 9999, 100])).toBe('believed')
})

test('a page that polls asks the gateways only once its block is 20 s old', async () => {
  expect(await verdict(15, [109, 109, 109], true)).toBe('believed')
  expect(await verdict(21, [109, 109, 109], true)).toContain('is behind')
})
