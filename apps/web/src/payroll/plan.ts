/** Which run a pay file belongs to. Only the run's fingerprint on the ledger can say. */

import { readNewest, untilFound, type WaitOptions } from '@veilpay/sdk'
import { type Hex, zeroHash } from 'viem'
import { plural } from '../format.ts'
import type { Session } from '../session.ts'
import { employment, type PlannedRun } from './batches.ts'
import { isSet, payrollOf } from './contract.ts'
import { type FingerprintKey, fingerprintKey, keyRequest } from './fingerprint.ts'
import { encodeName } from './periods.ts'
import { type Books, openBooks, readHistory, reviewRun } from './review.ts'
import type { PayReview, Problem, Row, Sheet } from './rules.ts'
import {
  isUnfinished,
  paidFor,
  paidIn,
  periodOf,
  type RunRecord,
  remaining,
  settledRuns,
  unpaidIn,
} from './runs.ts'
import { recordsOf, rejectedSalaries } from './terms.ts'

const NEEDS_PERIOD =
  'A new run needs its period, so that no day is paid twice. Cancel, and enter it first.'

export type Choice = PlannedRun & {
  /**
   * `repeat` starts a run that pays somebody anew, `rest` leaves out whoever was paid for the
   * period, and `confirm` pays nobody. Only the employer knows which of these is meant, so none is
   * ever chosen for it.
   */
  kind: 'start' | 'resume' | 'repeat' | 'rest' | 'confirm'
  unpaid: Row[]
  /** Every choice that pays somebody has one. */
  review?: PayReview
}

export type PayPlan = { rows: Row[]; problems: Problem[]; choices: Choice[]; note?: string }

const keys = new WeakMap<Session, FingerprintKey>()

async function keyOf(session: Session): Promise<FingerprintKey> {
  const request = keyRequest(session.network.chainId, session.firm)
  const key = keys.get(session) ?? fingerprintKey(await session.wallet.signTypedData(request))
  keys.set(session, key)
  return key
}

export async function planPay(
  session: Session,
  sheet: Sheet,
  period: string,
  options: WaitOptions,
): Promise<PayPlan> {
  const { rows } = sheet
  const refuse = (problems: Problem[]): PayPlan => ({ rows, problems, choices: [] })
  if (sheet.problems.length > 0) return refuse(sheet.problems)

  const history = await readHistory(session, await settledRuns(session), period.trim())
  const plan = await chooseRun(session, rows, history.runs, encodeName(history.typed?.name ?? ''))
  const strangers = new Set(await remaining(session, employment(session), rows, 'latest'))
  const isStranger = (row: Row) => strangers.has(row)
  // Somebody who was paid and then dismissed must not keep the run from being finished.
  const choices = plan.choices.filter(({ unpaid }) => !unpaid.some(isStranger))
  const [first] = plan.choices
  if (first && choices.length === 0)
    return refuse(await whyNotStaff(session, first.unpaid.filter(isStranger)))
  const due = [...new Set(choices.flatMap(({ unpaid }) => unpaid))]
  const rejected = await rejectedSalaries(session, due)
  if (rejected.length > 0) return refuse(rejected)

  let books: Books | undefined
  for (const choice of choices.filter(({ unpaid }) => unpaid.length > 0)) {
    const reviewWith = (books: Books) =>
      reviewRun(session, sheet, history, books, choice.start.period)
    books ??= await openBooks(session, due, options)
    const shown = await reviewWith(books)
    choice.review = shown
    choice.checkReview = async (signal) => {
      const now = await reviewWith(await openBooks(session, choice.unpaid, { signal }))
      if (gistOf(now) !== gistOf(shown))
        throw new Error(
          'The staff, a salary, the treasury or the tax year changed after this review. Nothing was sent. Choose the file again.',
        )
    }
  }
  const note =
    choices.length === plan.choices.length
      ? plan.note
      : `${plan.note} A choice that would pay somebody who does not work here (${listLines([...strangers])}) is not offered.`
  return { rows, problems: [], choices, note }
}

/** The treasury may change, as long as that brings no finding. */
const gistOf = ({ summary: { year, total }, findings }: PayReview) =>
  JSON.stringify([year, total, findings])

async function whyNotStaff(session: Session, rows: Row[]): Promise<Problem[]> {
  return (await recordsOf(session, rows)).map(({ row: { line, worker }, salary }) => ({
    line,
    message: isSet(salary)
      ? `${worker} was dismissed, and cannot be paid. Remove this line.`
      : `${worker} has never worked here. Check the address against the staff list.`,
  }))
}

