/**
 * Payroll's rules for files, periods and reviews. They are the command line's own Rust, in
 * `apps/payroll-rules`, and this only gives types to their JSON. Amounts in it are dollars, as text.
 */

import { type Address, getAddress, type Hex, hexToBytes, parseUnits } from 'viem'
import init, * as wasm from '../../wasm/module.js'

export type Row = {
  line: number
  worker: Address
  cents: { salary?: bigint; limit?: bigint; bonus?: bigint }
}
export type Problem = { line: number; message: string }

/** A file that was read. One with problems has no rows. `json` is for handing it back to the rules. */
export type Sheet = { rows: Row[]; problems: Problem[]; json: string }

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
export type Layout = { columns?: Partial<Record<Field, string>>; sheet?: string; add_up?: boolean }
export type Outline = {
  sheets: string[]
  header: string[]
  columns: Partial<Record<Field, number>>
}

export type Dates = { first: string; last: string }
export type ChosenPeriod = { name: string; dates: Dates | null; has_begun: boolean }
export type EarlierPeriod = {
  run: number
  name: string | null
  is_of_this_year: boolean
  paid?: Address[]
}

export type PayFacts = {
  period: ChosenPeriod | null
  year: number
  treasury: string
  staff: { worker: Address; salary: string | null }[]
  already_paid: Address[]
  earlier: EarlierPeriod[]
  contracts: Address[]
}
export type HireFacts = { employed: Address[]; contracts: Address[] }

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
export type Review<Summary = PaySummary | HireSummary | RaisesSummary> = {
  verdict: 'clean' | 'needs_yes' | 'refused'
  summary: Summary
  findings: Finding[]
}
export type PayReview = Review<PaySummary>
export type HireReview = Review<HireSummary>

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
const cents = (dollars: string) => parseUnits(dollars, 2)

/** Rust's messages begin with a small letter, and have no full stop. */
export const sentence = (text: string): string =>
  `${text.replace(/^[a-z]/, (first) => first.toUpperCase())}.`

export const problemsOf = (problems: { line: number; reason: string }[]): Problem[] =>
  problems.map(({ line, reason }) => ({ line, message: sentence(reason) }))

function sheetOf<Value>(json: string, centsOf: (value: Value) => Row['cents']): Sheet {
  const { Ok: sheet, Err: problems = [] } = parse(json) as {
    Ok?: { rows: { line: number; worker: Address; value: Value }[] }
    Err?: { line: number; reason: string }[]
  }
  return {
    rows: (sheet?.rows ?? []).map(({ line, worker, value }) => ({
      line,
      worker: getAddress(worker),
      cents: centsOf(value),
    })),
    problems: problemsOf(problems),
    json: stringify(sheet ?? null),
  }
}

export const readHires = (file: Uint8Array, layout: Layout = {}): Sheet =>
  sheetOf(
    wasm.hires(file, stringify(layout)),
    ({ salary, limit }: { salary: string; limit: string | null }) => ({
      salary: cents(salary),
      limit: limit === null ? undefined : cents(limit),
    }),
  )

export const readBonuses = (file: Uint8Array, layout: Layout = {}): Sheet =>
  sheetOf(wasm.bonuses(file, stringify(layout)), (bonus: string) => ({ bonus: cents(bonus) }))

export const outlineOf = (file: Uint8Array, layout: Layout): Outline =>
  parse(wasm.outline(file, stringify(layout)))

export const maxFileBytes = (): number => wasm.max_bytes()

export const choosePeriod = (typed: string, year: number, earlier: EarlierPeriod[]): ChosenPeriod =>
  parse(wasm.choose_period(typed, year, stringify(earlier)))

export const goOnWith = (period: EarlierPeriod, year: number): ChosenPeriod | null =>
  parse(wasm.chosen(stringify(period), year))

export const spellingsOf = (typed: string): string[] => parse(wasm.spellings(typed))

export const rivalsOf = (period: ChosenPeriod, year: number, earlier: EarlierPeriod[]): number[] =>
  parse(wasm.rivals(stringify(period), year, stringify(earlier)))

export const reviewPay = (sheet: Sheet, facts: PayFacts): PayReview =>
  parse(wasm.review_pay(sheet.json, stringify(facts)))

export const reviewHire = (sheet: Sheet, facts: HireFacts): HireReview =>
  parse(wasm.review_hire(sheet.json, stringify(facts)))

export const isContract = (code: Hex): boolean => wasm.is_contract(hexToBytes(code))
