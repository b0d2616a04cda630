import { createPublicClient, custom, numberToHex, zeroHash } from 'viem'
import { afterEach, expect, test, vi } from 'vitest'
import { getAsOf } from '../src/freshness.ts'
import type { Network } from '../src/network.ts'

afterEach(() => vi.unstubAllGlobals())

/** The endpoint's final block is number 100, and ten minutes old. */
function check(headAgeS: number, saidFinal: number[]) {
  const request = async ({ params }: { params: unknown[] }) => {
    const [number, ageS] = params[0] === 'finalized' ? [100, 600] : [150, headAgeS]
    const timestamp = numberToHex(Math.floor(Date.now() / 1000) - ageS)
    return { number: numberToHex(number), timestamp, hash: zeroHash, transactions: [] }
  }
  vi.stubGlobal('fetch', async (url: string | URL) =>
    Response.json({ finalized: Number(new URL(url).port) }),
  )
  const gateways = saidFinal.map((height) => ({ url: `http://gateway.invalid:${height}` }))
  const ledger = createPublicClient({ transport: custom({ request }) })
  return getAsOf(ledger, { gateways } as unknown as Network)
}

test('two of three gateways outweigh only an endpoint that has stopped', async () => {
  await check(0, [900, 900, 100])
  await expect(check(500, [900, 900, 100])).rejects.toThrow('is behind')
  await expect(check(0, [900, 900, 900])).rejects.toThrow('is behind')
})

test('an endpoint that has the blocks and hears late of their finality is dated, and not refused', async () => {
  expect(await check(0, [150, 150, 150])).toMatchObject({ block: 100n, finalElsewhere: 150n })
  expect(await check(0, [900, 900, 120])).toMatchObject({ block: 100n, finalElsewhere: 120n })
  expect((await check(0, [900, 900, 100])).finalElsewhere).toBeUndefined()
})
