/** The parts of the pages that need neither a browser nor a network. */

import type { Network } from '@veilpay/sdk'
import {
  appRegistryAbi,
  checkpointsAbi,
  committeesAbi,
  decryptionAbi,
  executorAbi,
} from '@veilpay/sdk'
import { type Abi, type AbiParameter, encodeAbiParameters, type Hex } from 'viem'
import { describe, expect, onTestFinished, test, vi } from 'vitest'
import { abiOf } from '../../../sdk/test/support/localnet.ts'
import { parseCents, parseMicros } from '../src/format.ts'
import {
  extend,
  followOverview,
  ledgerHealth,
  type Overview,
  type Snapshot,
} from '../src/network/overview.ts'
import { payrollAbi } from '../src/payroll/abi.ts'
import { findLeaks } from './support/leaks.ts'

test.each<[string, Abi]>([
  ['Payroll', payrollAbi],
  ['Decryption', decryptionAbi],
  ['Committees', committeesAbi],
  ['Checkpoints', checkpointsAbi],
  ['Executor', executorAbi],
  ['AppRegistry', appRegistryAbi],
])('what we use of %s is in the compiled contract', (name, used) => {
  type Parameter = AbiParameter & { indexed?: boolean; components?: readonly Parameter[] }
  const describeAll = (parameters: readonly Parameter[] = []): string =>
    parameters
      .map((p) => `${p.type}${p.indexed ? ' indexed' : ''}(${describeFields(p.components)})`)
      .join()
  const describeFields = (fields: readonly Parameter[] = []) =>
    fields.map((field) => `${field.name}: ${describeAll([field])}`).join()
  const signatures = (abi: Abi) =>
    abi.flatMap((item) =>
      'name' in item
        ? `${item.name}(${describeAll(item.inputs)}) ${describeAll('outputs' in item ? item.outputs : [])}`
        : [],
    )
  const compiled = signatures(abiOf(name))
  expect(signatures(used).filter((signature) => !compiled.includes(signature))).toEqual([])
})

describe('amounts', () => {
  test('are read exactly, or not at all', () => {
    const good = ['0', '12.5', '0.07', ' $1,234,567.89 ']
    expect(good.map(parseCents)).toEqual([0n, 1250n, 7n, 123_456_789n])
    for (const bad of ['', '-1', '1.234', '1e3', '12,50', '1.', '0x10'])
      expect(parseCents(bad)).toBeUndefined()
  })

  test('of a token may have fractions of a cent, unless those could be thousands', () => {
    expect(['$1,250.5', '0.000001', '7.1250'].map(parseMicros)).toEqual([
      1_250_500_000n,
      1n,
      7_125_000n,
    ])
    for (const bad of ['', '0', '0.0000', '-1.0001', '1.250', '1.0000001', '1,5'])
      expect(() => parseMicros(bad)).toThrow('Enter an amount')
  })
})

