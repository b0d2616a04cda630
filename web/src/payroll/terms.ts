/** Holding a file of workers against the terms that the firm already has for them. */

import { getNewestBlock, readNewest, untilFound, type WaitOptions } from '@veilpay/sdk'
import { getAbiItem, type Hash } from 'viem'
import { formatCents, formatMicros } from '../format.ts'
import type { Session } from '../session.ts'
import { payrollAbi } from './abi.ts'
import { isSet, payrollOf } from './contract.ts'
import type { Problem, Row } from './csv.ts'
import { logsIn } from './logs.ts'

function recordsAt(session: Session, rows: Row[], at: { blockHash: Hash }) {
  const { read } = payrollOf(session)
  return untilFound(() =>
    Promise.all(rows.map(async (row) => ({ row, ...(await read.workerOf([row.worker], at)) }))),
  )
}

export const recordsOf = (session: Session, rows: Row[]) =>
  readNewest(session.ledger, 'latest', (at) => recordsAt(session, rows, at))

export type Roster = {
  newcomers: Row[]
  employed: Row[]
  dismissed: Row[]
  /** Tells the contract that these dismissals were seen, and no later one. */
  rehireUpTo: bigint
  netRate: number
  problems: Problem[]
}

/** The dismissed are among the newcomers too: an old file would take them back. */
export async function sortWorkers(session: Session, rows: Row[]): Promise<Roster> {
  const [records, rates] = await Promise.all([
    recordsOf(session, rows),
    readNewest(session.ledger, 'latest', (at) => payrollOf(session).read.rates(at)),
  ])
  const netRate = rates.reduce((rest, rate) => rest - rate, 10_000)
  const where = (test: (record: (typeof records)[number]) => boolean) =>
    records.filter(test).map(({ row }) => row)
  const newcomers = where(({ employed }) => !employed)
  const debtors = where(({ employed, advances }) => !employed && advances > 0)
  const message = 'This worker left a debt, and can be hired again once it is closed.'
  return {
    newcomers,
    employed: where(({ employed }) => employed),
    dismissed: where(({ employed, salary }) => !employed && isSet(salary)),
    rehireUpTo: records.reduce(
      (last, { employed, salarySetAt }) => (!employed && salarySetAt > last ? salarySetAt : last),
      0n,
    ),
    netRate,
    problems: [
      ...debtors.map(({ line }) => ({ line, message })),
      ...newcomers.flatMap((row) => limitAbovePay(row, netRate)),
    ],
  }
}

/** The contract cannot compare a debt with a pay. It relies on the next pay covering the limit. */
function limitAbovePay({ line, cents }: Row, netRate: number): Problem[] {
  const netMicros = (cents.salary ?? 0n) * BigInt(netRate)
  const message = `The limit is more than the ${formatMicros(netMicros)} that the salary leaves after withholding.`
  return (cents.limit ?? 0n) * 10_000n > netMicros ? [{ line, message }] : []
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

const SALARY_EVENTS = [
  getAbiItem({ abi: payrollAbi, name: 'Hired' }),
  getAbiItem({ abi: payrollAbi, name: 'SalaryChanged' }),
] as const

/**
 * Whoever set a salary may not have stayed to see it rejected, and a pay of $0 uses up the worker's
 * place in a run. So each salary that was set since its worker's last pay is looked up, in the block
 * that set it.
 */
export async function rejectedSalaries(session: Session, rows: Row[]): Promise<Problem[]> {
  const { firm, ledger, wallet } = session
  const head = await getNewestBlock(ledger, 'latest')
  const records = await recordsAt(session, rows, { blockHash: head.hash })
  const unpaid = records.filter(({ paidAt, salarySetAt }) => paidAt <= salarySetAt)
  const salaries = new Set(unpaid.map(({ salary }) => salary))
  const logs = await logsIn(
    session,
    head,
    unpaid.map(({ salarySetAt }) => salarySetAt),
    (at) => ledger.getLogs({ address: firm, events: SALARY_EVENTS, strict: true, ...at }),
  )
  const unchecked = new Set(
    logs.filter(({ args }) => salaries.has(args.salary)).map((log) => log.transactionHash),
  )
  const rejected = new Set<Hash>()
  for (const hash of unchecked) {
    const verdicts = await wallet.judgeInputs(await ledger.getTransactionReceipt({ hash }))
    for (const verdict of verdicts) if (verdict.rejected) rejected.add(verdict.handle)
  }
  const message =
    'The network rejected this salary, and counts it as $0.00. Set it again with `veilpay payroll salary`.'
  return records
    .filter(({ salary }) => rejected.has(salary))
    .map(({ row: { line } }) => ({ line, message }))
}
