/**
 * Hiring and paying many workers. The ledger is the only record of who is done, so work that was
 * interrupted, in any browser or on the command line, goes on by simply being started again.
 */

import { getNewestBlock, type NewestTag, readNewest } from '@veilpay/sdk'
import type { Address, Hash } from 'viem'
import type { Session } from '../session.ts'
import { payrollAbi } from './abi.ts'
import { checkAmounts, encryptCents, included, nextPoll, payrollOf } from './contract.ts'
import type { Row } from './csv.ts'
import type { PayFile } from './fingerprint.ts'
import { BLOCKS_PER_QUERY } from './logs.ts'
import { refuseAny, rejectionsOf } from './rejections.ts'

/** Hiring or paying a worker takes up to 600,000 gas, and many chains cap a transaction at 16.7 million. */
const BATCH_SIZE = 15
const ACCOUNTS_PER_CALL = 500

export type Job = {
  areDone: (workers: Address[], at: { blockHash: Hash }) => Promise<readonly boolean[]>
  /** Encrypts a batch, and returns the way to send it. */
  prepare: (rows: Row[]) => Promise<() => Promise<Hash>>
}

export type Tally = {
  doing: 'encrypting' | 'sending' | 'finalizing'
  total: number
  onLedger: number
  final: number
}

export function employment(session: Session): Pick<Job, 'areDone'> {
  return { areDone: (workers, at) => payrollOf(session).read.areEmployed([workers], at) }
}

/** The contract refuses a batch once the rates leave less than the limits were checked at. */
export function hiring(session: Session, checkedNetRate: number): Job {
  const { write } = payrollOf(session)
  const encrypt = async (cents?: bigint) =>
    cents === undefined ? '0x' : (await encryptCents(session, cents)).input
  const terms = async ({ worker, cents }: Row) => ({
    worker,
    salary: await encrypt(cents.salary),
    limit: await encrypt(cents.limit),
  })
  return {
    ...employment(session),
    prepare: async (rows) => {
      const hires = await Promise.all(rows.map(terms))
      const inputs = hires.flatMap(({ salary, limit }) => [salary, limit])
      await checkAmounts(
        session,
        inputs.filter((input) => input !== '0x'),
      )
      return () => write.hire([checkedNetRate, hires])
    },
  }
}

/** The contract skips whoever was paid in this run, so even two tabs at once pay nobody twice. */
function paying(session: Session, run: number, file: PayFile): Job {
  const { read, write } = payrollOf(session)
  // No bonus is an encrypted zero, so that the ledger does not show who got one.
  const bonus = async ({ cents }: Row) => (await encryptCents(session, cents.bonus ?? 0n)).input
  return {
    areDone: (workers, at) => read.arePaid([run, workers], at),
    prepare: async (rows) => {
      const bonuses = await Promise.all(rows.map(bonus))
      await checkAmounts(session, bonuses)
      return () => write.payFromFile([run, file, rows.map(({ worker }) => worker), bonuses])
    },
  }
}

/** The rows that the ledger does not show as done. */
export async function remaining(
  { ledger }: Session,
  job: Pick<Job, 'areDone'>,
  rows: Row[],
  blockTag: NewestTag,
): Promise<Row[]> {
  const groups: Address[][] = []
  for (let start = 0; start < rows.length; start += ACCOUNTS_PER_CALL)
    groups.push(rows.slice(start, start + ACCOUNTS_PER_CALL).map(({ worker }) => worker))
  const done = await readNewest(ledger, blockTag, async (at) =>
    (await Promise.all(groups.map((workers) => job.areDone(workers, at)))).flat(),
  )
  return rows.filter((_, i) => !done[i])
}

/**
 * Returns when every row is final, with the transactions whose amounts were seen to be accepted.
 * A batch that a reorganization drops is sent again.
 */
export async function complete(
  session: Session,
  job: Job,
  rows: Row[],
  report: (tally: Tally) => void,
  signal: AbortSignal,
) {
  const total = rows.length
  const accepted = new Set<Hash>()
  for (let unsettled = rows; unsettled.length > 0; ) {
    signal.throwIfAborted()
    const unsent = await remaining(session, job, unsettled, 'latest')
    const counts = { total, onLedger: total - unsent.length, final: total - unsettled.length }
    if (unsent.length > 0) {
      report({ doing: 'encrypting', ...counts })
      const send = await job.prepare(unsent.slice(0, BATCH_SIZE))
      signal.throwIfAborted()
      report({ doing: 'sending', ...counts })
      const receipt = await included(session, send())
      // Whatever spoiled this batch would spoil the next.
      refuseAny(await rejectionsOf(session, receipt), 'Nothing more was sent.')
      accepted.add(receipt.transactionHash)
    } else {
      report({ doing: 'finalizing', ...counts })
      await nextPoll()
    }
    unsettled = await remaining(session, job, unsettled, 'finalized')
  }
  return accepted
}

/** Returns only if every row was paid for good, in this run, with the bonus that it gives. */
export async function completeRun(
  session: Session,
  { run, file }: { run: number; file: PayFile },
  rows: Row[],
  report: (tally: Tally) => void,
  signal: AbortSignal,
) {
  const accepted = await complete(session, paying(session, run, file), rows, report, signal)
  const { ledger } = session
  const record = await readNewest(ledger, 'finalized', (at) =>
    payrollOf(session).read.runOf([run], at),
  )
  if (record.fingerprint !== file.fingerprint)
    throw new Error(`Run ${run} was paid from another file, and not from this one.`)

  // Whoever sent the other batches may not have stayed to see what became of their bonuses.
  const batches = await batchesOf(session, run, record, signal)
  const rejections: string[] = []
  for (const { transactionHash: hash } of batches) {
    if (accepted.has(hash)) continue
    rejections.push(...(await rejectionsOf(session, await ledger.getTransactionReceipt({ hash }))))
  }
  refuseAny(rejections, `All else in run ${run} is paid and final.`)
}

/** The batches of a run that is final. The search ends at its last, however long ago that was. */
async function batchesOf(
  { ledger, firm }: Session,
  run: number,
  { startedAt, workersPaid }: { startedAt: number; workersPaid: number },
  signal: AbortSignal,
) {
  const query = { address: firm, abi: payrollAbi, eventName: 'BatchPaid', args: { run } } as const
  for (;;) {
    const { number: last } = await getNewestBlock(ledger, 'finalized')
    const batches = []
    for (let fromBlock = BigInt(startedAt); fromBlock <= last; fromBlock += BLOCKS_PER_QUERY) {
      const end = fromBlock + BLOCKS_PER_QUERY - 1n
      const range = { fromBlock, toBlock: end < last ? end : ('finalized' as const) }
      batches.push(...(await ledger.getContractEvents({ ...query, ...range })))
      if ((batches.at(-1)?.args.workersPaid ?? 0) >= workersPaid) return batches
    }
    // A stale backend has left the last ones out.
    signal.throwIfAborted()
    await nextPoll()
  }
}
