/** The pages behind a load balancer, one of whose backends stopped on an abandoned fork. */

import { getAncestorHash, getFinalHash, readNewest } from '@veilpay/sdk'
import {
  createPublicClient,
  createWalletClient,
  custom,
  encodeErrorResult,
  type Hash,
  type Hex,
  numberToHex,
  RpcRequestError,
  zeroAddress,
  zeroHash,
} from 'viem'
import { mainnet } from 'viem/chains'
import { expect, test } from 'vitest'
import type { Json } from '../../../sdk/test/support/fronts.ts'
import { estimate } from '../src/firm/refusals.ts'
import { payrollAbi } from '../src/payroll/abi.ts'
import { finalized, included, payrollOf } from '../src/payroll/contract.ts'
import { followLogs } from '../src/payroll/logs.ts'
import type { Session } from '../src/session.ts'

const DEPTH = 6n
const FORK = 1n << 64n
type Backend = { finalized: bigint; isForked: boolean }
type Call = { method: string; params: [string] }

const hashAt = (backend: Backend, number: bigint) =>
  numberToHex(backend.isForked && number > backend.finalized ? FORK + number : number, { size: 32 })

function heightOf({ finalized }: Backend, block: string | bigint) {
  if (block === 'finalized') return finalized
  return block === 'latest' ? finalized + DEPTH : BigInt(block) % FORK
}

function answer(backend: Backend, { method, params }: Call, hasFinalHashes: boolean) {
  if (method === 'eth_blockNumber') return numberToHex(heightOf(backend, 'latest'))
  const number = heightOf(backend, params[0])
  const hash = hashAt(backend, number)
  if (method === 'ledger_getFinalizedHash') {
    if (!hasFinalHashes) throw { code: -32601, message: 'no such method' }
    return number <= backend.finalized ? hash : null
  }
  if (number > heightOf(backend, 'latest') || (method.endsWith('Hash') && hash !== params[0]))
    return null
  return { number: numberToHex(number), hash, parentHash: hashAt(backend, number && number - 1n) }
}

const ledgerOf = (request: (call: Call) => unknown) =>
  createPublicClient({ transport: custom({ request: async (call) => request(call) }) })

const healthy = { finalized: 5000n, isForked: false }

test.each([true, false])(
  'only the final block is found at a height (the ledger vouches for it: %s)',
  async (hasFinalHashes) => {
    for (const staleAt of [100n, 4990n]) {
      let calls = 0
      const stale = { finalized: staleAt, isForked: true }
      const ledger = ledgerOf((call) => answer(calls++ % 7 ? healthy : stale, call, hasFinalHashes))
      const tip = { number: 5006n, hash: hashAt(healthy, 5006n) }
      for (let round = 0; round < 7; round++) {
        const number = staleAt + 3n
        expect([hashAt(healthy, number), undefined]).toContain(await getFinalHash(ledger, number))
        expect(await getAncestorHash(ledger, tip, number)).toBe(hashAt(healthy, number))
        expect(await getFinalHash(ledger, 5001n)).toBeUndefined()
      }
    }
  },
)

test.each(['latest', 'finalized'] as const)('state at %s never moves back', async (tag) => {
  const backends = [healthy, { finalized: 100n, isForked: true }]
  let calls = 0
  const ledger = ledgerOf((call) => answer(backends[calls++ % 2] ?? healthy, call, true))
  for (let round = 0; round < 4; round++) {
    const at = await readNewest(ledger, tag, async ({ blockHash }) => blockHash)
    expect(at).toBe(hashAt(healthy, heightOf(healthy, tag)))
  }
})

test('a transaction is not called final on the receipt of an abandoned fork', async () => {
  const stale = { finalized: 100n, isForked: true }
  const receipt = (backend: Backend, status: Hex) => ({
    blockNumber: numberToHex(103n),
    blockHash: hashAt(backend, 103n),
    status,
  })
  const receipts = [receipt(stale, '0x1')]
  const ledger = ledgerOf((call) =>
    call.method === 'eth_getTransactionReceipt'
      ? (receipts.pop() ?? receipt(healthy, '0x0'))
      : answer(healthy, call, true),
  )
  const sent = { transactionHash: hashAt(healthy, 0n) } as Parameters<typeof finalized>[1]
  await expect(finalized({ ledger } as unknown as Session, sent)).rejects.toThrow('refused')
})

/** Revokes a grant through a wallet that answers the sending with `send`. */
function revoke(ledger: ReturnType<typeof ledgerOf>, send: (data: Hex) => Hash) {
  const request = async ({ method, params }: Json) =>
    method === 'eth_chainId' ? '0x1' : send(params[0].data)
  const wallet = createWalletClient({
    account: zeroAddress,
    chain: mainnet,
    transport: custom({ request }),
  })
  const session = { ledger, wallet, firm: zeroAddress } as unknown as Session
  return included(session, () => payrollOf(session).write.revokeAccess([zeroAddress]))
}

