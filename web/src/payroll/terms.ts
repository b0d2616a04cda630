/** Holding a file of workers against the terms that the firm already has for them. */

import {
  type BlockId,
  getNewestBlock,
  readNewest,
  untilFound,
  type WaitOptions,
} from '@veilpay/sdk'
import { type Address, getAbiItem, type Hash, isAddressEqual } from 'viem'
import { formatCents, formatMicros } from '../format.ts'
import type { Session } from '../session.ts'
import { payrollAbi } from './abi.ts'
import { isSet, nextPoll, payrollOf } from './contract.ts'
import type { Problem, Row } from './csv.ts'
import { type Located, logsIn, receiptOf } from './logs.ts'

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
  /** The last block that hired one of the employed, or set the salary of one. */
  employedAt: bigint
  netRate: number
  problems: Problem[]
}

const lastSalarySet = (records: { salarySetAt: bigint }[]) =>
  records.reduce((last, { salarySetAt }) => (salarySetAt > last ? salarySetAt : last), 0n)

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
    rehireUpTo: lastSalarySet(records.filter(({ employed }) => !employed)),
    employedAt: lastSalarySet(records.filter(({ employed }) => employed)),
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
  getAbiItem({ abi: payrollAbi, name: 'Paid' }),
] as const
/** A salary that was last paid before these runs is merely looked up once more. */
const RUNS_CONSULTED = 100n
/** A handle stands for its input, so no reorganization changes its verdict. */
const verdicts = new Map<Hash, boolean>()

/**
 * Whoever set a salary may not have stayed to see it rejected, and may have set it between a run's
 * check and its batch. A worker's record names the block that set its salary, and each payment the
 * block that set the one it paid.
 */
export async function salaryCheck(session: Session, tip: BlockId) {
  const { firm, ledger, wallet } = session
  const [, runs] = await untilFound(() =>
    payrollOf(session).read.recentRuns([RUNS_CONSULTED], { blockHash: tip.hash }),
  )
  const logsOf = (blocks: bigint[]) =>
    logsIn(session, tip, blocks, (at) =>
      ledger.getLogs({ address: firm, events: SALARY_EVENTS, strict: true, ...at }),
    )

  /** Of each worker's last salary in a block, or the last `before` the index of a log. */
  async function rejected<
    Salary extends { worker: Address; salarySetAt: bigint; paidAt: bigint; before?: number },
  >(salaries: Salary[]) {
    // A run is checked once the one before it has ended, so that pay's check has seen the others.
    const doubted = salaries.filter(
      ({ salarySetAt, paidAt }) =>
        !runs.some(({ paidAt: end }) => salarySetAt <= end && end < paidAt),
    )
    const logs = await logsOf(doubted.map(({ salarySetAt }) => salarySetAt))
    const sets = new Map<string, (Located & { salary: Hash; logIndex: number })[]>()
    for (const { eventName, args, blockNumber, ...log } of logs) {
      if (eventName === 'Paid') continue
      const key = `${args.worker.toLowerCase()} ${blockNumber}`
      sets.set(key, [...(sets.get(key) ?? []), { ...log, salary: args.salary }])
    }
    const found: Salary[] = []
    for (const salary of doubted) {
      const { worker, salarySetAt, before = Infinity } = salary
      const candidates = sets.get(`${worker.toLowerCase()} ${salarySetAt}`)
      const set = candidates?.findLast(({ logIndex }) => logIndex < before)
      if (!set) throw new Error(`The ledger did not show the salary of ${worker}. Try again.`)
      if (!verdicts.has(set.salary)) {
        const receipt = await receiptOf(session, set)
        for (const it of await wallet.judgeInputs(receipt)) verdicts.set(it.handle, it.rejected)
      }
      if (verdicts.get(set.salary)) found.push(salary)
    }
    return found
  }

  /** The payments of a block whose salaries were rejected, whatever these are by now. */
  async function paidAsZero(block: bigint) {
    const payments = (await logsOf([block])).flatMap(({ eventName, args, logIndex }) => {
      if (eventName !== 'Paid') return []
      const before = args.salarySetAt === block ? logIndex : Infinity
      return { ...args, paidAt: args.previousPaidAt, before }
    })
    return rejected(payments)
  }

  return { rejected, paidAsZero }
}

/** Waits until these workers' salaries are final. A final block's state is kept too briefly to read. */
async function settledSalaries(session: Session, rows: Row[]) {
  for (; ; await nextPoll()) {
    const { number: final } = await getNewestBlock(session.ledger, 'finalized')
    const records = await recordsOf(session, rows)
    if (lastSalarySet(records) <= final) return records
  }
}

/**
 * Those that these workers have for good. A pay of $0 would use up the worker's place in a run.
 * Later runs trust this check, so it must not rest on a correction that may yet be dropped.
 */
export async function rejectedSalaries(session: Session, rows: Row[]): Promise<Problem[]> {
  const records = await settledSalaries(session, rows)
  const check = await salaryCheck(session, await getNewestBlock(session.ledger, 'latest'))
  const salaries = records.map((record) => ({ ...record, worker: record.row.worker }))
  const problems: Problem[] = []
  for (const { row, worker, paidAt, salarySetAt } of await check.rejected(salaries)) {
    const payments = paidAt < salarySetAt ? [] : await check.paidAsZero(paidAt)
    const paid = payments
      .filter((payment) => isAddressEqual(payment.worker, worker))
      .map(({ run }) => ` Run ${run} paid the bonus alone, so make up for it.`)
    const message = `The network rejected this salary, and counts it as $0.00.${paid.join('')} Set it again with \`veilpay payroll salary\`.`
    problems.push({ line: row.line, message })
  }
  return problems
}
