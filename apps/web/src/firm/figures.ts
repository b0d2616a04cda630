import { getAddress } from 'viem'
import { microsOf } from '../format.ts'
import type { Line } from '../payroll/statement.ts'
import {
  LINE_LABELS,
  type Lines,
  type PayPeriod,
  type RegisterLine,
  type Run,
  type WorkerLines,
} from './types.ts'

const ADDED = ['gross', 'reimbursement', 'net']
const RARE = ['garnishment', 'deductions', 'reimbursement', 'repaid']
const NAMES = Object.keys(LINE_LABELS) as (keyof Lines)[]

export const describePeriod = ({ dates, off_cycle }: PayPeriod): string =>
  `${dates.first} to ${dates.last}${off_cycle ? `, off-cycle pay "${off_cycle}"` : ''}`

/** Columns for a `Statement`. A line that most payments lack is left out if it is zero in all. */
export function columnsOf(...columns: Partial<Lines>[]): Line[][] {
  const isShown = (name: keyof Lines) =>
    columns.some(({ [name]: it }) => it && (!RARE.includes(name) || microsOf(it) !== 0n))
  return columns.map((lines) =>
    NAMES.filter(isShown).map((name) => ({
      name,
      label: LINE_LABELS[name],
      isDeduction: !ADDED.includes(name),
      micros: microsOf(lines[name] ?? '0'),
    })),
  )
}

/** The columns of an export. No employer sees what was repaid. */
export const EXPORTED = NAMES.filter((name) => name !== 'repaid')

/** Each line begins with a name and an address. Staff numbers come last, if anybody has one. */
export function listOf<Each extends Omit<WorkerLines, 'lines'>>(
  people: Each[],
  columns: string[],
  cellsOf: (each: Each) => (string | number)[],
): (string | number)[][] {
  const hasNumbers = people.some((it) => it.number)
  return [
    ['name', 'address', ...columns, ...(hasNumbers ? ['staff_number'] : [])],
    ...people.map((it) => [
      it.name,
      getAddress(it.worker),
      ...cellsOf(it),
      ...(hasNumbers ? [it.number ?? ''] : []),
    ]),
  ]
}

/** A table with a line for each worker, which has the columns of `more` before its figures. */
export const tableOf = <Each extends WorkerLines>(
  lines: Each[],
  more: Record<string, (each: Each) => string | number>,
): (string | number)[][] =>
  listOf(lines, [...Object.keys(more), ...EXPORTED], (each) => [
    ...Object.values(more).map((cellOf) => cellOf(each)),
    ...EXPORTED.map((name) => each.lines[name] ?? ''),
  ])

/** Under 0.2.0, off-cycle pay of one reference could lie in runs of different days. */
export const tableOfRegister = (lines: RegisterLine[], runs: Pick<Run, 'period'>[]) =>
  tableOf(lines, {
    first_day: ({ run }) => runs[run - 1]?.period.dates.first ?? '',
    last_day: ({ run }) => runs[run - 1]?.period.dates.last ?? '',
    run: ({ run }) => run,
  })
