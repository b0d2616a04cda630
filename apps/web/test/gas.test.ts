import { createClient, custom, numberToHex, zeroAddress } from 'viem'
import { expect, test, vi } from 'vitest'
import { withGasMargin } from '../src/session.ts'

vi.mock('@veilpay/sdk', async (original) => ({ ...(await original()), workerEngine: () => {} }))

test.each([
  [1_000_000n, 1_250_000n],
  [13_570_000n, 2n ** 24n],
  [20_000_000n, 25_000_000n],
])("no margin takes an estimate that fits past Ethereum's cap: %s", async (estimate, limit) => {
  const client = createClient({ transport: custom({ request: async () => numberToHex(estimate) }) })
  expect(await withGasMargin(client).estimateGas({ to: zeroAddress })).toBe(limit)
})
