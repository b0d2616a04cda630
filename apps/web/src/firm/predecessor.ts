/** What a firm that has moved still keeps in its firm of the first release. */

import { readNewest } from '@veilpay/sdk'
import { type Address, getAddress, isAddressEqual } from 'viem'
import { revokeAll } from '../first-release/revoke.ts'
import {
  grantsOf,
  grantTaxes,
  isEmployer,
  openCopy,
  openYears,
  paidIn,
  yearsOf,
} from '../first-release/taxes.ts'
import { followWorker } from '../first-release/worker.ts'
import { exactDollars, microsOf } from '../format.ts'
import { AMOUNT_NAMES, isSet, payrollOf } from '../payroll/contract.ts'
import { type Disclosure, followDisclosures, historyOf } from '../payroll/disclosures.ts'
import { verifyPayroll } from '../payroll/genuine.ts'
import { grantOf } from '../payroll/payslips.ts'
import { linesOf } from '../payroll/statement.ts'
import type { Session } from '../session.ts'
import type { Watch } from './host.ts'
import type { Lines, Order, Summary, Taxes, TaxLines, YearLine } from './types.ts'

/** Any contract can be named as a predecessor. */
async function sessionAt(session: Session, predecessor: Address): Promise<Session> {
  const payroll = await verifyPayroll(session, predecessor)
  if (!payroll.isOfFirstRelease) throw new Error('This firm did not move from a genuine payroll.')
  return { ...session, payroll, firm: payroll.address }
}

/** Says whether the outsider held anything there. */
export async function revokeBeforeMove(session: Session, predecessor: Address, outsider: Address) {
  const old = await sessionAt(session, predecessor)
  if (isEmployer(old)) return revokeAll(old, outsider)
  const { read } = payrollOf(old)
  if (!(await readNewest(old.ledger, 'latest', (at) => read.disclosedTo([outsider], at))))
    return false
  throw new Error(`Only the key of ${getAddress(old.payroll.creator)} can revoke it there.`)
}

/** Adds what a worker got in that year before the move. `gap` says what the sums still lack. */
export async function withPayBeforeMove(
  session: Session,
  predecessor: Address,
  { account, year, toDate }: { account: Address; year: number; toDate: Lines },
  signal: AbortSignal,
): Promise<{ to_date: Lines; gap?: string }> {
  const old = await sessionAt(session, predecessor)
  const { read } = payrollOf(old)
  const [gross] = await readNewest(old.ledger, 'finalized', (at) =>
    read.taxesOf([account, year], at),
  )
  if (!isSet(gross)) return { to_date: toDate }
  if (!isAddressEqual(account, session.address))
    return {
      to_date: toDate,
      gap: 'The year to date lacks the pay from before the firm moved, which only your former key can read.',
    }
  const { payslips } = await followWorker(old)(1)
  const last = payslips.find((it) => it.yearToDate.gross === gross)
  if (!last) throw new Error('The ledger did not show your last payslip from before the move.')
  const handles = AMOUNT_NAMES.map((name) => last.yearToDate[name])
  const values = await session.wallet.decrypt({ handles, grants: [grantOf(last)], signal })
  const earlier = linesOf(last.yearToDate, (handle) => values[handles.indexOf(handle)])
  const sums = earlier.map(({ name, micros = 0n }) => [
    name,
    exactDollars(microsOf(toDate[name as keyof Lines]) + micros),
  ])
  return { to_date: { ...toDate, ...Object.fromEntries(sums) } }
}

const oldFirm = async (session: Session, { predecessor }: Summary) =>
  predecessor ? sessionAt(session, predecessor) : undefined

export function followDisclosuresBeforeMove(session: Session, summary: Summary, account: Address) {
  let read: (() => Promise<Disclosure[]>) | undefined
  return async () => {
    const old = !read && (await oldFirm(session, summary))
    if (old) read = followDisclosures(old, historyOf(old, account))
    return read ? read() : []
  }
}

export async function yearsBeforeMove(session: Session, summary: Summary): Promise<number[]> {
  const old = await oldFirm(session, summary)
  return old ? yearsOf(old) : []
}

export async function paidBeforeMove(session: Session, summary: Summary, year: number) {
  const old = await oldFirm(session, summary)
  return old ? (await paidIn(old, year)).map((it) => it.worker) : []
}

const howToGrant = ({ payroll, firm }: Session, reader: Address, year: number) =>
  `The key of ${getAddress(payroll.creator)} grants the earlier pay, with: veilpay payroll grant-tax ${getAddress(reader)} FILE --year ${year} --payroll ${getAddress(firm)}`

const endOf = ({ signal, stop }: Watch) => AbortSignal.any([signal ?? [], stop ?? []].flat())

function addTaxes(earlier: bigint[], own?: TaxLines): TaxLines {
  const sum = (name: keyof TaxLines, i: number) =>
    exactDollars((earlier[i] ?? 0n) + microsOf(own?.[name] ?? '0'))
  return {
    gross: sum('gross', 0),
    federal: sum('federal', 1),
    state: sum('state', 2),
    social: sum('social', 3),
  }
}

