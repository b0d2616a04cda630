/** The cases of `crates/chain/tests/ledgers/refusals.rs`. */

import { createClient, custom, RpcRequestError } from 'viem'
import { call } from 'viem/actions'
import { expect, test } from 'vitest'
import { untilFound } from '../src/index.ts'

/** Reads from an endpoint that refuses the first three calls. */
function read(code: number, message: string) {
  let calls = 0
  const refusal = new RpcRequestError({ body: {}, url: '', error: { code, message } })
  const request = async () => (calls++ < 3 ? Promise.reject(refusal) : '0x07')
  const ledger = createClient({ transport: custom({ request }, { retryCount: 0 }) })
  return untilFound(() => call(ledger, { data: '0x' }))
}

test.each([
  [-32000, 'Block not found'],
  [-32000, 'missing trie node'],
  [-32602, 'BlockOutOfRangeError'],
  [-39001, 'no such thing'],
])('a read is repeated after %i, "%s"', async (code, message) => {
  expect(await read(code, message)).toEqual({ data: '0x07' })
})

test.each([
  [3, 'execution reverted'],
  [-32000, 'execution reverted'],
  [-32601, 'no such method'],
  [-32005, 'slow down'],
])('a read is not repeated at once after %i, "%s"', async (code, message) => {
  await expect(read(code, message)).rejects.toThrow(message)
})
