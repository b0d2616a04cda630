/** What a printed payslip has beyond its event: the period, the tax year and the bonus. */

import { getNewestBlock, type Handle, readNewest, type WaitOptions } from '@veilpay/sdk'
import { MICROS_PER_CENT } from '../format.ts'
import { AMOUNT_LABELS, type Amounts, payrollOf, WITHHOLDINGS } from '../payroll/contract.ts'
import { grantOf, type Payslip, withEarlier } from '../payroll/payslips.ts'
import type { Line } from '../payroll/statement.ts'
import type { Session } from '../session.ts'
import { periodNameOf } from './periods.ts'
import type { WorkerRecord } from './worker.ts'

/** A worker may have been away for years. */
const YEARS_SEARCHED = 50

export type Paper = {
  period: string | null
  year: number
  /** This pay, and the year to date. */
  columns: Line[][]
}

/** The years before `latest`, each by the gross to date of its last payslip, which the contract keeps. */
async function yearEnds(session: Session, latest: number): Promise<Map<Handle, number>> {
  const { read } = payrollOf(session)
  const years = Array.from({ length: Math.min(YEARS_SEARCHED, latest) }, (_, i) => latest - 1 - i)
  const ends = await readNewest(session.ledger, 'latest', (at) =>
    Promise.all(
      years.map(
        async (year) => [(await read.taxesOf([session.address, year], at))[0], year] as const,
      ),
    ),
  )
  return new Map(ends)
}

export async function readPaper(
  session: Session,
  worker: WorkerRecord,
  payslip: Payslip,
  options: WaitOptions,
): Promise<Paper> {
  const index = worker.payslips.indexOf(payslip)
  const head = await getNewestBlock(session.ledger, 'latest')
  const [payslips, ends, period] = await Promise.all([
    withEarlier(session, head, worker.payslips, index + 2),
    yearEnds(session, worker.year),
    periodNameOf(session, payslip.run),
  ])
  let year = worker.year
  const years = payslips.map(({ yearToDate }, i) => {
    if (i > 0) year = ends.get(yearToDate.gross) ?? year
    return year
  })
  if (payslip.previousPaidAt && !payslips[index + 1])
    throw new Error(
      'The ledger did not show your payslip before this one, which the bonus is worked out from.',
    )
  // No handle holds one bonus. It is what the year's bonuses have grown by.
  const before = years[index + 1] === years[index] ? payslips.slice(index + 1, index + 2) : []

  const names = ['gross', ...WITHHOLDINGS] as const
  const handles = [
    ...names.flatMap((name) => [payslip.amounts[name], payslip.yearToDate[name]]),
    ...[payslip, ...before].map(({ bonusToDate }) => bonusToDate),
  ]
  const grants = [payslip, ...before].map(grantOf)
  const values = await session.wallet.decrypt({ handles, grants, ...options })
  const open = (handle?: Handle) => (handle && values[handles.indexOf(handle)]) ?? 0n
  const column = (amounts: Amounts, bonusCents: bigint): Line[] => {
    const [gross, bonus] = [open(amounts.gross), bonusCents * MICROS_PER_CENT]
    const line = (name: string, label: string, micros: bigint, isDeduction = false) => ({
      name,
      label,
      micros,
      isDeduction,
    })
    const withheld = WITHHOLDINGS.map((it) => line(it, AMOUNT_LABELS[it], open(amounts[it]), true))
    const net = withheld.reduce((rest, { micros }) => rest - micros, gross)
    return [
      line('salary', 'Salary', gross - bonus),
      line('bonus', 'Bonus', bonus),
      line('gross', AMOUNT_LABELS.gross, gross),
      ...withheld,
      line('net', AMOUNT_LABELS.net, net),
    ]
  }
  const bonuses = open(payslip.bonusToDate)
  return {
    period,
    year: years[index] ?? worker.year,
    columns: [
      column(payslip.amounts, bonuses - open(before[0]?.bonusToDate)),
      column(payslip.yearToDate, bonuses),
    ],
  }
}
