/**
 * Hiring and paying many workers. The ledger is the only record of who is done, so work that was
 * interrupted, in any browser or on the command line, goes on by simply being started again.
 */

import { getNewestBlock, readNewest, untilFound } from '@veilpay/sdk'
import {
  type Address,
  type Hash,
  type Hex,
  parseEventLogs,
  type TransactionReceipt,
  zeroHash,
} from 'viem'
import { explain } from '../explain.ts'
import type { Session } from '../session.ts'
import { payrollAbi } from './abi.ts'
import { checkAmounts, encryptCents, finalized, included, nextPoll, payrollOf } from './contract.ts'
import type { PayFile } from './fingerprint.ts'
import { logsIn, receiptOf } from './logs.ts'
import { refuseAny, rejectionsOf, salariesPaidAsZero } from './rejections.ts'
import type { Row } from './rules.ts'
import { type AreDone, remaining } from './runs.ts'
import { type Roster, recordsOf, rejectedSalaries, sortWorkers } from './terms.ts'

/** Hiring or paying a worker takes up to 695,000 gas, and many chains cap a transaction at 16.7 million. */
const BATCH_SIZE = 15

export type Job = {
  areDone: AreDone
  /** Encrypts a batch, and returns the way to send it. */
  prepare: (rows: Row[]) => Promise<() => Promise<Hash>>
  /** Those of its final batches, whoever sent them, but for the transactions that are `accepted`. */
  rejections?: (accepted: Map<Hash, TransactionReceipt>) => Promise<string[]>
}

/** A run with the rows that are its to pay, and what its first batch tells the contract. */
export type PlannedRun = {
  run: number
  file: PayFile
  start: { checkedRun: number; period: number; periodName: Hex; despiteChange: boolean }
  rows: Row[]
  /** The runs that paid the rows of its file which it leaves out, and abandoned ones of its period. */
  otherRuns: { run: number; paidAt: number }[]
  /** Fails if the run would no longer do what the employer was shown. */
  checkReview?: (signal: AbortSignal) => Promise<void>
}

export type Tally = {
  doing: 'encrypting' | 'sending' | 'finalizing'
  total: number
  onLedger: number
  final: number
}

export type Control = {
  report: (tally: Tally) => void
  /** The page is gone, so nobody waits for the outcome. */
  signal: AbortSignal
  /** The user wants no more batches. One that was sent cannot be called back, so it is seen through. */
  stop: AbortSignal
}

/** Says how far the work got for good. Nothing of it is still on its way. */
export class StoppedError extends Error {
  constructor(
    readonly done: number,
    readonly total: number,
  ) {
    super(`Stopped after ${done} of ${total}.`)
  }
}

export function employment(session: Session): Pick<Job, 'areDone'> {
  return { areDone: (workers, at) => payrollOf(session).read.areEmployed([workers], at) }
}

/**
 * The contract refuses a batch once the rates leave less than the limits were checked at, or if it
 * would take back a worker whose dismissal was not reviewed.
 */
function hiring(session: Session, checkedNetRate: number, { dismissed, rehireUpTo }: Roster): Job {
  const { read, write } = payrollOf(session)
  const returning = new Set(dismissed.map(({ worker }) => worker))
  const encrypt = async (cents?: bigint) =>
    cents === undefined ? '0x' : (await encryptCents(session, cents)).input
  const terms = async ({ worker, cents }: Row) => ({
    worker,
    salary: await encrypt(cents.salary),
    limit: await encrypt(cents.limit),
  })
  return {
    areDone: async (workers, at) => {
      const areEmployed = await read.areEmployed([workers], at)
      // The final block may be from before a dismissal, and then shows the earlier hire.
      const isNew = async (worker: Address) =>
        !returning.has(worker) || (await read.workerOf([worker], at)).salarySetAt > rehireUpTo
      return Promise.all(workers.map((worker, i) => (areEmployed[i] ? isNew(worker) : false)))
    },
    prepare: async (rows) => {
      const hires = await Promise.all(rows.map(terms))
      const inputs = hires.flatMap(({ salary, limit }) => [salary, limit])
      await checkAmounts(
        session,
        inputs.filter((input) => input !== '0x'),
      )
      return () => write.hire([checkedNetRate, rehireUpTo, hires])
    },
  }
}

/** The contract skips whoever was paid in this run, so even two tabs at once pay nobody twice. */
function paying(session: Session, planned: PlannedRun, signal: AbortSignal): Job {
  const { run, file, start } = planned
  const { read, write } = payrollOf(session)
  // No bonus is an encrypted zero, so that the ledger does not show who got one.
  const bonus = async ({ cents }: Row) => (await encryptCents(session, cents.bonus ?? 0n)).input
  return {
    areDone: (workers, at) => read.arePaid([run, workers], at),
    prepare: async (rows) => {
      const bonuses = await Promise.all(rows.map(bonus))
      await checkAmounts(session, bonuses)
      return () => write.payFromFile([run, file, start, rows.map(({ worker }) => worker), bonuses])
    },
    rejections: (accepted) => finalRejections(session, planned, accepted, signal),
  }
}

