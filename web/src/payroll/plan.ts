/** Which run a pay file belongs to. Only the run's fingerprint on the ledger can say. */

import { readNewest } from '@veilpay/sdk'
import { plural } from '../format.ts'
import type { Session } from '../session.ts'
import { employment, remaining } from './batches.ts'
import { numberRuns, payrollOf } from './contract.ts'
import { PAY_LAYOUT, type Problem, parseCsv, type Row } from './csv.ts'
import { type FingerprintKey, fingerprintKey, keyRequest, type PayFile } from './fingerprint.ts'
import { rejectedSalaries } from './terms.ts'

/** How many of the latest runs are searched for a file. Two years of weekly pay. */
const RUNS_SEARCHED = 104

export type Choice = {
  /**
   * `repeat` starts a run that may pay somebody twice, and `confirm` pays nobody. Only the employer
   * knows which is meant, so neither is ever chosen for it.
   */
  kind: 'start' | 'resume' | 'repeat' | 'confirm'
  run: number
  file: PayFile
  unpaid: Row[]
}

export type PayPlan = { rows: Row[]; problems: Problem[]; choices: Choice[]; note?: string }

const keys = new WeakMap<Session, FingerprintKey>()

async function keyOf(session: Session): Promise<FingerprintKey> {
  const request = keyRequest(session.network.chainId, session.firm)
  const key = keys.get(session) ?? fingerprintKey(await session.wallet.signTypedData(request))
  keys.set(session, key)
  return key
}

/** Newest first. */
export async function recentRuns(session: Session, count: number) {
  const { read } = payrollOf(session)
  const [numbers, records] = await readNewest(session.ledger, 'latest', (at) =>
    read.recentRuns([BigInt(count)], at),
  )
  return numberRuns(numbers, records)
}

type RunRecord = Awaited<ReturnType<typeof recentRuns>>[number]

/** No other run can be paid while one is. */
export const isUnfinished = ({ workersPaid, size, isAbandoned }: RunRecord) =>
  workersPaid < size && !isAbandoned

export async function planPay(session: Session, csv: string): Promise<PayPlan> {
  const { rows, problems } = parseCsv(csv, PAY_LAYOUT)
  const strangers = new Set(await remaining(session, employment(session), rows, 'latest'))
  const refuse = (among: Row[]): PayPlan => {
    for (const { line } of among.filter((row) => strangers.has(row)))
      problems.push({ line, message: 'This address does not work here. Hire it first.' })
    return { rows, problems, choices: [] }
  }
  if (problems.length > 0) return refuse(rows)

  const plan = await chooseRun(session, rows)
  // Somebody who was paid and then dismissed must not keep the run from being finished.
  const choices = plan.choices.filter(({ unpaid }) => !unpaid.some((row) => strangers.has(row)))
  const [first] = plan.choices
  if (first && choices.length === 0) return refuse(first.unpaid)
  const due = new Set(choices.flatMap(({ unpaid }) => unpaid))
  problems.push(...(await rejectedSalaries(session, [...due])))
  return { rows, problems, choices, note: plan.note }
}

async function chooseRun(
  session: Session,
  rows: Row[],
): Promise<Pick<PayPlan, 'choices' | 'note'>> {
  const [key, runs] = await Promise.all([keyOf(session), recentRuns(session, RUNS_SEARCHED)])
  const [latest] = runs
  const fileOf = key.payFile(rows)
  const choice = (kind: Choice['kind'], run = (latest?.run ?? 0) + 1, unpaid = rows): Choice => ({
    kind,
    run,
    unpaid,
    file: fileOf(run),
  })
  if (!latest) return { choices: [choice('start')] }

  const own = runs.find(
    ({ run, fingerprint, isAbandoned }) => !isAbandoned && fingerprint === fileOf(run).fingerprint,
  )
  if (isUnfinished(latest)) {
    const earlier = await describeRun(session, latest)
    if (own !== latest) {
      const note = `${earlier} has paid only ${latest.workersPaid} of its ${latest.size} workers. Finish it with the file that began it, or abandon it, before you pay this one.`
      return { note, choices: [] }
    }
    const unpaid = await unpaidIn(session, latest, rows)
    const note = `${earlier} was begun with this very file.`
    return { note, choices: [choice('resume', latest.run, unpaid)] }
  }
  if (own) {
    const note = `${await describeRun(session, own)} has already paid this very file. To pay a new period with it, start a new run.`
    return { note, choices: [choice('confirm', own.run, []), choice('repeat')] }
  }

  const doubts = await doubtfulPayments(session, key, runs, rows)
  if (doubts.length > 0) {
    const note = `${doubts.join(' ')} To pay only the others, remove those lines.`
    return { note, choices: [choice('repeat')] }
  }
  const paid = rows.length - (await unpaidIn(session, latest, rows)).length
  if (paid === 0) return { choices: [choice('start')] }
  const note = `${await describeRun(session, latest)} paid ${paid} of them from another file. A new run pays them their salary again.`
  return { note, choices: [choice('start')] }
}

/** A sentence for each run that paid some of `rows` last, and that this file may be meant to finish. */
async function doubtfulPayments(
  session: Session,
  key: FingerprintKey,
  runs: RunRecord[],
  rows: Row[],
) {
  const doubtOf = (record: RunRecord) => {
    if (record.isAbandoned) return 'It was abandoned.'
    const isForeign = record === runs[0] && !key.made(record.run, record.fingerprint)
    return isForeign ? 'This wallet cannot tell from which file.' : undefined
  }
  const sentences: string[] = []
  let rest = rows
  for (const record of runs.slice(0, runs.findLastIndex(doubtOf) + 1)) {
    const unpaid = new Set(await unpaidIn(session, record, rest))
    const [paid, doubt] = [rest.filter((row) => !unpaid.has(row)), doubtOf(record)]
    if (doubt && paid.length > 0) {
      const whom = `${plural(paid.length, 'worker')} of this file (${listLines(paid)})`
      sentences.push(`${await describeRun(session, record)} paid ${whom}. ${doubt}`)
    }
    rest = [...unpaid]
  }
  return sentences
}

const unpaidIn = (session: Session, { run }: RunRecord, rows: Row[]) =>
  remaining(
    session,
    { areDone: (workers, at) => payrollOf(session).read.arePaid([run, workers], at) },
    rows,
    'latest',
  )

async function describeRun({ ledger }: Session, { run, startedAt }: RunRecord) {
  const { timestamp } = await ledger.getBlock({ blockNumber: BigInt(startedAt) })
  const began = new Date(Number(timestamp) * 1000).toLocaleString(undefined, {
    dateStyle: 'medium',
    timeStyle: 'short',
  })
  return `Run ${run}, of ${began},`
}

/** Such as `lines 2–16, 20`. */
function listLines(rows: Row[]): string {
  const spans: [first: number, last: number][] = []
  for (const { line } of rows) {
    const span = spans.at(-1)
    if (span?.[1] === line - 1) span[1] = line
    else spans.push([line, line])
  }
  const listed = spans.map(([first, last]) => (first === last ? first : `${first}–${last}`))
  return `line${rows.length === 1 ? '' : 's'} ${listed.join(', ')}`
}
