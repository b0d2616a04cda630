/** The JSON of `apps/payroll-wasm`. Amounts are dollars, as text. Addresses are in small letters. */

import type { Lines, YearLine } from '../generated.ts'

export type * from '../generated.ts'

export const LINE_LABELS: Record<keyof Lines, string> = {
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
/** Of somebody who was paid before a move, some lines may be unknown. */
export type WorkerLines = Pick<YearLine, 'worker' | 'name'> & {
  number?: string
  lines: Partial<Lines> & TaxLines
}
export type TaxLines = Pick<Lines, 'gross' | 'federal' | 'state' | 'social'>

/** The lines that go to a payee, in the contract's order. */
export const WITHHELD = [
  'federal',
  'state',
  'social',
  'retirement',
  'garnishment',
  'deductions',
] as const

/** One of Rust's enums, as what each variant holds by its name. */
export type Variants<Enum> = { [It in Enum as keyof It]: It[keyof It] }