async function chooseRun(
  session: Session,
  rows: Row[],
  runs: RunRecord[],
  periodName: Hex,
): Promise<Pick<PayPlan, 'choices' | 'note'>> {
  const key = await keyOf(session)
  const isNamed = periodName !== zeroHash
  const { read } = payrollOf(session)
  const [named, oldYear, oldRates] = await readNewest(session.ledger, 'latest', (at) =>
    Promise.all([
      read.periodNamed([periodName], at),
      read.lastRunOfOldYear(at),
      read.lastRunAtOldRates(at),
    ]),
  )
  // A choice that pays for such a period is offered only with a sentence that says so.
  const isBeforeChange = (period: number) => period !== 0 && period <= Math.max(oldYear, oldRates)
  const [latest] = runs
  const checkedRun = latest?.run ?? 0
  const fileOf = key.payFile(rows)
  // Whoever abandoned a run may not have stayed to see what became of its bonuses.
  const toCheck = (period: number, paid = new Map<RunRecord, Row[]>()) =>
    runs.filter((run) => paid.has(run) || (run.isAbandoned && periodOf(run) === period))
  const begin = (kind: Choice['kind'], period: number, own = rows): Choice => ({
    kind,
    otherRuns: toCheck(period),
    run: checkedRun + 1,
    file: { ...fileOf(checkedRun + 1), size: own.length },
    start: {
      checkedRun,
      period: period || checkedRun + 1,
      periodName,
      despiteChange: isBeforeChange(period),
    },
    rows: own,
    unpaid: own,
  })
  const goOn = async (kind: Choice['kind'], record: RunRecord): Promise<Choice> => {
    const { run, fingerprint, size, previous } = record
    const others = runs.filter((other) => other !== record)
    const { paid, rest: own } = await paidFor(session, periodOf(record), others, rows)
    // A reorganization may drop the batches so far, and then the next one begins the run.
    const start = {
      checkedRun: previous,
      period: periodOf(record),
      periodName,
      despiteChange: false,
    }
    const unpaid = await unpaidIn(session, record, own)
    return {
      kind,
      run,
      file: { fingerprint, size },
      start,
      rows: own,
      unpaid,
      otherRuns: toCheck(periodOf(record), paid),
    }
  }
  if (!latest)
    return isNamed ? { choices: [begin('start', 0)] } : { note: NEEDS_PERIOD, choices: [] }

  const ofFile = runs.filter(({ run, fingerprint }) => fingerprint === fileOf(run).fingerprint)
  const own = ofFile.find((run) => !run.isAbandoned && (!isNamed || periodOf(run) === named))
  if (isUnfinished(latest)) {
    const earlier = await describeRun(session, latest)
    if (own !== latest) {
      const note = `${earlier} has paid only ${latest.workersPaid} of its ${latest.size} workers. Finish it with the file and the period that began it, or abandon it, before you pay this one.`
      return { note, choices: [] }
    }
    const note = `${earlier} was begun with this very file.`
    return { note, choices: [await goOn('resume', latest)] }
  }

  // A run that names no period stays in one that an abandoned run has left open.
  const isOpen = runs.some((run) => run.isAbandoned && periodOf(run) === periodOf(latest))
  const period = isNamed ? named : isOpen ? periodOf(latest) : 0
  const doubts = await doubtfulPayments(session, key, runs, rows)
  const [last] = ofFile
  const abandoned = [last, ...doubts.keys()].find((record) => record?.isAbandoned)
  const restOf = abandoned && !isNamed ? periodOf(abandoned) : period
  // A file may be cut, or corrected, or the same every month, so it does not show which rest is meant.
  // Nor does a count show that one is paid, since its period may have paid newcomers too.
  const rivals: number[] = []
  for (const period of new Set(runs.filter(({ isAbandoned }) => isAbandoned).map(periodOf))) {
    if (isNamed || restOf === 0 || period === restOf) continue
    if ((await paidFor(session, period, runs, rows)).rest.length > 0) rivals.push(period)
  }
  const paid = new Map<RunRecord, Row[]>()
  const rests: Choice[] = []
  const cautions: string[] = []
  for (const period of [restOf, ...rivals]) {
    const { paid: inPeriod, rest } = await paidFor(session, period, runs, rows)
    for (const [record, among] of inPeriod) paid.set(record, among)
    if (rest.length === 0 || period === 0) continue
    // The first, since a rest that was abandoned too does not answer for what was paid before it.
    const left = runs.findLast((run) => run.isAbandoned && periodOf(run) === period)
    const cautionsBefore = cautions.length
    if (left) {
      if (period !== restOf)
        cautions.push(`${await describeRun(session, left)} was abandoned too, for another period.`)
      const since = (await recordsOf(session, rest)).filter(({ paidAt }) => paidAt > left.paidAt)
      const lines = listLines(since.map(({ row }) => row))
      if (since.length > 0)
        cautions.push(
          `Some whom run ${left.run} left unpaid were paid since, for another period (${lines}). If that was its rest, remove them.`,
        )
    }
    if (isBeforeChange(period)) {
      const change = period <= oldYear ? 'A new tax year was started' : 'The rates were set anew'
      cautions.push(
        `${change} since run ${period} began its period. Whoever is paid for that period now is paid in the present year, at the present rates.`,
      )
    }
    if (inPeriod.size > 0 || cautions.length > cautionsBefore || !isNamed || rivals.length > 0)
      rests.push({ ...begin('rest', period, rest), otherRuns: toCheck(period, inPeriod) })
  }

  const sentences: string[] = []
  for (const [record, among] of new Map([...doubts, ...paid])) {
    const whom = `${plural(among.length, 'worker')} of this file (${listLines(among)})`
    const doubt = record.isAbandoned
      ? 'It was abandoned.'
      : paid.has(record)
        ? `That was for the ${rivals.length > 0 ? `period of run ${periodOf(record)}` : 'same period'}.`
        : 'This wallet cannot tell from which file.'
    sentences.push(`${await describeRun(session, record)} paid ${whom}. ${doubt}`)
  }
  sentences.push(...cautions)
  if (last && !doubts.has(last) && !paid.has(last)) {
    const share = last.isAbandoned ? 'a part of ' : ''
    sentences.push(`${await describeRun(session, last)} has already paid ${share}this very file.`)
  }
  if (sentences.length > 0 || !isNamed) {
    const choices = own ? [await goOn('confirm', own), ...rests] : rests
    if (isNamed && paid.size > 0)
      sentences.push(
        "Nobody is paid twice for a period. A forgotten bonus belongs in the next period's file.",
      )
    else if (!isNamed) sentences.push(NEEDS_PERIOD)
    else if (!(isNamed && isBeforeChange(named))) {
      choices.push(begin('repeat', named))
      for (const [record, count] of await lastPayments(session, runs, rows)) {
        if (record === last || doubts.has(record) || paid.has(record)) continue
        const whom = `${plural(count, 'worker')} of this file`
        sentences.push(`${await describeRun(session, record)} was the last to pay ${whom}.`)
      }
    }
    return { note: sentences.join(' '), choices }
  }
  const choices = [begin('start', period)]
  for (const [record, count] of await lastPayments(session, runs, rows))
    sentences.push(`${await describeRun(session, record)} paid ${count} of them from another file.`)
  if (sentences.length === 0) return { choices }
  return { note: `${sentences.join(' ')} A new run pays them their salary again.`, choices }
}

