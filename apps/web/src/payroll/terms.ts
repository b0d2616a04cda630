/** Holding a file of workers against the terms that the firm already has for them. */

import {
  type BlockId,
  getNewestBlock,
  readNewest,
  untilFound,
  type WaitOptions,
} from '@veilpay/sdk'
import {
  type Address,
  BlockNotFoundError,
  getAbiItem,
  type Hash,
  isAddressEqual,
  TransactionReceiptNotFoundError,
} from 'viem'
import { formatCents, formatMicros } from '../format.ts'
import type { Session } from '../session.ts'
import { payrollAbi } from './abi.ts'
import { isSet, nextPoll, payrollOf } from './contract.ts'
import { isLost, logsIn } from './logs.ts'
import type { Problem, Row } from './rules.ts'

const RECORDS_AT_ONCE = 100

/** Not all at one block, whose state a ledger keeps for some seconds only. */
export async function recordsOf<T extends { worker: Address }>(session: Session, rows: T[]) {
  const { read } = payrollOf(session)
  const records = []
  for (let first = 0; first < rows.length; first += RECORDS_AT_ONCE) {
    const some = rows.slice(first, first + RECORDS_AT_ONCE)
    const readAt = (at: { blockHash: Hash }) =>
      untilFound(() =>
        Promise.all(some.map(async (row) => ({ row, ...(await read.workerOf([row.worker], at)) }))),
      )
    records.push(...(await readNewest(session.ledger, 'latest', readAt)))
  }
  return records
}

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
  // Every record is at least this new, so no dismissal up to here goes unseen.
  const { number: seen } = await getNewestBlock(session.ledger, 'latest')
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
    rehireUpTo: lastSalarySet(records.filter((it) => !it.employed && it.salarySetAt <= seen)),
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

const SET_EVENTS = [
  getAbiItem({ abi: payrollAbi, name: 'Hired' }),
  getAbiItem({ abi: payrollAbi, name: 'SalaryChanged' }),
] as const
const SALARY_EVENTS = [...SET_EVENTS, getAbiItem({ abi: payrollAbi, name: 'Paid' })] as const
/** A handle stands for its input, so no reorganization changes its verdict. */
const verdicts = new Map<Hash, boolean>()

type Salary = { worker: Address; salary: Hash; salarySetAt: bigint; paidAt: bigint }

const wasPaid = ({ salarySetAt, paidAt }: Omit<Salary, 'salary'>) => paidAt > salarySetAt

/**
 * Adds the verdicts on salaries that were set in one block. Whatever names a handle is right on any
 * fork, so the block's hash is not needed. On other chains, finding that takes hundreds of headers.
 */
async function judge({ firm, ledger, wallet }: Session, block: bigint, salaries: Salary[]) {
  const handles = salaries.map(({ salary }) => salary)
  const query = { address: firm, events: SET_EVENTS, strict: true } as const
  const missing = () => new BlockNotFoundError({ blockNumber: block })
  const sets = await unlessLost(async () => {
    const logs = await ledger.getLogs({ ...query, fromBlock: block, toBlock: block })
    if (!handles.every((it) => logs.some(({ args }) => args.salary === it))) throw missing()
    return logs.filter(({ args }) => handles.includes(args.salary))
  })
  for (const hash of new Set(sets.map(({ transactionHash }) => transactionHash))) {
    const logs = await unlessLost(async () => {
      const receipt = await ledger.getTransactionReceipt({ hash }).catch((error) => {
        throw error instanceof TransactionReceiptNotFoundError ? missing() : error
      })
      // Each input has a log of its own, so this leaves out the limits and the other workers' salaries.
      const own = receipt.logs.filter(({ data }) =>
        handles.some((it) => data.includes(it.slice(2))),
      )
      if (own.length === 0) throw missing()
      return own
    })
    for (const it of await wallet.judgeInputs({ logs })) verdicts.set(it.handle, it.rejected)
  }
  const unseen = salaries.find((it) => !wasPaid(it) && !verdicts.has(it.salary))
  if (unseen) throw notShown(unseen.worker)
}

const unlessLost = <T>(read: () => Promise<T[]>) =>
  untilFound(read).catch((error): T[] => {
    if (!isLost(error)) throw error
    return []
  })

/**
 * Whoever set a salary may not have stayed to see it rejected, and whoever paid it may not have
 * looked. But a ledger may have lost an old block, and that must not stop every payday from then
 * on. So a salary that was paid before is opened if its input cannot be read, and counts as
 * rejected if it is zero.
 */
