import { createClient, custom, numberToHex, pad, zeroAddress } from 'viem'
import { expect, test } from 'vitest'
import { recordsOf } from '../src/payroll/terms.ts'
import type { Session } from '../src/session.ts'

test("a file's records are read although no block's state lasts for them all", async () => {
  let head = 0
  const reads = new Map<string, number>()
  const request = async ({
    method,
    params,
  }: {
    method: string
    params: { blockHash: string }[]
  }) => {
    if (method !== 'eth_call') return { number: numberToHex(++head), hash: pad(numberToHex(head)) }
    const block = params[1]?.blockHash ?? ''
    reads.set(block, (reads.get(block) ?? 0) + 1)
    if ((reads.get(block) ?? 0) > 150) throw { code: -32001, message: 'the state is gone' }
    return pad('0x00', { size: 2048 })
  }
  const ledger = createClient({ transport: custom({ request }, { retryCount: 0 }) })
  const rows = Array.from({ length: 500 }, (_, line) => ({ line, worker: zeroAddress }))
  const records = await recordsOf({ ledger, firm: zeroAddress } as unknown as Session, rows)
  expect(records.map(({ row }) => row)).toEqual(rows)
})
