/**
 * Payroll's rules for files, periods and reviews. They are the command line's own Rust, in
 * `apps/payroll-rules`, and this only calls them. Amounts in their JSON are dollars, as text.
 */

import init, * as wasm from '../../wasm/module.js'
import type * as rust from '../generated.ts'
import type { Outline } from '../generated.ts'

export type { Finding, Outline, Period as Dates, Review } from '../generated.ts'

export type Problem = { line: number; message: string }

export const FIELD_LABELS = {
  address: 'Address',
  staff_number: 'Staff number',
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
  status: 'Status',
  effective_date: 'Effective date',
  last_day: 'Last day',
} satisfies Partial<Record<rust.Field, string>>
/** Those whose column a clerk can choose. */
export type Field = keyof typeof FIELD_LABELS
export type Layout = Partial<rust.Layout>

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

export const problemsOf = (problems: rust.Problem[]): Problem[] =>
  problems.map(({ line, reason }) => ({ line, message: sentence(reason) }))

export const outlineOf = (file: Uint8Array, layout: Layout): Outline =>
  parse(wasm.outline(file, stringify(layout)))

export const maxFileBytes = (): number => wasm.max_bytes()
