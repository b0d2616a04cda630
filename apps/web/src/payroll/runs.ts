/** A firm's runs, and whom each has paid. */

import { getNewestBlock, type NewestTag, readNewest, untilFound } from '@veilpay/sdk'
import type { Address, Hash } from 'viem'
import type { Session } from '../session.ts'
import { nextPoll, numberRuns, payrollOf } from './contract.ts'

const RUNS_PER_CALL = 100
const ACCOUNTS_PER_CALL = 500

type Person = { worker: Address }
export type AreDone = (workers: Address[], at: { blockHash: Hash }) => Promise<readonly boolean[]>

/** Newest first. */
export async function recentRuns(session: Session, count: number) {
  const { read } = payrollOf(session)
  const [numbers, records] = await readNewest(session.ledger, 'latest', (at) =>
    read.recentRuns([BigInt(count)], at),
  )
  return numberRuns(numbers, records)
}

export type RunRecord = Awaited<ReturnType<typeof recentRuns>>[number]

/** Newest first. Past the firm's first run the contract lists run 0, which is empty or was seen. */
async function allRuns(session: Session) {
  const { read } = payrollOf(session)
  const count = BigInt(RUNS_PER_CALL)
  return readNewest(session.ledger, 'latest', async (at) => {
    const runs = new Map<number, RunRecord>()
    let [numbers, records] = await read.recentRuns([count], at)
    for (;;) {
      const known = runs.size
      for (const run of numberRuns(numbers, records))
        if (run.workersPaid > 0) runs.set(run.run, run)
      const oldest = records.at(-1)
      if (!oldest || runs.size < known + RUNS_PER_CALL) break
      ;[numbers, records] = await read.runsFrom([oldest.previous, count], at)
    }
    return [...runs.values()].sort((a, b) => b.run - a.run)
  })
}

/**
 * A new run names the latest that was checked, by its number. Until that run is final, a
 * reorganization could give the number to another file, or drop its abandonment.
 */
export async function settledRuns(session: Session) {
  for (;;) {
    const { number, hash: blockHash } = await getNewestBlock(session.ledger, 'finalized')
    const runs = await allRuns(session)
    const [latest] = runs
    if (!latest || isUnfinished(latest)) return runs
    const final = () => untilFound(() => payrollOf(session).read.runOf([latest.run], { blockHash }))
    if (latest.paidAt <= number && (!latest.isAbandoned || (await final()).isAbandoned)) return runs
    await nextPoll()
  }
}

/** A period goes by the number of its first run. */
export const periodOf = ({ run, period }: RunRecord) => period || run

/** No other run can be paid while one is. */
export const isUnfinished = ({ workersPaid, size, isAbandoned }: RunRecord) =>
  workersPaid < size && !isAbandoned

/** The rows that the ledger does not show as done. */
export async function remaining<T extends Person>(
  { ledger }: Session,
  job: { areDone: AreDone },
  rows: T[],
  blockTag: NewestTag,
): Promise<T[]> {
  const groups: Address[][] = []
  for (let start = 0; start < rows.length; start += ACCOUNTS_PER_CALL)
    groups.push(rows.slice(start, start + ACCOUNTS_PER_CALL).map(({ worker }) => worker))
  const done = await readNewest(ledger, blockTag, async (at) =>
    (await Promise.all(groups.map((workers) => job.areDone(workers, at)))).flat(),
  )
  return rows.filter((_, i) => !done[i])
}

/** Which of `rows` each run of a period has paid, and the rest. */
export async function paidFor<T extends Person>(
  session: Session,
  period: number,
  runs: RunRecord[],
  rows: T[],
) {
  const paid = new Map<RunRecord, T[]>()
  let rest = rows
  for (const record of runs.filter((run) => period !== 0 && periodOf(run) === period)) {
    const among = new Set(await paidIn(session, record, rest))
    if (among.size > 0) paid.set(record, [...among])
    rest = rest.filter((row) => !among.has(row))
  }
  return { paid, rest }
}

export async function paidIn<T extends Person>(session: Session, record: RunRecord, rows: T[]) {
  const unpaid = new Set(await unpaidIn(session, record, rows))
  return rows.filter((row) => !unpaid.has(row))
}

export const unpaidIn = <T extends Person>(session: Session, { run }: RunRecord, rows: T[]) =>
  remaining(
    session,
    { areDone: (workers, at) => payrollOf(session).read.arePaid([run, workers], at) },
    rows,
    'latest',
  )
