/** Holding a file of workers against the terms that the firm already has for them. */

import type { WaitOptions } from '@veilpay/sdk'
import { formatCents } from '../format.ts'
import type { Session } from '../session.ts'
import { isSet, payrollOf } from './contract.ts'
import type { Problem, Row } from './csv.ts'

const recordsOf = (session: Session, rows: Row[]) =>
  Promise.all(
    rows.map(async (row) => ({ row, ...(await payrollOf(session).read.workerOf([row.worker])) })),
  )

export type Roster = { newcomers: Row[]; employed: Row[]; dismissed: Row[] }

/** The dismissed are among the newcomers too: an old file would take them back. */
export async function sortWorkers(session: Session, rows: Row[]): Promise<Roster> {
  const records = await recordsOf(session, rows)
  const where = (test: (record: (typeof records)[number]) => boolean) =>
    records.filter(test).map(({ row }) => row)
  return {
    newcomers: where(({ employed }) => !employed),
    employed: where(({ employed }) => employed),
    dismissed: where(({ employed, salary }) => !employed && isSet(salary)),
  }
}

/** Opens the salaries and limits of those who work here, and lists where the file differs. */
export async function differences(session: Session, rows: Row[], options: WaitOptions) {
  const records = await recordsOf(session, rows)
  const handles = records.flatMap(({ salary, limit }) => [salary, limit]).filter(isSet)
  const values = await session.wallet.decrypt({ handles, ...options })
  const opened = new Map(handles.map((handle, i) => [handle, values[i]]))
  return records.flatMap(({ row: { line, worker, cents }, ...record }) =>
    (['salary', 'limit'] as const).flatMap((name): Problem[] => {
      const [present, given] = [opened.get(record[name]) ?? 0n, cents[name] ?? 0n]
      const message = `${worker} has a ${name} of ${formatCents(present)}, and the file says ${formatCents(given)}.`
      return present === given ? [] : [{ line, message }]
    }),
  )
}
