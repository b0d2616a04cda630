/** Finding an old block on a ledger that does not vouch for it. */

import { setImmediate } from 'node:timers/promises'
import { createClient, http, numberToHex } from 'viem'
import { expect, test } from 'vitest'
import { getFinalHash } from '../src/index.ts'

const FINALIZED = 5000n
const hashAt = (number: bigint) => numberToHex(number, { size: 32 })

/** It answers in rounds: all the calls that are waiting, at once. */
function ledgerThatRefusesWith(code: number) {
  const counts = { calls: 0, rounds: 0 }
  let round: Promise<void> | undefined
  async function fetchFn(_: unknown, init?: RequestInit) {
    counts.calls++
    round ??= setImmediate().then(() => {
      counts.rounds++
      round = undefined
    })
    await round
    const { id, method, params } = JSON.parse(`${init?.body}`)
    if (method.startsWith('ledger_')) return Response.json({ id, error: { code, message: 'No' } })
    const at = params[0] === 'finalized' ? FINALIZED : BigInt(params[0])
    const result = { number: numberToHex(at), hash: hashAt(at), parentHash: hashAt(at - 1n) }
    return Response.json({ id, result })
  }
  return { ledger: createClient({ transport: http('http://ledger.invalid', { fetchFn }) }), counts }
}

test.each([-32601, -32075])(
  'an old block takes a few round trips, and its neighbour a few calls (refused with %i)',
  async (code) => {
    const { ledger, counts } = ledgerThatRefusesWith(code)
    expect(await getFinalHash(ledger, 10n)).toBe(hashAt(10n))
    expect(counts.rounds).toBeLessThan(10)
    counts.calls = 0
    expect(await getFinalHash(ledger, 12n)).toBe(hashAt(12n))
    expect(counts.calls).toBeLessThan(10)
  },
)
