/** How long a read waits on a chain whose finality is slow, on a clock that the test turns. */

import { createClient, custom, numberToHex, zeroHash } from 'viem'
import { privateKeyToAccount } from 'viem/accounts'
import { afterEach, beforeEach, expect, test, vi } from 'vitest'
import { brieflyUntilFinal, untilHeadIsFinal } from '../src/finality.ts'
import { sleep, Wait } from '../src/gateway/wait.ts'
import { WaitTimeoutError } from '../src/index.ts'
import { Permits } from '../src/permit.ts'

const MINUTE_S = 60
/** The heights after so many seconds. Without any, the ledger does not answer. */
type Chain = (s: number) => { latest: number; finalized: number } | undefined

/** A block in 12 s. They become final 32 at a time, here first after 19 minutes. */
const ethereum: Chain = (s) => {
  const latest = 97 + Math.floor(s / 12)
  return { latest, finalized: (Math.floor(latest / 32) - 2) * 32 }
}
const quick: Chain = (s) => ({ latest: s + 2, finalized: s })

function start(chain: Chain) {
  const startedMs = performance.now()
  const nowS = () => Math.floor((performance.now() - startedMs) / 1000)
  const request = async ({ params: [tag] }: { params: ['latest' | 'finalized'] }) => {
    const heights = chain(nowS())
    return heights ? { number: numberToHex(heights[tag]), hash: zeroHash } : new Promise(() => {})
  }
  return { nowS, ledger: createClient({ transport: custom({ request }) }) }
}

/** How and when a read ends whose answer comes after `answerS`. */
async function play(chain: Chain, answerS: number, timeoutMs?: number) {
  const { nowS, ledger } = start(chain)
  const read = async (wait: Wait) => {
    wait.report({ stage: 'not_final' })
    await sleep(answerS * 1000, wait.signal)
    return 'opened'
  }
  const ended = Wait.run({ timeoutMs }, read, (signal) => untilHeadIsFinal(ledger, signal))
    .catch((error) => (error instanceof WaitTimeoutError ? 'gave up' : error))
    .then((end) => [end, Math.floor(nowS() / MINUTE_S)])
  await vi.runAllTimersAsync()
  return ended
}

beforeEach(() => void vi.useFakeTimers({ loopLimit: 100_000 }))
afterEach(() => void vi.useRealTimers())

const NEVER_S = 86_400

test("a read outlasts Ethereum's finality, and the nodes have their time after it", async () => {
  expect(await play(ethereum, 20 * MINUTE_S)).toEqual(['opened', 20])
})

test("a permit outlasts Ethereum's finality, since key nodes hold a direct read to its expiry", async () => {
  const permits = new Permits(
    {} as never,
    { chainId: 1, contracts: {}, gateways: [] } as never,
    async () => ({ number: 1n, hash: numberToHex(1, { size: 32 }) }),
  )
  const { signed } = await permits.sign(privateKeyToAccount(numberToHex(1, { size: 32 })))
  expect(signed.permit.expiresAt).toBeGreaterThan(Date.now() / 1000 + 20 * MINUTE_S)
})

test("a caller's own time-out is kept", async () => {
  expect(await play(ethereum, NEVER_S, 120_000)).toEqual(['gave up', 2])
})

test.each<[string, Chain, number]>([
  ['a quick chain', quick, 2],
  ['Ethereum', ethereum, 21],
  ['a chain that stands still', () => ethereum(0), 4],
  ['a chain that stops later', (s) => ethereum(Math.min(s, 10 * MINUTE_S + 30)), 12],
  ['a ledger that does not answer', () => undefined, 4],
  ['a chain that makes nothing final', (s) => ({ latest: s, finalized: 0 }), 12 * 60 + 2],
])('a read that is said for ever to be not final ends on %s', async (_, chain, minutes) => {
  expect(await play(chain, NEVER_S)).toEqual(['gave up', minutes])
})

test.for([
  ['is final', quick, 0n, 0],
  ['becomes final', quick, 5n, 5],
  ['is far from final', ethereum, 97n, 8],
  ['is on a ledger that does not answer', () => undefined, 5n, 1],
] as const)('the other gateways are spared only briefly for a block that %s', async (row) => {
  const [, chain, block, seconds] = row
  const { nowS, ledger } = start(chain)
  const ended = brieflyUntilFinal(ledger, block, new AbortController().signal).then(nowS)
  await vi.runAllTimersAsync()
  expect(await ended).toBe(seconds)
})
