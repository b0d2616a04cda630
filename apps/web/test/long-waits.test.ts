/** The pages' waits on a made-up ledger, and on a clock that the test turns. */

import {
  createPublicClient,
  custom,
  type Hex,
  numberToHex,
  type TransactionReceipt,
  zeroHash,
} from 'viem'
import { afterEach, beforeEach, expect, test, vi } from 'vitest'
import type { Json } from '../../../sdk/test/support/fronts.ts'
import { finalized, UnknownOutcomeError } from '../src/payroll/contract.ts'
import type { Session } from '../src/session.ts'

const ROUND_TRIP_MS = 250
const hashOf = (number: number) => numberToHex(number, { size: 32 })
const nowS = () => Math.floor(performance.now() / 1000)

/** The ledger has the heights that `heights` gives. */
function sessionOn(heights: () => { latest: number; finalized: number }) {
  const request = async ({ method, params }: Json) => {
    await new Promise((resolve) => setTimeout(resolve, ROUND_TRIP_MS))
    const now: Json = heights()
    if (method === 'eth_getBlockByNumber')
      return { number: numberToHex(now[params[0]]), hash: hashOf(now[params[0]]) }
    if (method === 'eth_getTransactionReceipt')
      return { blockNumber: '0x64', blockHash: hashOf(100), status: '0x1' }
    if (method === 'ledger_getFinalizedHash')
      return Number(params[0]) <= now.finalized ? hashOf(Number(params[0])) : null
    throw new Error(`no ${method}`)
  }
  const ledger = createPublicClient({ transport: custom({ request }, { retryCount: 0 }) })
  return { ledger } as unknown as Session
}

/** What has come of it after half an hour. */
async function outcomeOf(work: Promise<unknown>) {
  const ended = work.catch((error) => error)
  await vi.advanceTimersByTimeAsync(1_800_000)
  return Promise.race([ended, 'still waiting'])
}

beforeEach(() => void vi.useFakeTimers())
afterEach(() => void vi.useRealTimers())

const sent = { transactionHash: zeroHash as Hex } as TransactionReceipt

test('a page waits for its transaction to be final for as long as the ledger makes blocks', async () => {
  const slow = sessionOn(() => ({ latest: 100 + nowS(), finalized: nowS() < 1200 ? 0 : 100 }))
  expect(await outcomeOf(finalized(slow, sent))).toMatchObject({ status: 'success' })
})

test('a page says that the outcome is unknown once the ledger stands still', async () => {
  const still = sessionOn(() => ({ latest: 100, finalized: 0 }))
  expect(await outcomeOf(finalized(still, sent))).toBeInstanceOf(UnknownOutcomeError)
})