/**
 * Returns when every row is final, with the transactions whose amounts were seen to be accepted.
 * A batch that a reorganization drops is sent again.
 */
async function complete(
  session: Session,
  job: Job,
  rows: Row[],
  { report, signal, stop }: Control,
) {
  const total = rows.length
  const accepted = new Map<Hash, TransactionReceipt>()
  for (let unsettled = rows; unsettled.length > 0; ) {
    signal.throwIfAborted()
    const unsent = await remaining(session, job, unsettled, 'latest')
    const counts = { total, onLedger: total - unsent.length, final: total - unsettled.length }
    if (unsent.length > 0 && stop.aborted) {
      report({ doing: 'finalizing', ...counts })
      // A batch that a reorganization has dropped may come back, and the count must not miss it.
      const last = [...accepted.values()].at(-1)
      if (last) await finalized(session, last)
      const left = await remaining(session, job, unsettled, 'finalized')
      if (left.length > 0) throw new StoppedError(total - left.length, total)
    } else if (unsent.length > 0) {
      report({ doing: 'encrypting', ...counts })
      const send = await job.prepare(unsent.slice(0, BATCH_SIZE))
      signal.throwIfAborted()
      if (stop.aborted) continue
      report({ doing: 'sending', ...counts })
      const receipt = await included(session, send)
      // Whatever spoiled this batch would spoil the next.
      if ((await rejectionsOf(session, receipt)).length > 0) {
        // The employer will make up for what is named, so a reorganization must not drop it afterwards.
        report({ doing: 'finalizing', ...counts })
        const own = await rejectionsOf(session, await finalized(session, receipt))
        // If this was the last batch, nobody will come back to hear of the others.
        const others = (await job.rejections?.(accepted)) ?? []
        refuseAny([...new Set([...others, ...own])], 'Nothing more was sent.')
      }
      accepted.set(receipt.transactionHash, receipt)
    } else {
      report({ doing: 'finalizing', ...counts })
      await nextPoll()
    }
    unsettled = await remaining(session, job, unsettled, 'finalized')
  }
  return accepted
}

/**
 * Waits until those who work here do so for good. Nothing is sent for them, so nothing later would
 * notice that a reorganization had dropped their hire.
 */
export async function settledRoster(session: Session, rows: Row[], signal: AbortSignal) {
  for (; ; await nextPoll()) {
    signal.throwIfAborted()
    const { number: final } = await getNewestBlock(session.ledger, 'finalized')
    const roster = await sortWorkers(session, rows)
    if (roster.employedAt > final) continue
    // That height may be of an abandoned fork, where a stale backend stopped.
    const unhired = await remaining(session, employment(session), roster.employed, 'finalized')
    if (unhired.length === 0) return roster
  }
}

/** Returns only if the newcomers that were reviewed are hired for good, on the terms of their rows. */
export async function completeHire(
  session: Session,
  reviewed: Roster & { rows: Row[] },
  control: Control,
) {
  const { signal } = control
  const { rows, newcomers } = reviewed
  // The file may have lain open while the rates or the staff changed.
  const now = await settledRoster(session, rows, signal)
  const [problem] = now.problems
  if (problem) throw new Error(`Line ${problem.line}: ${problem.message} Nothing was sent.`)
  const [before, after] = [new Set(newcomers), new Set(now.newcomers)]
  const changed = rows.find((row) => before.has(row) !== after.has(row))
  if (changed) {
    const change = `${changed.worker} was ${after.has(changed) ? 'dismissed' : 'hired'} in the meantime`
    throw new Error(`Line ${changed.line}: ${change}. Nothing was sent. Choose the file again.`)
  }

  const job = hiring(session, now.netRate, reviewed)
  const accepted = await complete(session, job, newcomers, control)
  // Whoever is employed counts as done, even if another file hired them between two batches.
  const logs = [...accepted.values()].flatMap(({ logs }) => logs)
  const hired = parseEventLogs({ abi: payrollAbi, eventName: 'Hired', logs })
  const ours = new Set(hired.map(({ args }) => args.salary))
  const others = (await recordsOf(session, newcomers)).filter(({ salary }) => !ours.has(salary))
  if (others.length > 0) {
    const whom = others.map(({ row }) => `${row.worker} (line ${row.line})`).join(', ')
    throw new Error(
      `Everyone in the file now works here, but these got their terms from elsewhere in the meantime: ${whom}. Choose the file again to compare.`,
    )
  }
}

