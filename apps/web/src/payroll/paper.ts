/** What a printed payslip has beyond its event: the period, the tax year and the bonus. */

import { getNewestBlock, type Handle, readNewest, type WaitOptions } from '@veilpay/sdk'
import { MICROS_PER_CENT } from '../format.ts'
import type { Session } from '../session.ts'
import { AMOUNT_LABELS, type AmountName, payrollOf, WITHHOLDINGS } from './contract.ts'
import { grantOf, type Payslip, withEarlier } from './payslips.ts'
import { periodNameOf } from './periods.ts'
import type { WorkerRecord } from './worker.ts'

/** A worker may have been away for years. */
const YEARS_SEARCHED = 50

type Pair = [thisPay: bigint, yearToDate: bigint]

export type Paper = {
  period: string | null
  year: number
  lines: { label: string; isSum?: boolean; micros: Pair }[]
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
  const pair = (name: AmountName): Pair => [
    open(payslip.amounts[name]),
    open(payslip.yearToDate[name]),
  ]
  const less = (a: Pair, b: Pair): Pair => [a[0] - b[0], a[1] - b[1]]
  const bonuses = open(payslip.bonusToDate) * MICROS_PER_CENT
  const bonus: Pair = [bonuses - open(before[0]?.bonusToDate) * MICROS_PER_CENT, bonuses]
  return {
    period,
    year: years[index] ?? worker.year,
    lines: [
      { label: 'Salary', micros: less(pair('gross'), bonus) },
      { label: 'Bonus', micros: bonus },
      { label: AMOUNT_LABELS.gross, isSum: true, micros: pair('gross') },
      ...WITHHOLDINGS.map((name) => ({
        label: AMOUNT_LABELS[name],
        micros: less([0n, 0n], pair(name)),
      })),
      { label: AMOUNT_LABELS.net, isSum: true, micros: names.map(pair).reduce(less) },
    ],
  }
}
