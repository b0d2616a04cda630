/** The final ledger, replayed in plaintext, with an access list built from the probe's own events. */

import { decodeEventLog, type Hex, toEventSelector } from 'viem'
import { handleOf, networkAbi, Op, operationsOf, probeAbi } from '../formats.ts'
import type { RunRecord } from '../record.ts'
import type { Class } from '../stream.ts'
import { lower } from '../util.ts'

const abi = [...networkAbi, ...probeAbi] as const
const selectors = new Set(
  abi.flatMap((item) => (item.type === 'event' ? [toEventSelector(item)] : [])),
)

type Seating = { block: number; members: Hex[] }

export type Reference = ReturnType<typeof replay>

export function replay({ network, blocks, logs, inputs, requests: sent }: RunRecord) {
  const values = new Map<Hex, bigint>()
  /** By batch, its distinct handles in order. */
  const emitted = new Map<number, Set<Hex>>()
  const requests = new Map<Hex, { block: number; handles: Hex[]; isPublic: boolean }>()
  const roots = new Map<number, { root: Hex; block: number; tx: Hex; operatorEpoch: number }>()
  /** The committees after the founders', by epoch. */
  const seated = { operators: new Map<number, Seating>(), keyNodes: new Map<number, Seating>() }
  const errors = { handles: [] as string[], access: [] as string[], twice: [] as string[] }
  const counts = { operations: 0, rejectedInputs: 0, denials: 0, trespasses: 0 }

  const [marked, unsponsored] = [new Set<Hex>(), new Set<Hex>()]
  /** The class of a value's first reads. */
  const classOf = (handle: Hex): Class =>
    unsponsored.has(handle) ? 'best_effort' : marked.has(handle) ? 'awaited' : 'covered'

  const grantors = new Map<string, Set<string>>()
  const published = new Set<Hex>()
  const grantorsOf = (handle: Hex, account: string) => {
    const key = handle + lower(account)
    const found = grantors.get(key) ?? new Set()
    grantors.set(key, found)
    return found
  }
  const foreverSince = new Map<string, number>()
  /** The first block by which permanent grants cover all the handles. Infinity if they never do. */
  const grantedAt = (reader: string, handles: readonly Hex[]) =>
    Math.max(...handles.map((handle) => foreverSince.get(handle + lower(reader)) ?? Infinity))
  const mayRead = (reader: string, handles: readonly Hex[]) =>
    handles.every(
      (handle) =>
        published.has(handle) ||
        grantorsOf(handle, reader).size > 0 ||
        grantedAt(reader, [handle]) < Infinity,
    )

  const proved = new Map(inputs.map((input) => [input.hash, input]))
  const operand = (handle: Hex) => {
    if (!values.has(handle)) errors.handles.push(`${handle} is used, and was never made`)
    return values.get(handle) ?? 0n
  }
  const evaluate = (op: number, lhs: Hex, rhs: Hex) => {
    if (op === Op.input) {
      const input = proved.get(lhs)
      if (input && BigInt(rhs) === (BigInt(input.sender) << 8n) + BigInt(input.limbs))
        return BigInt(input.value)
      counts.rejectedInputs++
      return 0n
    }
    if (op === Op.constant) return BigInt(lhs)
    if (op === Op.add) return operand(lhs) + operand(rhs)
    if (op === Op.sub) return operand(lhs) - operand(rhs)
    if (op === Op.mul) return operand(lhs) * BigInt(rhs)
    return op === Op.neg ? -operand(lhs) : operand(lhs)
  }
  const define = (batch: number, handle: Hex, derived: Hex, value: bigint) => {
    if (handle !== derived) errors.handles.push(`${handle} should be ${derived}`)
    values.set(handle, value)
    emitted.set(batch, (emitted.get(batch) ?? new Set<Hex>()).add(handle))
    counts.operations++
  }

  for (const { topics, data, block, tx } of logs) {
    if (!topics[0] || !selectors.has(topics[0])) continue
    const { eventName, args } = decodeEventLog({
      abi,
      topics: topics as [Hex, ...Hex[]],
      data,
      strict: true,
    })
    if (eventName === 'ProgramRan') {
      const batch = 2 * block + (args.id === 0n ? 0 : 1)
      for (const { op, lhs, rhs, result } of operationsOf(args)) {
        define(batch, result, handleOf(network, op, lhs, rhs, args.app), evaluate(op, lhs, rhs))
        if (args.id !== 0n) unsponsored.add(result)
      }
      if ((args.id === 0n) !== (lower(args.app) === network.contracts.probe))
        errors.handles.push(`a program of ${args.app} in block ${block} has the wrong tier`)
    } else if (eventName === 'Mark') {
      marked.add(args.handle)
    } else if (eventName === 'Grant') {
      grantorsOf(args.handle, args.account).add(args.grantor)
    } else if (eventName === 'GrantForever') {
      const key = args.handle + lower(args.account)
      foreverSince.set(key, foreverSince.get(key) ?? block)
    } else if (eventName === 'Revoke') {
      grantorsOf(args.handle, args.account).delete(args.grantor)
    } else if (eventName === 'Publish') {
      published.add(args.handle)
    } else if (eventName === 'Trespass') {
      counts.trespasses++
      if (args.succeeded) errors.access.push(`a reader of ${args.handle} could use it`)
    } else if (eventName === 'Requested') {
      const { id, reader, handles, isPublic } = args
      if (requests.has(id)) errors.twice.push(`request ${id} was taken twice`)
      if (!sent[id]?.valid) errors.access.push(`request ${id} was forged or expired`)
      if (!mayRead(reader, handles))
        errors.access.push(`request ${id} was not allowed at its position`)
      if (isPublic !== handles.every((handle) => published.has(handle)))
        errors.access.push(`request ${id} is wrongly marked public, or private`)
      requests.set(id, { block, handles: [...handles], isPublic })
    } else if (eventName === 'Denied') {
      counts.denials++
      const request = sent[args.id]
      if (request?.valid && mayRead(request.reader, request.handles))
        errors.access.push(`request ${args.id} was denied, though allowed at its position`)
    } else if (eventName === 'Recorded') {
      const of = Number(args.batch)
      if (roots.has(of)) errors.twice.push(`batch ${of} was recorded twice`)
      if (args.blockHash !== blocks[of >> 1]?.hash)
        errors.handles.push(`batch ${of} was recorded under another block's hash`)
      const operatorEpoch = Math.max(0, ...seated.operators.keys())
      roots.set(of, { root: args.root, block, tx, operatorEpoch })
    } else if (eventName === 'Seated' && args.epoch > 0) {
      const committee = args.role === 1 ? seated.operators : seated.keyNodes
      committee.set(args.epoch, { block, members: args.members.map(lower) })
    }
  }
  return { values, emitted, requests, grantedAt, classOf, roots, seated, errors, counts }
}