/** Returns only if every row was paid for good, in this run, with the bonus that it gives. */
export async function completeRun(session: Session, planned: PlannedRun, control: Control) {
  const { signal } = control
  const { run, file, start, rows, otherRuns } = planned
  const job = paying(session, planned, signal)
  // The file may have lain open while a salary was set.
  const due = await remaining(session, job, rows, 'latest')
  const [problem] = await rejectedSalaries(session, due)
  if (problem) throw new Error(`Line ${problem.line}: ${problem.message} Nothing was sent.`)
  if (due.length > 0) await planned.checkReview?.(signal)

  const accepted = await complete(session, job, rows, control).catch(async (error: unknown) => {
    throw await withDismissals(session, job, due, error).catch(() => error)
  })
  const tip = await getNewestBlock(session.ledger, 'finalized')
  const [{ read }, at] = [payrollOf(session), { blockHash: tip.hash }]
  const record = await untilFound(() => read.runOf([run], at))
  if (record.fingerprint !== file.fingerprint)
    throw new Error(
      `Run ${run} was paid from another file, and not from this one. This file has paid nobody.`,
    )
  const meant =
    start.periodName === zeroHash
      ? start.period
      : await untilFound(() => read.periodNamed([start.periodName], at))
  if (meant !== (record.period || run))
    throw new Error(`Run ${run} paid this file for another period. Choose your file again.`)

  const runs = [...otherRuns, { ...record, run }]
  const rejections = await rejectionsOfRuns(session, tip, runs, accepted, signal)
  refuseAny(rejections, `All else in run ${run} is paid and final.`)
}

/** A batch that a dismissal overtakes fails in the wallet or in its block, where no reason is given. */
async function withDismissals(session: Session, job: Job, rows: Row[], error: unknown) {
  if (error instanceof StoppedError) return error
  const unpaid = await remaining(session, job, rows, 'latest')
  const gone = await remaining(session, employment(session), unpaid, 'latest')
  if (gone.length === 0) return error
  const whom = gone.map(({ line, worker }) => `${worker} (line ${line})`).join(', ')
  const advice = 'Remove them from the file. If the run has begun, abandon it, and pay its rest.'
  return new Error(`${explain(error)}\nThese were dismissed in the meantime: ${whom}. ${advice}`, {
    cause: error,
  })
}

/** Ends an unfinished run for good, and then fails if the network rejected an amount in it. */
export async function abandonRun(session: Session, run: number, signal: AbortSignal) {
  const { write } = payrollOf(session)
  await finalized(session, await included(session, () => write.abandonRun([run])))
  await judgeAbandoned(session, run, signal)
}

/** Waits until a run is abandoned for good, and then fails if the network rejected an amount in it. */
export async function judgeAbandoned(session: Session, run: number, signal: AbortSignal) {
  const { read } = payrollOf(session)
  while (
    !(await readNewest(session.ledger, 'finalized', (at) => read.runOf([run], at))).isAbandoned
  ) {
    signal.throwIfAborted()
    await nextPoll()
  }
  const rejections = await finalRejections(session, { run, otherRuns: [] }, new Map(), signal)
  refuseAny(rejections, `Run ${run} is abandoned.`)
}

async function finalRejections(
  session: Session,
  { run, otherRuns }: Pick<PlannedRun, 'run' | 'otherRuns'>,
  accepted: Map<Hash, TransactionReceipt>,
  signal: AbortSignal,
) {
  const { read } = payrollOf(session)
  const tip = await getNewestBlock(session.ledger, 'finalized')
  const { paidAt } = await untilFound(() => read.runOf([run], { blockHash: tip.hash }))
  return rejectionsOfRuns(session, tip, [...otherRuns, { run, paidAt }], accepted, signal)
}

/**
 * Whoever sent a batch may not have stayed to see what became of its amounts. Each batch names the
 * block of the one before, so nothing is searched, which a stranger could make too dear.
 */
async function rejectionsOfRuns(
  session: Session,
  tip: Parameters<typeof logsIn>[1],
  runs: PlannedRun['otherRuns'],
  accepted: Map<Hash, TransactionReceipt>,
  signal: AbortSignal,
) {
  const { ledger, firm } = session
  const query = { address: firm, abi: payrollAbi, eventName: 'BatchPaid', strict: true } as const
  const rejections: string[] = []
  for (const { run, paidAt } of runs) {
    for (let block = paidAt; block !== 0; ) {
      signal.throwIfAborted()
      const batches = await logsIn(session, tip, [BigInt(block)], (at) =>
        ledger.getContractEvents({ ...query, args: { run }, ...at }),
      )
      if (!batches[0]) throw new Error(`The ledger did not show a batch of run ${run}. Try again.`)
      for (const batch of batches) {
        // In another block, a batch may have paid somebody whom it first skipped.
        if (accepted.get(batch.transactionHash)?.blockHash === batch.blockHash) continue
        rejections.push(...(await rejectionsOf(session, await receiptOf(session, batch))))
      }
      rejections.push(...(await salariesPaidAsZero(session, tip, BigInt(block), run)))
      block = batches[0].args.previousPaidAt
    }
  }
  return rejections
}
