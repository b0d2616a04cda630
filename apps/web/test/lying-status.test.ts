/** Gateways relay any JSON object that an operator gives as its status. */

import { expect, test } from 'vitest'
import { extend, type Overview } from '../src/network/overview.ts'

const HONEST = {
  ready: true,
  head: 9,
  recorded_through: 2,
  backlog: 0,
  evaluated: 5,
  adopted: 0,
  disagreements: {},
}

/** Every key node has caught operator 0 at seven wrong votes, and its status says `lie`. */
function snapshotWith(lie: object) {
  const members = (statuses: object[]) =>
    statuses.map((status, index) => ({ index, address: '0x', up: true, status }))
  const gateway = {
    ready: true,
    head: 9,
    finalized: 3,
    reorgs: 0,
    last_reorg_depth: 0,
    open_requests: 0,
    wait_s: null,
  }
  const overview = {
    gateway,
    operators: members([{ ...HONEST, ...lie }, HONEST, HONEST, HONEST]),
    key_nodes: members(Array(4).fill({ ready: true, wrong_votes: [7, 0, 0, 0] })),
    gateways: members([gateway]),
  }
  return extend([], overview as Overview, 0).at(-1)
}

test.each([
  ['nothing unusual', {}],
  ['a count that is text', { disagreements: { 0: 'none' } }],
  ['a count that is an object', { evaluated: { valueOf: 0, toString: 0 } }],
  ['other figures that are none', { head: 'x', backlog: [], recorded_through: { valueOf: 0 } }],
])("an operator's wrong votes are shown, though its status has %s", (_, lie) => {
  const snapshot = snapshotWith(lie)
  expect(snapshot?.operators.map(({ disagreements }) => disagreements)).toEqual([7, 0, 0, 0])
  const { blocksBehind, backlog, resolved } = snapshot?.operators[0] ?? {}
  expect([blocksBehind, backlog, resolved].every(Number.isFinite)).toBe(true)
  expect(snapshot?.recordedThrough).toBe(2)
})

test.each([
  ['lying', 'lying'],
  ['silent', 'not voting'],
  ['unreached', 'not voting'],
])('an operator that says it is ready is not up if five key nodes call it %s', (word, health) => {
  const healthWith = (accusers: number) => {
    const member = (status: object, index: number) => ({ index, address: '0x', up: true, status })
    const said = (at: number) => ({ ready: true, operators: [at < accusers ? word : 'voting'] })
    const overview = {
      operator_quorum: 1,
      key_threshold: 9,
      gateway: {},
      operators: [member(HONEST, 0)],
      key_nodes: Array.from({ length: 13 }, (_, at) => member(said(at), at)),
      gateways: [],
    }
    const [now] = extend([], overview as unknown as Overview, 0)
    return [now?.operators[0]?.health, now?.keyNodes.filter((it) => it === 'up').length]
  }
  expect([healthWith(4), healthWith(5)]).toEqual([
    ['up', 9],
    [health, 13],
  ])
})

test('four key nodes can invent neither a mark nor a spare, and nine must find a spare ready', () => {
  const shownWith = (saying: number) => {
    const member = (status: object, index: number) => ({ index, address: '0x', up: true, status })
    const said = { ready: true, marked: [0], spares: [{ address: '0x5', ready: true }] }
    const junk = { ready: true, marked: 'all', spares: [null, 7] }
    const overview = {
      key_threshold: 9,
      gateway: {},
      operators: [member(HONEST, 0)],
      key_nodes: Array.from({ length: 13 }, (_, at) => member(at < saying ? said : junk, at)),
      gateways: [],
    }
    const [now] = extend([], overview as unknown as Overview, 0)
    return [now?.operators[0]?.marks, now?.spares.map(({ ready }) => ready)]
  }
  expect([4, 5, 9].map(shownWith)).toEqual([
    [0, []],
    [5, [false]],
    [9, [true]],
  ])
})
