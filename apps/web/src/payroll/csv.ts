/**
 * The employer's files, in which one line is one worker. The command line reads them in the same way, and
 * `vectors/sheets.json` holds both to that.
 */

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

/** Unlike `String.trim`, this has Unicode's idea of a space, as Rust has. */
const trim = (text: string) => text.replace(/^\p{White_Space}+|\p{White_Space}+$/gu, '')

/** A cell is either quoted whole, with the quotation marks inside it doubled, or has none. */
function splitCells(line: string): string[] {
  // An editor may show any of these as the end of a line.
  if (/(?!\t)[\p{Cc}\u2028\u2029]/u.test(line)) throw new Error('It holds a control character.')
  const cell = /(?:\p{White_Space}*"((?:[^"]|"")*)"\p{White_Space}*|([^,"]*))(,|$)/uy
  const cells: string[] = []
  for (let match = cell.exec(line); match; match = cell.exec(line)) {
    cells.push(trim(match[1] ?? match[2] ?? ''))
    if (!match[3]) return cells
  }
  throw new Error('A quotation mark is left open, or misplaced.')
}

function readHeader(line: string, { column, optional }: Layout): string[] {
  const columns = splitCells(line.toLowerCase())
  const required = ['address', column]
  for (const name of [...required, ...optional]) {
    const count = columns.filter((each) => each === name).length
    if (count > 1 || (count === 0 && required.includes(name)))
      throw new Error(`The header must have one column named "${name}".`)
  }
  return columns
}

/** Gives each cell by the name of its column. */
function readCells(line: string, columns: string[]) {
  const cells = splitCells(line)
  if (cells.length !== columns.length)
    throw new Error(`It has ${cells.length} cells, and the header has ${columns.length}.`)
  return (name: string) => cells[columns.indexOf(name)] ?? ''
}

function readAddress(text: string): Address {
  if (!isAddress(text, { strict: false })) throw new Error(`"${text}" is not an address.`)
  const isMixedCase = /[a-f]/.test(text) && /[A-F]/.test(text)
  if (isMixedCase && getAddress(text) !== text)
    throw new Error('The address has a typo: its checksum fails.')
  return getAddress(text)
}

function readAmount(column: AmountColumn, text: string): bigint {
  const cents = /\s/.test(text) ? undefined : parseCents(text)
  if (cents === undefined)
    throw new Error(`The ${column} "${text}" is not an amount in dollars, such as 1250.50.`)
  if (cents > MAX_CENTS) throw new Error(`The ${column} is above ${formatCents(MAX_CENTS)}.`)
  return cents
}

function readAmounts(cell: (name: string) => string, layout: Layout): Row['cents'] {
  if (!layout.mayBeEmpty && !cell(layout.column))
    throw new Error(`The ${layout.column} is missing.`)
  const given = [layout.column, ...layout.optional].filter((name) => cell(name) !== '')
  return Object.fromEntries(given.map((name) => [name, readAmount(name, cell(name))]))
}

/** Reads every line, so that all problems can be shown before anything is sent. */
export function parseCsv(text: string, layout: Layout): { rows: Row[]; problems: Problem[] } {
  const [header = '', ...lines] = text.replace(/^\uFEFF+/, '').split(/\r\n|\r|\n/)
  const badFile = (message: string) => ({ rows: [], problems: [{ line: 1, message }] })
  let columns: string[]
  try {
    columns = readHeader(header, layout)
  } catch (error) {
    return badFile((error as Error).message)
  }

  const rows: Row[] = []
  const problems: Problem[] = []
  const firstLines = new Map<Address, number>()
  for (const [i, text] of lines.entries()) {
    if (trim(text) === '') continue
    const line = i + 2
    try {
      const cell = readCells(text, columns)
      const worker = readAddress(cell('address'))
      const first = firstLines.get(worker)
      if (first) throw new Error(`This worker is already on line ${first}.`)
      firstLines.set(worker, line)
      rows.push({ line, worker, cents: readAmounts(cell, layout) })
    } catch (error) {
      problems.push({ line, message: (error as Error).message })
    }
  }
  if (rows.length + problems.length === 0) return badFile('There is a header but no worker.')
  return { rows, problems }
}

/** Offers `rows` as a download. No cell may hold a comma or a quotation mark. */
export function downloadCsv(fileName: string, rows: (string | number)[][]) {
  const text = rows.map((row) => `${row.join(',')}\n`).join('')
  const href = URL.createObjectURL(new Blob([text], { type: 'text/csv' }))
  Object.assign(document.createElement('a'), { href, download: fileName }).click()
  URL.revokeObjectURL(href)
}