test.each([
  { fate: 'becomes final', words: "Only the firm's employer" },
  { fate: 'is dropped', words: 'Nothing was sent, so try again' },
  { fate: 'is on a stale fork', words: 'Nothing was sent, so try again' },
])('a change is refused only by a final block: one that $fate', async ({ fate, words }) => {
  const [backend, closedAt] = [{ finalized: 100n, isForked: false }, 102n]
  const refuse = () => {
    const data = encodeErrorResult({
      abi: payrollAbi,
      errorName: 'NotEmployer',
      args: [zeroAddress],
    })
    throw { code: 3, message: 'execution reverted', data }
  }
  const ledger = ledgerOf((call: Json) => {
    if (call.method !== 'eth_call') return answer(backend, call, true)
    const block = BigInt(call.params[1].blockHash)
    const isThere =
      fate === 'becomes final' || (fate === 'is dropped' && backend.finalized === 100n)
    // The chain moves on only when the page has seen that the final state lacks the change.
    if (block < closedAt) backend.finalized++
    return isThere && block >= closedAt ? refuse() : '0x'
  })
  await expect(revoke(ledger, refuse)).rejects.toThrow(words)
  if (fate === 'becomes final') expect(backend.finalized).toBe(closedAt)
})

test.each([
  { fate: 'becomes final', words: 'The contract refused' },
  { fate: 'is dropped', words: 'Nothing was sent, so try again' },
  { fate: 'is on a stale fork', words: 'Nothing was sent, so try again' },
])(
  "a new firm's refusal is believed only from a final block: one that $fate",
  async ({ fate, words }) => {
    const [backend, refusedFrom] = [{ finalized: 100n, isForked: false }, 102n]
    const refuse = () => {
      throw new RpcRequestError({
        body: {},
        url: '',
        error: { code: 3, message: 'execution reverted', data: '0x12345678' },
      })
    }
    const ledger = ledgerOf((call: Json) => {
      if (call.method === 'eth_estimateGas') return refuse()
      if (call.method !== 'eth_call') return answer(backend, call, true)
      const block = BigInt(call.params[1].blockHash)
      const isThere =
        fate === 'becomes final' || (fate === 'is dropped' && backend.finalized === 100n)
      if (block < refusedFrom) backend.finalized++
      return isThere && block >= refusedFrom ? refuse() : '0x'
    })
    await expect(estimate(ledger as Json, { to: zeroAddress, data: '0x' })).rejects.toThrow(words)
    if (fate === 'becomes final') expect(backend.finalized).toBe(refusedFrom)
  },
)

test.each([
  { age: 'final', at: 103n },
  { age: 'newer than any final block that the page has heard of', at: 5003n },
])('a change is not called done on the receipt of an equal one that is $age', async ({ at }) => {
  const old = { blockNumber: numberToHex(at), blockHash: hashAt(healthy, at), status: '0x1' }
  const backend = { finalized: 100n, isForked: false }
  const ledger = ledgerOf((call) =>
    call.method === 'eth_getTransactionReceipt' ? old : answer(backend, call, true),
  )
  // A stale backend gives the wallet the same nonce each time, so equal data has an equal hash.
  let landed: Hex | undefined
  const send = (data: Hex) => {
    landed ??= data
    if (data !== landed) throw { code: -32000, message: 'nonce too low' }
    return zeroHash
  }
  await revoke(ledger, send)
  backend.finalized = healthy.finalized
  await expect(revoke(ledger, send)).rejects.toThrow(/not known.*nonce too low/)
})

test.each([1996n, 4996n])(
  'no log of a fork after block %s is kept, and no final one is lost',
  async (staleAt) => {
    let backend = { finalized: staleAt, isForked: true }
    const ledger = ledgerOf((call) => answer(healthy, call, true))
    type Log = { blockNumber: bigint; blockHash: Hash }
    async function query(range: { fromBlock: bigint; toBlock: bigint | string }): Promise<Log[]> {
      const last = heightOf(backend, range.toBlock)
      if (last > heightOf(backend, 'latest')) throw new Error('beyond the head')
      const logs = []
      for (let blockNumber = range.fromBlock; blockNumber <= last; blockNumber++)
        logs.push({ blockNumber, blockHash: hashAt(backend, blockNumber) })
      return logs
    }
    const read = followLogs({ ledger } as unknown as Session, 0n, query, (logs) => logs)
    await read().catch(() => undefined)
    backend = healthy
    expect(await read()).toEqual(await query({ fromBlock: 0n, toBlock: 'latest' }))
  },
)

test('logs are followed at a provider that searches only 500 blocks at once', async () => {
  const backend = { finalized: 3333n, isForked: false }
  const request = async (call: Call) => answer(backend, call, true)
  const ledger = createPublicClient({ transport: custom({ request }) })
  const query = async (range: { fromBlock: bigint; toBlock: bigint | string }) => {
    const length = Number(heightOf(backend, range.toBlock) - range.fromBlock) + 1
    if (length > 500) throw new Error('too many blocks')
    return Array.from({ length }, (_, i) => ({ blockNumber: range.fromBlock + BigInt(i) }))
  }
  const logs = await followLogs({ ledger } as unknown as Session, 0n, query, (logs) => logs)()
  expect(logs.map(({ blockNumber }) => Number(blockNumber))).toEqual([...Array(3340).keys()])
})
