/** The JSON of `apps/payroll-wasm`. Amounts are dollars, as text. Addresses are in small letters. */

import type { Handle, Work } from '@veilpay/sdk'
import type { Address, Hex } from 'viem'
import type { Dates, Problem, Review } from '../payroll/rules.ts'

export const LINE_LABELS = {
  gross: 'Gross pay',
  federal: 'Federal tax',
  state: 'State tax',
  social: 'Social security',
  retirement: 'Retirement',
  garnishment: 'Garnishment',
  deductions: 'Other deductions',
  reimbursement: 'Reimbursement',
  repaid: 'Advances repaid',
  net: 'Net pay',
}
export type Lines = Record<keyof typeof LINE_LABELS, string>

/** The lines that go to a payee, in the contract's order. */
export const WITHHELD = [
  'federal',
  'state',
  'social',
  'retirement',
  'garnishment',
  'deductions',
] as const
export type Backing = { token: Address; payees: Address[] }

export type PayPeriod = { dates: Dates; off_cycle: string | null }
export type Summary = {
  employer: Address
  approver: Address | null
  reader: Address
  year: number
  /** In percent: federal, state, social security and retirement. */
  rates: string[]
  terms_version: number
  runs: number
  funded_runs: number
  /** It changes with every deposit, payment and reversal. */
  treasury: Handle
  /** The firm of the first release that this one took over from. */
  predecessor: Address | null
  is_moving: boolean
  /** The first day after that move, counted from 1970. */
  first_day: number
  /** The token that it pays in. Without one it only keeps books. */
  token: Address | null
  /** A new credit limit or a withdrawal waits for the next release. */
  awaits_funding: boolean
  /** Members whose limits are from before the token, and not set aside yet. */
  unreserved: number
}
export type Run = {
  run: number
  period: PayPeriod
  year: number
  is_itemised: boolean
  booked_at: number
}
export type PaymentId = { run: number; index: number }
/** These two have more fields, by which the client knows them again. */
export type Waiting = { to: Address }
export type Due = {
  runs: { run: number; period: PayPeriod; payments: number }[]
  withdrawal: Waiting | null
}
export type StaffMember = { worker: Address; name: string; is_employed: boolean; owes: boolean }
export type Totals = {
  period: PayPeriod
  payments: number
  is_outdated: boolean
  is_due: boolean
  lines: Lines
  treasury: string
  treasury_lacks_a_correction: boolean
}
export type WorkerLines = { worker: Address; name: string; lines: Lines }
/** Somebody who was paid before a move has only the gross and the taxes. */
export type YearLine = Omit<WorkerLines, 'lines'> & {
  lines: Partial<Lines> & TaxLines
  /** Of the pay from before the firm moved. */
  lacks?: 'savings' | 'everything' | null
}
export type RegisterLine = WorkerLines & PaymentId
export type TaxLines = Pick<Lines, 'gross' | 'federal' | 'state' | 'social'>
export type Taxes = TaxLines & { outdated_by: number | null; is_due: boolean }

export type WorkerRecord = {
  /** The address that was hired. */
  account: Address
  owner: Address
  reader: Address
  recovery: Address | null
  is_employed: boolean
  has_limit: boolean
  has_debt: boolean
  has_repaid: boolean
  /** What no pay has withheld, in basis points of the debt. */
  share_owed: number
  credit_version: number
  paid_at: number
}
export type Posting = {
  run: number
  is_reversal: boolean
  is_taken_back: boolean
  /** How many later reversals have changed its year to date. */
  corrections: number
  net: Handle
  period: PayPeriod
}
export type Payslip = {
  names: { firm: string; worker: string }
  period: PayPeriod
  year: number
  lines: Lines
  bonus: string
  to_date: Lines
  lacks_pay_before_move: boolean
  note: string
}

export type Row<Value> = { line: number; worker: Address; value: Value }
export type Items = Omit<Lines, 'gross' | 'repaid'> & { bonus_cents: number }
export type Pay = { amounts: { bonus: string } | { items: Items }; note: string }
type Newcomer = { name: string; terms: { salary: string; limit: string | null } }
type NewTerms = Record<'salary' | 'limit' | 'name', string | null>

