/** The pages' waits on a made-up ledger, and on a clock that the test turns. */

import {
  createPublicClient,
  custom,
  decodeFunctionData,
  type Hex,
  numberToHex,
  type TransactionReceipt,
  zeroAddress,
  zeroHash,
} from 'viem'
import { afterEach, beforeEach, expect, test, vi } from 'vitest'
import type { Json } from '../../../sdk/test/support/fronts.ts'
import { payrollAbi } from '../src/payroll/abi.ts'
import { RepeatedAdvanceError, takeAdvance } from '../src/payroll/advance.ts'
import { finalized, UnknownOutcomeError } from '../src/payroll/contract.ts'
import { idempotencyKeys } from '../src/payroll/idempotency.ts'
import type { Session } from '../src/session.ts'

const ROUND_TRIP_MS = 250
const KEPT_BLOCKS = 8
const signMessage = async () => numberToHex(1, { size: 65 })
const hashOf = (number: number) => numberToHex(number, { size: 32 })
const nowS = () => Math.floor(performance.now() / 1000)

/** The ledger has the heights that `heights` gives, and keeps the state of few blocks. */
function sessionOn(heights: () => { latest: number; finalized: number }, usedKeys: Hex[] = []) {
  const request = async ({ method, params }: Json) => {
    await new Promise((resolve) => setTimeout(resolve, ROUND_TRIP_MS))
    const now: Json = heights()
    if (method === 'eth_getBlockByNumber')
      return { number: numberToHex(now[params[0]]), hash: hashOf(now[params[0]]) }
    if (method === 'eth_getTransactionReceipt')
      return { blockNumber: '0x64', blockHash: hashOf(100), status: '0x1' }
    if (method === 'ledger_getFinalizedHash')
      return Number(params[0]) <= now.finalized ? hashOf(Number(params[0])) : null
    if (Number(params[1].blockHash) < now.finalized - KEPT_BLOCKS)
      throw Object.assign(new Error('the state is gone'), { code: -32001 })
    const { functionName, args }: Json = decodeFunctionData({ abi: payrollAbi, ...params[0] })
    if (functionName === 'doneAt') return hashOf(usedKeys.includes(args[1]) ? 1 : 0)
    return `0x${'0'.repeat(64 * 16)}`
  }
  const ledger = createPublicClient({ transport: custom({ request }, { retryCount: 0 }) })
  const session = {
    ledger,
    address: zeroAddress,
    firm: zeroAddress,
    network: { chainId: 1 },
    wallet: { signMessage },
  }
  return session as unknown as Session
}

/** What has come of it after half an hour. */
async function outcomeOf(work: Promise<unknown>) {
  const ended = work.catch((error) => error)
  await vi.advanceTimersByTimeAsync(1_800_000)
  return Promise.race([ended, 'still waiting'])
}

async function drawAgain(repeats: number, heights: Parameters<typeof sessionOn>[0]) {
  const intent = { chainId: 1, firm: zeroAddress, action: 'advance', cents: 1000n } as const
  const keyOf = await idempotencyKeys(signMessage, intent)
  const keys = Array.from({ length: repeats }, (_, i) => keyOf(i === 0 ? '' : `${i + 1}`))
  const credit = { version: 0n, headroom: zeroHash, advances: 0 }
  const advance = { credit, drawCents: 1000n, report() {}, signal: new AbortController().signal }
  return outcomeOf(takeAdvance(sessionOn(heights, keys), advance as Json))
}

beforeEach(() => void vi.useFakeTimers())
afterEach(() => void vi.useRealTimers())

test.each([1, 2, 40, 520])('an amount that was drawn %d times is offered again', async (times) => {
  const outcome = await drawAgain(times, () => ({ latest: nowS() + 2, finalized: nowS() }))
  expect(outcome).toBeInstanceOf(RepeatedAdvanceError)
  expect(`${outcome}`).toContain(`taken ${times} advance`)
})

const sent = { transactionHash: zeroHash as Hex } as TransactionReceipt

test('a page waits for its transaction to be final for as long as the ledger makes blocks', async () => {
  const slow = sessionOn(() => ({ latest: 100 + nowS(), finalized: nowS() < 1200 ? 0 : 100 }))
  expect(await outcomeOf(finalized(slow, sent))).toMatchObject({ status: 'success' })
})

test('a page says that the outcome is unknown once the ledger stands still', async () => {
  const still = sessionOn(() => ({ latest: 100, finalized: 0 }))
  expect(await outcomeOf(finalized(still, sent))).toBeInstanceOf(UnknownOutcomeError)
})