describe('the dashboard', () => {
  function overview(evaluated: (number | undefined)[], disagreements = {}): Overview {
    const common = { ready: true, head: 10, recorded_through: 1, backlog: 0, adopted: 0 }
    const gateway = { ...common, finalized: 4, reorgs: 0, last_reorg_depth: 0, open_requests: 0 }
    return {
      gateway: { ...gateway, wait_s: null },
      operators: evaluated.map((count, index) => ({
        index,
        address: '0x',
        up: count !== undefined,
        status: count === undefined ? null : { ...common, evaluated: count, disagreements },
      })),
      key_nodes: [],
      gateways: [],
    }
  }

  test('has a rate that a boasting, a restarted and a dead operator do not move', () => {
    const before = extend([], overview([100, 100, 100, 100, 100]), 0)
    const [, after] = extend(before, overview([300, 300, 1e9, 0, undefined]), 2000)
    expect(after?.operationsPerS).toBe(100)
    expect(after?.operators[4]?.health).toBe('down')
  })

  test('calls the ledger well only while its head rises', () => {
    let history: Snapshot[] = []
    const see = (atS: number, head: number) => {
      const now = overview([0])
      history = extend(history, { ...now, gateway: { ...now.gateway, head } }, 1000 * atS)
      return ledgerHealth(history)
    }
    expect([see(0, 9), see(1, 9), see(31, 9)]).toEqual(['unknown', 'unknown', 'stalled'])
    expect([see(32, 10), see(62, 10), see(63, 10)]).toEqual(['growing', 'growing', 'stalled'])
    // Gateways that stopped at different blocks take turns.
    expect([see(64, 9), see(65, 10), see(66, 11)]).toEqual(['stalled', 'stalled', 'growing'])
  })

  test('counts no node as up that lacks its workers, or streams to enough of its peers', () => {
    const members = (field: string, counts: number[]) =>
      counts.map((count, index) => ({ index, up: true, status: { ready: true, [field]: count } }))
    const said = {
      operator_quorum: 14,
      key_threshold: 9,
      operators: members('workers', [0, 1]),
      key_nodes: members('operators_up', [13, 14]),
      gateways: members('key_nodes_up', [8, 9]),
    }
    const [now] = extend([], Object.assign(overview([]), said), 0)
    const operators = now?.operators.map(({ health }) => health)
    expect([operators, now?.keyNodes, now?.gateways]).toEqual(Array(3).fill(['cut off', 'up']))
  })

  test('counts no stream of a gateway to a key node that is not ready', () => {
    const members = (statuses: object[]) =>
      statuses.map((status, index) => ({ index, up: true, status }))
    const gateway = (reached: number[]) => ({
      ready: true,
      key_nodes_up: 3,
      key_nodes_reached: reached,
    })
    const said = {
      key_threshold: 3,
      key_nodes: members([true, false, true, true].map((ready) => ({ ready }))),
      gateways: members([gateway([1, 2, 3]), gateway([0, 2, 3])]),
    }
    const [now] = extend([], Object.assign(overview([]), said), 0)
    expect(now?.gateways).toEqual(['cut off', 'up'])
  })

  test('does not call the ledger stalled because one gateway overstates its head', async () => {
    vi.useFakeTimers({ now: 0 })
    vi.stubGlobal('fetch', async (url: string) => {
      const now = overview([0])
      const head = url.startsWith('liar') ? 1e15 : Date.now() / 1000
      return Response.json({ ...now, gateway: { ...now.gateway, head } })
    })
    onTestFinished(() => void vi.useRealTimers().unstubAllGlobals())
    const read = followOverview({ gateways: [{ url: 'liar' }, { url: 'honest' }] } as Network)
    const verdicts: string[] = []
    for (let atS = 0; atS < 100; atS++, vi.advanceTimersByTime(1000))
      verdicts.push(ledgerHealth(await read()))
    expect(new Set(verdicts.slice(40))).toEqual(new Set(['growing']))
  })

  test('counts a wrong vote once, however many nodes saw it', () => {
    const [now] = extend([], overview([0, 0, 0], { 2: 5 }), 0)
    expect(now?.operators.map(({ disagreements }) => disagreements)).toEqual([0, 0, 5])
  })
})

describe('the search for leaks', () => {
  const key: Hex = `0x${'c4'.repeat(32)}`
  const secrets = { micros: [34_123_570_000n], keys: [key] }

  test.each([
    '{"salary":3412357}',
    '?amount=34123.57',
    '$34,123.57',
    '"34123570000"',
    '"0x341185"',
    `0xa9059cbb${encodeAbiParameters([{ type: 'uint256' }], [3_412_357n]).slice(2)}ff`,
    'ab8511340000000000cd',
    key.toUpperCase(),
  ])('finds %s', (sent) => expect(findLeaks(sent, secrets)).toHaveLength(1))

  test('passes over the same digits inside random bytes', () => {
    expect(findLeaks('0x9f3412357be341185a', secrets)).toEqual([])
  })
})