/** The runs in which workers of `rows` were last paid, each with their number. */
async function lastPayments(session: Session, runs: RunRecord[], rows: Row[]) {
  const counts = new Map<RunRecord, number>()
  let left = rows
  for (const record of runs) {
    if (left.length === 0) break
    const unpaid = await unpaidIn(session, record, left)
    if (unpaid.length < left.length) counts.set(record, left.length - unpaid.length)
    left = unpaid
    // Or a newcomer would be looked for in every run.
    if (record === runs[0])
      left = (await recordsOf(session, left)).flatMap(({ row, paidAt }) => (paidAt ? row : []))
  }
  return counts
}

/** The runs that this file may be meant to finish, or may repeat unseen, with whom of it they paid. */
async function doubtfulPayments(
  session: Session,
  key: FingerprintKey,
  runs: RunRecord[],
  rows: Row[],
) {
  const doubts = new Map<RunRecord, Row[]>()
  const abandoned = runs.filter(({ isAbandoned }) => isAbandoned)
  const workers = abandoned.length > 0 ? await recordsOf(session, rows) : []
  for (const record of abandoned) {
    const notSince = workers.filter(({ paidAt }) => paidAt <= record.paidAt).map(({ row }) => row)
    const paid = await paidIn(session, record, notSince)
    if (paid.length > 0) doubts.set(record, paid)
  }
  // Another key's fingerprint says nothing, so any run of just these workers may have had this file.
  for (const record of runs.filter(({ run, fingerprint }) => !key.made(run, fingerprint))) {
    const isLatest = record === runs[0]
    if (!isLatest && record.size !== rows.length) continue
    const paid = await paidIn(session, record, rows)
    if (paid.length >= (isLatest ? 1 : record.workersPaid)) return doubts.set(record, paid)
  }
  return doubts
}

async function describeRun({ ledger }: Session, { run, paidAt }: RunRecord) {
  const { timestamp } = await untilFound(() => ledger.getBlock({ blockNumber: BigInt(paidAt) }))
  const date = new Date(Number(timestamp) * 1000).toLocaleString(undefined, {
    dateStyle: 'medium',
    timeStyle: 'short',
  })
  return `Run ${run}, of ${date},`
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
