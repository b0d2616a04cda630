/** Gathers from the ledger what the rules need to review a file. It judges nothing itself. */

import { type Handle, readNewest, type WaitOptions } from '@veilpay/sdk'
import type { Address } from 'viem'
import { exactDollars, MICROS_PER_CENT } from '../format.ts'
import type { Session } from '../session.ts'
import { isSet, payrollOf } from './contract.ts'
import { readMembers } from './firm.ts'
import { encodeName, nameGivenBy, periodNamed } from './periods.ts'
import {
  type ChosenPeriod,
  choosePeriod,
  type EarlierPeriod,
  goOnWith,
  type HireReview,
  isContract,
  type PayReview,
  type Row,
  reviewHire,
  reviewPay,
  rivalsOf,
  type Sheet,
  spellingsOf,
} from './rules.ts'
import { paidFor, periodOf, type RunRecord } from './runs.ts'

const CALLS_AT_ONCE = 100

/** What a firm has paid, and the period that was typed, if any. */
export type History = { runs: RunRecord[]; earlier: EarlierPeriod[]; typed?: ChosenPeriod }

export async function readHistory(
  session: Session,
  runs: RunRecord[],
  typed: string,
): Promise<History> {
  const { read } = payrollOf(session)
  const [year, oldYear, namesPeriods] = await readNewest(session.ledger, 'latest', (at) =>
    Promise.all([read.year(at), read.lastRunOfOldYear(at), read.namesPeriods(at)]),
  )
  const periods = new Set(runs.map(periodOf))
  const names = new Map<number, string>()
  const note = (period: number, name: string | null) => name && names.set(period, name)
  if (namesPeriods) {
    await Promise.all(runs.map(async (run) => note(periodOf(run), await nameGivenBy(session, run))))
    const guesses = names.size < periods.size ? spellingsOf(typed) : []
    await Promise.all(
      guesses.map(async (name) => note(await periodNamed(session, encodeName(name)), name)),
    )
  }
  const earlier = [...periods].map((run) => ({
    run,
    name: names.get(run) ?? null,
    is_of_this_year: run > oldYear,
  }))
  return { runs, earlier, typed: typed ? choosePeriod(typed, year, earlier) : undefined }
}

/** A handle's value never changes, so a corrected file costs no more signatures. */
const opened = new WeakMap<Session, Map<Handle, bigint>>()

export type Books = Awaited<ReturnType<typeof openBooks>>

/** The firm as it stands, with its treasury and the salaries of `due` opened. */
export async function openBooks(session: Session, due: Row[], options: WaitOptions) {
  const { read } = payrollOf(session)
  const [members, [year, treasury, [, runs]]] = await Promise.all([
    readMembers(session, 'latest'),
    readNewest(session.ledger, 'latest', (at) =>
      Promise.all([read.year(at), read.treasury(at), read.recentRuns([1n], at)]),
    ),
  ])
  const staff = members.filter(({ salary }) => isSet(salary))
  const wanted = new Set(due.map(({ worker }) => worker))
  const salaries = staff.flatMap(({ account, salary }) => (wanted.has(account) ? salary : []))
  const values = opened.get(session) ?? new Map<Handle, bigint>()
  opened.set(session, values)
  const grantedIn = runs.find((run) => run.treasury === treasury)
  await session.wallet.decrypt({
    handles: [treasury, ...salaries].filter((handle) => !values.has(handle)),
    grants: grantedIn && [[...Object.values(grantedIn.totals), treasury]],
    onValues: (some) => {
      for (const [handle, value] of some) values.set(handle, value)
    },
    ...options,
  })
  const dollars = (cents?: bigint) =>
    cents === undefined ? null : exactDollars(cents * MICROS_PER_CENT)
  return {
    year,
    treasury: exactDollars(values.get(treasury) ?? 0n),
    staff: staff.map((it) => ({ worker: it.account, salary: dollars(values.get(it.salary)) })),
  }
}

/** Reviews paying `sheet` for the period that began, or will begin, with the run `firstRun`. */
export async function reviewRun(
  session: Session,
  sheet: Sheet,
  { runs, earlier, typed }: History,
  books: Books,
  firstRun: number,
): Promise<PayReview> {
  const own = earlier.find(({ run }) => run === firstRun)
  const period = typed ?? (own ? goOnWith(own, books.year) : null)
  const everyone = [...new Set([...books.staff, ...sheet.rows].map(({ worker }) => worker))].map(
    (worker) => ({ worker }),
  )
  const paidBy = async (run: number) => {
    const { paid } = await paidFor(session, run, runs, everyone)
    return [...paid.values()].flat().map(({ worker }) => worker)
  }
  const paid = new Map<number, Address[]>()
  for (const run of period ? rivalsOf(period, books.year, earlier) : [])
    paid.set(run, await paidBy(run))
  return reviewPay(sheet, {
    ...books,
    period,
    already_paid: await paidBy(firstRun),
    earlier: earlier.map((it) => ({ ...it, paid: paid.get(it.run) })),
    contracts: [session.firm, ...Object.values(session.network.contracts)],
  })
}

export async function reviewNewcomers(
  { ledger }: Session,
  sheet: Sheet,
  { newcomers, employed }: { newcomers: Row[]; employed: Row[] },
): Promise<HireReview> {
  const contracts: Address[] = []
  for (let first = 0; first < newcomers.length; first += CALLS_AT_ONCE) {
    const some = newcomers.slice(first, first + CALLS_AT_ONCE).map(({ worker }) => worker)
    const codes = await readNewest(ledger, 'latest', (at) =>
      Promise.all(some.map((address) => ledger.getCode({ address, ...at }))),
    )
    contracts.push(...some.filter((_, i) => isContract(codes[i] ?? '0x')))
  }
  return reviewHire(sheet, { employed: employed.map(({ worker }) => worker), contracts })
}