async function thoseRejected<T extends Salary>(session: Session, salaries: T[]) {
  const unknown = salaries.filter(({ salary }) => !verdicts.has(salary))
  const judgeBlock = (block: bigint) => {
    const ofBlock = unknown.filter(({ salarySetAt }) => salarySetAt === block)
    return judge(session, block, ofBlock)
  }
  await Promise.all([...new Set(unknown.map(({ salarySetAt }) => salarySetAt))].map(judgeBlock))
  const handles = unknown.map(({ salary }) => salary).filter((it) => !verdicts.has(it))
  const values = handles.length > 0 ? await session.wallet.decrypt({ handles }) : []
  for (const [i, handle] of handles.entries()) verdicts.set(handle, values[i] === 0n)
  return salaries.filter(({ salary }) => verdicts.get(salary))
}

const notShown = (worker: Address) =>
  new Error(`The ledger did not show the salary of ${worker}. Try again.`)

/**
 * The payments of a final block whose salaries were rejected, whatever these are by now. A salary
 * may be set between a run's check and its batch, and each payment names the block that set its own.
 * If the ledger has lost that block's logs, a salary that has been replaced is `unchecked`.
 */
export async function paidAsZero(
  session: Session,
  tip: BlockId,
  block: bigint,
  isWanted: (payment: { run: number; worker: Address }) => boolean,
) {
  const { firm, ledger } = session
  const logsOf = (height: bigint) =>
    logsIn(session, tip, [height], (at) =>
      ledger.getLogs({ address: firm, events: SALARY_EVENTS, strict: true, ...at }),
    )
  const blocks = new Map([[block, logsOf(block)]])
  const payments = ((await blocks.get(block)) ?? []).flatMap(({ eventName, args, logIndex }) =>
    eventName === 'Paid' && isWanted(args)
      ? { ...args, paidAt: args.previousPaidAt, logIndex }
      : [],
  )

  async function salaryInLogs({ worker, salarySetAt, logIndex }: (typeof payments)[number]) {
    const logs = blocks.get(salarySetAt) ?? logsOf(salarySetAt)
    blocks.set(salarySetAt, logs)
    const before = salarySetAt === block ? logIndex : Infinity
    const sets = (await logs).flatMap((log) => (log.eventName === 'Paid' ? [] : log))
    const set = sets.findLast(
      (it) => it.logIndex < before && isAddressEqual(it.args.worker, worker),
    )
    return set?.args.salary
  }

  const salaries = (await recordsOf(session, payments)).map(async ({ row: payment, ...record }) => {
    if (record.salarySetAt === payment.salarySetAt && payment.salarySetAt !== block)
      return { ...payment, salary: record.salary }
    const salary = await salaryInLogs(payment).catch((error): undefined => {
      if (!isLost(error)) throw error
    })
    return { ...payment, salary }
  })
  const all = await Promise.all(salaries)
  const known = all.flatMap(({ salary, ...payment }) => (salary ? { ...payment, salary } : []))
  return {
    rejected: await thoseRejected(session, known),
    unchecked: all.filter((it) => !it.salary),
  }
}

/** The runs that have paid a rejected salary, newest first, as far back as the ledger shows them. */
async function runsThatPaid(session: Session, tip: BlockId, salary: Salary): Promise<number[]> {
  const { worker, salarySetAt, paidAt } = salary
  if (paidAt < salarySetAt) return []
  const isOwn = (payment: { worker: Address }) => isAddressEqual(payment.worker, worker)
  const own = await paidAsZero(session, tip, paidAt, isOwn).then(
    ({ rejected }) => rejected,
    () => [],
  )
  const before = own.find((payment) => payment.paidAt < paidAt)?.paidAt ?? 0n
  const earlier = await runsThatPaid(session, tip, { ...salary, paidAt: before })
  return [...own.map(({ run }) => run).reverse(), ...earlier]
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
 * So this must not rest on a correction that may yet be dropped.
 */
export async function rejectedSalaries(session: Session, rows: Row[]): Promise<Problem[]> {
  const records = await settledSalaries(session, rows)
  const salaries = records.map((record) => ({ ...record, worker: record.row.worker }))
  const problems: Problem[] = []
  for (const salary of await thoseRejected(session, salaries)) {
    const runs = await runsThatPaid(session, await getNewestBlock(session.ledger, 'latest'), salary)
    const paid = runs.map((run) => ` Run ${run} paid the bonus alone, so make up for it.`)
    const message = `The network rejected this salary, and counts it as $0.00.${paid.join('')} Set it again with \`veilpay payroll salary\`.`
    problems.push({ line: salary.row.line, message })
  }
  return problems
}
