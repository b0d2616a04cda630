/** The employer's files, which are the same as the command line's. */

import { type Address, getAddress, isAddress } from 'viem'
import { formatCents, parseCents } from '../format.ts'
import { MAX_CENTS } from './contract.ts'

type AmountColumn = 'salary' | 'limit' | 'bonus'

export type Row = {
  line: number
  worker: Address
  cents: Partial<Record<AmountColumn, bigint>>
}

export type Problem = { line: number; message: string }

/** Columns are found by the header. Any others, such as names, are passed over. */
export type Layout = { column: AmountColumn; mayBeEmpty: boolean; optional: AmountColumn[] }

export const HIRE_LAYOUT: Layout = { column: 'salary', mayBeEmpty: false, optional: ['limit'] }
export const PAY_LAYOUT: Layout = { column: 'bonus', mayBeEmpty: true, optional: [] }

/** Undefined if a quote is left open or misplaced. */
function splitCells(line: string): string[] | undefined {
  const cell = /(?:\s*"((?:[^"]|"")*)"\s*|([^,"]*))(,|$)/y
  const cells: string[] = []
  for (let match = cell.exec(line); match; match = cell.exec(line)) {
    cells.push((match[1] ?? match[2] ?? '').trim())
    if (!match[3]) return cells
  }
  return undefined
}

function readAddress(text: string): Address {
  if (isAddress(text)) return getAddress(text)
  if (isAddress(text, { strict: false }))
    throw new Error('The address has a typo: its checksum fails.')
  throw new Error(`"${text}" is not an address.`)
}

function readAmount(column: AmountColumn, text: string): bigint {
  const cents = parseCents(text)
  if (cents === undefined)
    throw new Error(`The ${column} "${text}" is not an amount in dollars, such as 1250.50.`)
  if (cents > MAX_CENTS) throw new Error(`The ${column} is above ${formatCents(MAX_CENTS)}.`)
  return cents
}

function readRow(text: string, columns: string[], layout: Layout): Omit<Row, 'line'> {
  const cells = splitCells(text)
  if (!cells) throw new Error('A quotation mark is left open, or misplaced.')
  if (cells.length !== columns.length)
    throw new Error(`It has ${cells.length} cells, and the header has ${columns.length}.`)
  const cell = (name: string) => cells[columns.indexOf(name)] ?? ''
  const worker = readAddress(cell('address'))
  if (!layout.mayBeEmpty && !cell(layout.column))
    throw new Error(`The ${layout.column} is missing.`)
  const given = [layout.column, ...layout.optional].filter((name) => cell(name) !== '')
  return { worker, cents: Object.fromEntries(given.map((n) => [n, readAmount(n, cell(n))])) }
}

/** Reads every line, so that all problems can be shown before anything is sent. */
export function parseCsv(text: string, layout: Layout): { rows: Row[]; problems: Problem[] } {
  const [header = '', ...lines] = text.replace(/^\uFEFF/, '').split(/\r\n|\r|\n/)
  const columns = splitCells(header.toLowerCase()) ?? []
  const problems = ['address', layout.column]
    .filter((name) => columns.filter((column) => column === name).length !== 1)
    .map((name) => ({ line: 1, message: `The header must have one column named "${name}".` }))
  if (problems.length > 0) return { rows: [], problems }

  const rows = new Map<Address, Row>()
  for (const [i, text] of lines.entries()) {
    if (text.trim() === '') continue
    const line = i + 2
    try {
      const row = { line, ...readRow(text, columns, layout) }
      const earlier = rows.get(row.worker)
      if (earlier) throw new Error(`This worker is already on line ${earlier.line}.`)
      rows.set(row.worker, row)
    } catch (error) {
      problems.push({ line, message: (error as Error).message })
    }
  }
  if (rows.size + problems.length === 0)
    problems.push({ line: 2, message: 'The file has no rows.' })
  return { rows: [...rows.values()], problems }
}

/** Offers `rows` as a download. No cell may hold a comma or a quotation mark. */
export function downloadCsv(fileName: string, rows: (string | number)[][]) {
  const text = rows.map((row) => `${row.join(',')}\n`).join('')
  const href = URL.createObjectURL(new Blob([text], { type: 'text/csv' }))
  Object.assign(document.createElement('a'), { href, download: fileName }).click()
  URL.revokeObjectURL(href)
}
