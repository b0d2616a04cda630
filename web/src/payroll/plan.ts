/** Which run a pay file belongs to. Only the run's fingerprint on the ledger can say. */

import { readNewest } from '@veilpay/sdk'
import { plural } from '../format.ts'
import type { Session } from '../session.ts'
import { hiring, remaining } from './batches.ts'
import { payrollOf } from './contract.ts'
import { PAY_LAYOUT, type Problem, parseCsv, type Row } from './csv.ts'
import { type FingerprintKey, fingerprintKey, keyRequest, type PayFile } from './fingerprint.ts'
import { rejectedSalaries } from './terms.ts'

/** How many run numbers, down from the latest, are searched for a file. Two years of weekly pay. */
const RUNS_SEARCHED = 104

export type Choice = {
  /** `repeat` starts a run that may pay somebody twice, so it is never chosen for the employer. */
  kind: 'start' | 'resume' | 'repeat'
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
  const runs = await readNewest(session.ledger, 'latest', async (at) => {
    const latest = await read.latestRun(at)
    const numbers = Array.from({ length: Math.min(count, latest + 1) }, (_, i) => latest - i)
    return Promise.all(numbers.map(async (run) => ({ run, ...(await read.runOf([run], at)) })))
  })
  return runs.filter(({ workersPaid }) => workersPaid > 0)
}

export async function planPay(session: Session, csv: string): Promise<PayPlan> {
  const { rows, problems } = parseCsv(csv, PAY_LAYOUT)
  const strangers = new Set(await remaining(session, hiring(session), rows, 'latest'))
  const refuse = (among: Row[]): PayPlan => {
    for (const { line } of among.filter((row) => strangers.has(row)))
      problems.push({ line, message: 'This address does not work here. Hire it first.' })
    return { rows, problems, choices: [] }
  }
  if (problems.length > 0) return refuse(rows)

  const plan = await chooseRun(session, rows)
  // Somebody who was paid and then dismissed must not keep the run from being finished.
  const choices = plan.choices.filter(({ unpaid }) => !unpaid.some((row) => strangers.has(row)))
  if (choices.length === 0) return refuse(plan.choices[0]?.unpaid ?? rows)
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

  const own = runs.find(({ run, fingerprint }) => fingerprint === fileOf(run).fingerprint)
  const { run, workersPaid, size, fingerprint, startedAt } = own ?? latest
  const { read } = payrollOf(session)
  const unpaid = await remaining(
    session,
    { areDone: (workers, at) => read.arePaid([run, workers], at) },
    rows,
    'latest',
  )
  const paid = rows.length - unpaid.length
  if (!own && paid === 0) return { choices: [choice('start')] }

  const { timestamp } = await session.ledger.getBlock({ blockNumber: startedAt })
  const began = new Date(Number(timestamp) * 1000).toLocaleString(undefined, {
    dateStyle: 'medium',
    timeStyle: 'short',
  })
  const earlier = `Run ${run}, of ${began},`
  if (own && unpaid.length === 0) {
    const note = `${earlier} has already paid this very file.`
    return { note, choices: [choice('resume', run, unpaid), choice('repeat')] }
  }
  if (own === latest) {
    const note = `${earlier} was begun with this very file.`
    return { note, choices: [choice('resume', run, unpaid)] }
  }

  const unpaidRows = new Set(unpaid)
  const lines = listLines(rows.filter((row) => !unpaidRows.has(row)))
  const doubt = (why: string) => ({
    note: `${earlier} paid ${plural(paid, 'worker')} of this file (${lines}). ${why} To pay only the others, remove those lines.`,
    choices: [choice('repeat')],
  })
  if (own) return doubt('It was left unfinished, and a later run has ended it.')
  if (workersPaid < size)
    return doubt(
      'It is unfinished, and only the file that began it can finish it. This is another.',
    )
  if (!key.made(run, fingerprint)) return doubt('This wallet cannot tell from which file.')
  const note = `${earlier} paid ${paid} of them from another file. A new run pays them their salary again.`
  return { note, choices: [choice('start')] }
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
