/** Which run a pay file belongs to. */

import type { Session } from '../session.ts'
import { hiring, paying, remaining } from './batches.ts'
import { payrollOf } from './contract.ts'
import { PAY_LAYOUT, type Problem, parseCsv, type Row } from './csv.ts'

export type Choice = { run: number; isNew: boolean; unpaid: number }

/** The first choice is the one to suggest. */
export type PayPlan = { rows: Row[]; problems: Problem[]; choices: Choice[] }

/**
 * The run that this browser began and did not see become final. The ledger alone cannot tell a
 * run that was cut off after its last batch from one that is over, and the next would pay again.
 */
export function unfinishedRun({ network, firm }: Session) {
  const key = `veilpay/${network.chainId}/${firm.toLowerCase()}/unfinished-run`
  return {
    get: () => Number(localStorage.getItem(key)) || undefined,
    set: (run: number) => localStorage.setItem(key, String(run)),
    clear: () => localStorage.removeItem(key),
  }
}

export async function planPay(session: Session, csv: string): Promise<PayPlan> {
  const { rows, problems } = parseCsv(csv, PAY_LAYOUT)
  for (const { line } of await remaining(hiring(session), rows, 'latest'))
    problems.push({ line, message: 'This address does not work here. Hire it first.' })
  if (problems.length > 0) return { rows, problems, choices: [] }

  const latest = await payrollOf(session).read.latestRun()
  const begun = unfinishedRun(session).get()
  const run = begun ?? latest
  const unpaid = (await remaining(paying(session, run), rows, 'latest')).length
  const resume = { run, isNew: false, unpaid }
  const next = { run: Math.max(run, latest) + 1, isNew: true, unpaid: rows.length }
  const canResume = begun !== undefined || (latest > 0 && unpaid > 0)
  return { rows, problems, choices: canResume ? [resume, next] : [next] }
}
