/** Reading a table's event. `contracts/src/lib/Tables.sol` gives the format. */

import {
  type Address,
  bytesToHex,
  concat,
  encodeAbiParameters,
  type Hash,
  type Hex,
  hexToBytes,
  isAddressEqual,
  keccak256,
  numberToHex,
  type ParseEventLogsReturnType,
  pad,
  parseAbiParameters,
} from 'viem'
import type { executorAbi } from './abi.ts'
import { type Handle, IN_TABLE } from './handle.ts'
import { at } from './lists.ts'

const INPUT = 0
const CHECK = 10
const FOOTER = 255
const ID_BYTES = 23
const SHAPE_BYTES = 7
/** By the step's code. */
const STEP_BYTES = [2, 9, 5, 5, 3, 5, 3, 3, 5, 5, 3, 1, 5]

export type TableRan = ParseEventLogsReturnType<
  typeof executorAbi,
  'TableRan',
  true
>[number]['args']

/** The table that made a handle, if one did. */
export function tableOf(handle: Handle): Hex | undefined {
  const bytes = hexToBytes(handle)
  return (bytes[ID_BYTES + 2] ?? 0) & IN_TABLE ? bytesToHex(bytes.subarray(0, ID_BYTES)) : undefined
}

/** Each step's code, and its first argument. */
function stepsOf({ table }: TableRan) {
  const code = hexToBytes(table.code)
  const steps: { step: number; op: number; limbs: number }[] = []
  for (let position = 0; position < code.length; ) {
    const op = code[position] ?? INPUT
    steps.push({ step: steps.length, op, limbs: code[position + 1] ?? 0 })
    position += at(STEP_BYTES, op)
  }
  return steps
}

function handleAt({ id, shapes }: TableRan, row: number, step: number): Handle {
  const shape = hexToBytes(shapes).subarray(SHAPE_BYTES * step, SHAPE_BYTES * (step + 1))
  const [limbs = 0, ...bound] = shape
  return concat([id, bytesToHex(Uint8Array.of(row, step, limbs | IN_TABLE, ...bound))])
}

/** A table's inputs with all that their proof is checked against, and the handles that they got. */
export function batchOf(event: TableRan) {
  const { app, table } = event
  const inputs = stepsOf(event).filter(({ op }) => op === INPUT)
  const ofRow = inputs.filter(({ step }) => step < table.rowSteps)
  const ofFooter = inputs.slice(ofRow.length)
  const handlesIn = (row: number, steps: typeof inputs) =>
    steps.map(({ step }) => handleAt(event, row, step))
  // The rows that it skipped are among the inputs, and got no handles.
  const inputRows = table.accounts.length + table.skipped.toString(2).replaceAll('0', '').length
  const all = [...Array.from({ length: inputRows }, () => ofRow).flat(), ...ofFooter]
  return {
    app,
    sender: table.sender,
    batch: table.inputs,
    widths: all.map(({ limbs }) => limbs),
    results: [
      ...table.accounts.flatMap((_, row) => handlesIn(row, ofRow)),
      ...handlesIn(FOOTER, ofFooter),
    ],
  }
}

/** Those of `handles` that the table's rule lets `reader` read, and the lists that show the ledger so. */
export function rowGrants(event: TableRan, reader: Address, handles: readonly Handle[]) {
  const { table } = event
  const [allowed, rows] = [[] as Handle[], new Set<number>()]
  for (const handle of handles) {
    const [row = 0, step = 0] = hexToBytes(handle).subarray(ID_BYTES)
    const account = step < table.rowSteps ? table.accounts[row] : undefined
    const exists = step < table.rowSteps ? account !== undefined : row === FOOTER
    if (!exists || handleAt(event, row, step) !== handle.toLowerCase()) continue
    const grants = (to: Address | undefined, mask: bigint) =>
      to !== undefined && isAddressEqual(to, reader) && (mask >> BigInt(step)) % 2n === 1n
    if (grants(table.reader, table.readerGrants)) allowed.push(handle)
    else if (grants(account, table.rowGrants)) {
      allowed.push(handle)
      rows.add(row)
    }
  }
  if (rows.size === 0 && allowed.length > 0) rows.add(FOOTER)
  return { allowed, lists: [...rows].sort((a, b) => a - b).flatMap((row) => asGrants(event, row)) }
}

/** The header with the row's proof, and the shapes. The footer is nobody's, and has no proof. */
function asGrants(event: TableRan, row: number): Handle[][] {
  const { id, app, shapes, table } = event
  const word = (number: bigint | number) => numberToHex(number, { size: 32 })
  const noteHash = (row: number) => keccak256(table.notes[row] ?? '0x')
  const proof = [row === FOOTER ? word(0) : noteHash(row)]
  let level = table.accounts.map((account, row) =>
    keccak256(concat([numberToHex(row, { size: 2 }), account, noteHash(row)])),
  )
  for (let index = row; level.length > 1; index >>= 1) {
    const sibling = level[index ^ 1]
    if (row !== FOOTER && sibling) proof.push(sibling)
    level = level.flatMap((node, i, all) => (i % 2 ? [] : [branch(node, all[i + 1])]))
  }
  const steps = stepsOf(event)
  const checks = steps.filter(({ op }) => op === CHECK)
  const hashes = [table.code, table.shared, table.cells, table.inputs].map((it) => keccak256(it))
  const rest = encodeAbiParameters(parseAbiParameters('address, uint256, uint256'), [
    table.sender,
    table.skipped,
    table.marked,
  ])
  const header = [
    pad(id, { dir: 'right' }),
    pad(app.toLowerCase() as Hex),
    keccak256(concat([...hashes, rest])),
    table.label,
    at(level, 0),
    word((table.accounts.length << 16) | (table.rowSteps << 8) | steps.length),
    word(table.kept),
    word(table.rowGrants),
    pad(table.reader.toLowerCase() as Hex),
    word(table.readerGrants),
    word(checks.reduce((mask, { step }) => mask | (1n << BigInt(step)), 0n)),
  ]
  const words = shapes.slice(2).match(/.{1,64}/g) ?? []
  return [[...header, ...proof], words.map((it) => pad(`0x${it}`, { dir: 'right' }))]
}

/** Pairs are hashed in sorted order, and an odd node moves up. */
const branch = (a: Hash, b?: Hash): Hash => (b ? keccak256(concat(['0x01', ...[a, b].sort()])) : a)
