/**
 * The lines of a payslip, or of a run's totals. Nothing is rounded: a worker sees one payslip and
 * the employer only totals, so no rule of rounding could make both add up.
 */

import type { Handle } from '@veilpay/sdk'
import { AMOUNT_LABELS, type Amounts, WITHHOLDINGS } from './contract.ts'

/** `micros` is undefined while the line is still encrypted. */
export type Line = { name: string; label: string; isDeduction: boolean; micros?: bigint }

/** Each line but the advances is one handle's value, so none changes when another is opened. */
export function linesOf(amounts: Amounts, open: (handle: Handle) => bigint | undefined): Line[] {
  const line = (name: keyof Amounts, isDeduction: boolean): Line => ({
    name,
    isDeduction,
    label: AMOUNT_LABELS[name],
    micros: open(amounts[name]),
  })
  const [gross, net] = [line('gross', false), line('net', false)]
  const withheld = WITHHOLDINGS.map((name) => line(name, true))
  // No handle holds this: it is whatever the withholdings leave unexplained.
  const micros = [...withheld, net].reduce<bigint | undefined>(
    (rest, { micros }) => (rest === undefined || micros === undefined ? undefined : rest - micros),
    gross.micros,
  )
  const repaid = { name: 'repaid', label: 'Advances repaid', isDeduction: true, micros }
  return [gross, ...withheld, repaid, net]
}

/** Advances take a line only where there were any. */
export const isShown = ({ name, micros }: Line) => name !== 'repaid' || Boolean(micros)