export type Job =
  | { name: string }
  | { deposit: { cents: string; reference: string; is_whole: boolean } }
  | { withdraw: { amount: string; to: Address; reference: string; replaces: Waiting | null } }
  | { adopt_token: Backing }
  | { hire: { rows: Row<Newcomer>[]; takes_back: boolean } }
  | { set_terms: Row<NewTerms>[] }
  | { dismiss: Address[] }
  | { pay: { period: PayPeriod; rows: Row<Pay>[] } }
  | { reverse: { worker: Address; payment: PaymentId; note: string } }
  | { grant_auditor: { auditor: Address; runs: number[] } }
  | { grant_taxes: { authority: Address; year: number; workers: Address[] } }
  | {
      officers: Pick<Summary, 'employer' | 'approver' | 'reader'> & {
        consents: Record<Address, Hex>
      }
    }
export type Order =
  | { job: Job }
  | { rates: string[] }
  | { year: number }
  | { close_debt: Address }
  | { payees: Address[] }

/** It has more fields, which only the client reads. */
export type Proposal = { expires_at: number; countersignature: Hex }
export type Description = { words: string; rows: [Address, [column: string, cell: string][]][] }
export type Request = { order: Order; proposal: Proposal; description: Description }

export type Purpose =
  | { hire: { takes_back: boolean } }
  | { terms: null }
  | { dismiss: null }
  | { pay: { period: string; off_cycle: string } }
/** `version` is that of the terms from before the review. */
export type Plan = {
  job?: Job
  review?: Review
  work?: Work | null
  version?: number
  problems: Problem[]
}

/** With no steps, all of it had been done before. With a proposal, nothing was sent yet. */
type Applied = { steps: number; proposal?: Proposal }

/** Each request's argument and answer. */
export type OfEmployer = {
  name: [null, string]
  staff: [null, StaffMember[]]
  present_staff: [null, [StaffMember, [salary: string, limit: string | null]][]]
  terms: [Address[], [salary: string, limit: string | null][]]
  debt: [Address, string | null]
  treasury: [null, { treasury: string; set_aside: string; withdrawing: string | null }]
  totals: [number, Totals]
  register: [PayPeriod, RegisterLine[]]
  years: [number, YearLine[]]
  outsiders: [null, Address[]]
  release: [Due, null]
  show_withdrawal: [null, null]
  call_off: [Waiting, null]
  cancel: [Proposal, null]
  deposit_reference: [
    [dollars: string, reference: string],
    [reference: string, colleagues: Address[]],
  ]
  /** Says whether there were any. */
  take_deposits: [null, boolean]
  /** Says whether the outsider held anything. */
  revoke: [Address, boolean]
  apply: [[Order, reviewed: number | null], Applied]
  describe: [[text: string, key: Address | null], Request]
  countersign: [[Proposal, key: Address], Proposal]
  finish: [Proposal, Applied]
  consent: [[employer: Address, approver: Address | null, reader: Address], Hex]
}
export type OfAnyone = {
  summary: [null, Summary]
  runs: [null, Run[]]
  due: [null, Due]
  arrived: [token: Address, arrived: [dollars: string, secretCredits: number]]
  employers_purse: [null, Address]
  unpaid: [PayPeriod, { missed: Address[]; hired_since: Address[] }]
  keys: [Address, Pick<WorkerRecord, 'account' | 'owner' | 'reader'> | null]
  mistyped: [Address, Address | null]
  granted: [null, [run: number, block: number][]]
  audit: [number, Totals]
  taxes: [[worker: Address, year: number], Taxes]
}
export type OfWorker = {
  record: [null, WorkerRecord | null]
  postings: [number, Posting[]]
  payslip: [{ place: number; net: Handle; is_reversal: boolean }, Payslip]
  headroom: [null, { dollars: string; version: number }]
  owed: [null, string | null]
  /** Says whether this request drew it. */
  advance: [[dollars: string, reference: string], boolean]
  /** Gives what this request moved into the token. */
  collect: [Address, string]
  name_spare: [{ spare: Address | null; tokens_follow: boolean | null }, null]
  declare_reader: [null, null]
  /** Gives the former keys that may still hold tokens. */
  recover: [{ lost: Address; reader: Address; are_lost: boolean }, Address[]]
}
