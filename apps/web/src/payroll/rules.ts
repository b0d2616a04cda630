/**
 * Payroll's rules for files, periods and reviews. They are the command line's own Rust, in
 * `apps/payroll-rules`, and this only gives types to their JSON. Amounts in it are dollars, as text.
 */

import { type Hex, hexToBytes } from 'viem'
import init, * as wasm from '../../wasm/module.js'

export type Problem = { line: number; message: string }

export const FIELD_LABELS = {
  address: 'Address',
  name: 'Name',
  salary: 'Salary',
  limit: 'Credit limit',
  bonus: 'Bonus',
  note: 'Payslip note',
  hours: 'Hours',
  rate: 'Hourly rate',
  gross: 'Gross pay',
  net: 'Net pay',
  federal: 'Federal tax',
  state: 'State tax',
  social: 'Social security',
  medicare: 'Medicare',
  retirement: 'Retirement',
  garnishment: 'Garnishment',
  deductions: 'Other deductions',
  reimbursement: 'Reimbursement',
}
export type Field = keyof typeof FIELD_LABELS
export type Layout = {
  columns?: Partial<Record<Field, string>>
  sheet?: string
  encoding?: string
  add_up?: boolean
}
export type Outline = {
  sheets: string[]
  header: string[]
  has_lost_letters: boolean
  columns: Partial<Record<Field, number>>
}

export type Dates = { first: string; last: string }
type ChosenPeriod = { name: string; dates: Dates | null; has_begun: boolean }
export type Finding = {
  kind: string
  severity: 'note' | 'doubt' | 'refusal'
  message: string
  details: string[]
}
type PaySummary = {
  kind: 'pay'
  period: ChosenPeriod | null
  year: number
  workers: number
} & Record<'salaries' | 'bonuses' | 'total' | 'treasury', string>
type HireSummary = { kind: 'hire'; workers: number; salaries: string; limits: string }
type RaisesSummary = { kind: 'raises'; workers: number; before: string; after: string }
type DismissSummary = { kind: 'dismiss'; workers: number; staff: number }
export type Review = {
  verdict: 'clean' | 'needs_yes' | 'refused'
  summary: PaySummary | HireSummary | RaisesSummary | DismissSummary
  findings: Finding[]
}

let loading: Promise<unknown> | undefined

/** Must have ended before anything else here is called. */
export function loadRules(): Promise<unknown> {
  loading ??= init().catch((cause: unknown) => {
    loading = undefined
    throw new Error('A part of this page did not load. Check your connection, and try again.', {
      cause,
    })
  })
  return loading
}

const { parse, stringify } = JSON

/** Rust's messages begin with a small letter, and have no full stop. */
export const sentence = (text: string): string =>
  `${text.replace(/^[a-z]/, (first) => first.toUpperCase())}.`

export const problemsOf = (problems: { line: number; reason: string }[]): Problem[] =>
  problems.map(({ line, reason }) => ({ line, message: sentence(reason) }))

export const outlineOf = (file: Uint8Array, layout: Layout): Outline =>
  parse(wasm.outline(file, stringify(layout)))

export const maxFileBytes = (): number => wasm.max_bytes()

export const isContract = (code: Hex): boolean => wasm.is_contract(hexToBytes(code))