/** Without the retirement savings, the net is unknown too. */
function addYear(earlier: bigint[], own?: YearLine['lines']): YearLine['lines'] {
  const [gross = 0n, ...withheld] = earlier
  const retirement = withheld[3]
  if (retirement === undefined) return addTaxes(earlier, own)
  const net = withheld.reduce((left, it) => left - it, gross)
  const sum = (name: keyof Lines, more = 0n) => exactDollars(more + microsOf(own?.[name] ?? '0'))
  return {
    ...addTaxes(earlier, own),
    retirement: sum('retirement', retirement),
    garnishment: sum('garnishment'),
    deductions: sum('deductions'),
    reimbursement: sum('reimbursement'),
    net: sum('net', net),
  }
}

/** Adds the old firm's part to the employer's statements. `gap` says what they still lack. */
export async function withYearsBeforeMove(
  session: Session,
  summary: Summary,
  { year, lines }: { year: number; lines: YearLine[] },
  watch: Watch,
): Promise<{ lines: YearLine[]; gap?: string }> {
  const old = await oldFirm(session, summary)
  if (!old) return { lines }
  const earlier = await openYears(old, year, endOf(watch))
  const all = new Map(lines.map((it) => [getAddress(it.worker), it]))
  for (const { worker, micros } of earlier.filter((it) => it.micros.length > 0)) {
    const own = all.get(worker)
    all.set(worker, { worker, name: own?.name ?? '', lines: addYear(micros, own?.lines) })
  }
  const joined = { lines: [...all.values()] }
  if (earlier.some((it) => it.micros.length === 0)) {
    const lack = 'These lack pay from before the firm moved, which this key cannot read.'
    return { ...joined, gap: `${lack} ${howToGrant(old, session.address, year)}` }
  }
  if (earlier.every((it) => it.micros.length > 4)) return joined
  const gap =
    'The old firm changed its rates, so those whom it paid have only the gross and the taxes.'
  return { ...joined, gap }
}

/** Gives the firm's next employer copies of every worker's years, which is all that the old firm can give another key. */
export async function handOverBeforeMove(
  session: Session,
  summary: Summary,
  heir: Address,
  watch: Watch,
) {
  const old = await oldFirm(session, summary)
  if (!old || !isEmployer(old) || isAddressEqual(heir, session.address)) return
  const { read } = payrollOf(old)
  const { salary } = await readNewest(old.ledger, 'finalized', (at) => read.workerOf([heir], at))
  // The old firm grants nothing to its staff.
  if (isSet(salary)) return
  for (const year of await yearsOf(old))
    await grantTaxes(
      old,
      { authority: heir, year, everyone: await paidIn(old, year) },
      endOf(watch),
    )
}

/** Does the old firm's part of an order. Only once the new firm's part is final, since that is what an approver signs. */
export async function finishBeforeMove(
  session: Session,
  summary: Summary,
  order: Order,
  watch: Watch,
) {
  if (!('job' in order) || typeof order.job !== 'object') return
  // After a handover this page closes, which must not stop that.
  if ('officers' in order.job)
    return handOverBeforeMove(session, summary, order.job.officers.employer, {})
  if (!('grant_taxes' in order.job)) return
  const old = await oldFirm(session, summary)
  if (!old) return
  const { authority, year, workers } = order.job.grant_taxes
  const named = new Set(workers.map((it) => getAddress(it)))
  const everyone = (await paidIn(old, year)).filter((it) => named.has(it.worker))
  if (isEmployer(old)) return grantTaxes(old, { authority, year, everyone }, endOf(watch))
  const held = await grantsOf(
    old,
    authority,
    year,
    everyone.map((it) => it.worker),
  )
  if (held.size < everyone.length)
    throw new Error(
      `Only the pay since the firm moved is granted. ${howToGrant(old, authority, year)}`,
    )
}

/** Adds the old firm's part to a tax authority's copy. `gap` says what that may still lack. */
export async function withTaxesBeforeMove(
  session: Session,
  summary: Summary,
  { worker, year, signal }: { worker: Address; year: number; signal: AbortSignal },
  openOwn: () => Promise<Taxes>,
): Promise<Taxes & { gap?: string }> {
  const old = await oldFirm(session, summary)
  const copy = old && (await openCopy(old, worker, year, signal))
  if (!copy) return openOwn()
  if (!copy.micros)
    return {
      ...(await openOwn()),
      gap: 'This lacks the pay from before the firm moved, which was not granted to you.',
    }
  const own = await openOwn().catch((error: Error) => {
    if (!error.message.startsWith('Nothing of that was disclosed')) throw error
    return undefined
  })
  const gaps = [
    copy.wasPaidSince && 'The old firm has paid this worker since its copy was granted.',
    !own && 'This lacks any pay since the firm moved, of which none was granted to you.',
  ]
  const gap = gaps.filter(Boolean).join(' ')
  return { outdated_by: null, is_due: false, ...own, ...addTaxes(copy.micros, own), gap }
}
