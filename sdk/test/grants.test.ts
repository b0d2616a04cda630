import {
  createClient,
  custom,
  encodeAbiParameters,
  encodeEventTopics,
  getAbiItem,
  numberToHex,
  pad,
  zeroAddress,
} from 'viem'
import { expect, test } from 'vitest'
import { executorAbi } from '../src/abi.ts'
import type { Context } from '../src/context.ts'
import { findGrants, neededGrants } from '../src/grants.ts'
import type { Handle } from '../src/handle.ts'
import { CONTRACT_KEYS } from '../src/network.ts'
import type { Json } from './support/fronts.ts'

const list = (...numbers: number[]) => numbers.map((n) => numberToHex(n, { size: 32 }) as Handle)

test('a request leaves out repeats, and lists that are of no use or that the ledger can guess', () => {
  const lists = [list(8, 9), list(1, 7), list(1, 7), list(2), list(1, 2, 3), list(4, 3)]
  expect(neededGrants(list(1, 2, 3), lists)).toEqual([list(1, 7), list(4, 3)])
})

test('a list that may never have been granted does not crowd out another', () => {
  expect(neededGrants(list(1), [list(1), list(1, 2), list(1, 3)])).toEqual([list(1, 2), list(1, 3)])
})

test("too many lists for one handle leave room for another handle's", () => {
  const many = Array.from({ length: 40 }, (_, i) => list(1, 10 + i))
  const kept = [...many.slice(0, 31), list(2, 3)]
  expect(neededGrants(list(1, 2), [...many, list(2, 3)])).toEqual(kept)
})

test('an old list is found in few calls on a ledger that searches 100 blocks at once', async () => {
  const [head, grantedIn, granted] = [10_000, 7, list(1, 2)]
  const event = getAbiItem({ abi: executorAbi, name: 'GrantedForever' })
  const grantor = { account: zeroAddress, hasQuota: false }
  const log = {
    topics: encodeEventTopics({ abi: [event], args: { reader: zeroAddress } }),
    data: encodeAbiParameters(event.inputs.slice(1), [zeroAddress, grantor, granted] as never),
  }
  const hashOf = (number: number) => numberToHex(number, { size: 32 })
  let calls = 0
  const request = async ({ method, params: [asked] }: Json) => {
    calls++
    if (method === 'ledger_getFinalizedHash') return pad(asked)
    // A list of no answers, so that every handle counts as denied.
    if (method === 'eth_call') return encodeAbiParameters([{ type: 'bool[]' }], [[]])
    if (method !== 'eth_getLogs') {
      const number = Number(asked.startsWith('0x') ? asked : head)
      return { number: numberToHex(number), hash: hashOf(number), parentHash: hashOf(number - 1) }
    }
    const { blockHash, fromBlock = blockHash, toBlock = blockHash } = asked
    if (toBlock - fromBlock >= 100) throw { code: -32602, message: 'the range is too large' }
    return fromBlock <= grantedIn && grantedIn <= toBlock ? [log] : []
  }
  const contracts = Object.fromEntries(Object.keys(CONTRACT_KEYS).map((it) => [it, zeroAddress]))
  const context = {
    ledger: createClient({ transport: custom({ request }) }),
    network: { gateways: [], deployedAt: 1n, contracts },
  } as unknown as Context
  const query = {
    reader: zeroAddress,
    read: { handles: list(1), grants: [], fold: 'high' as const },
  }
  expect(await findGrants(context, query, new AbortController().signal)).toEqual([granted])
  expect(calls).toBeLessThan(500)
})
