/** The grants that a firm which has moved still keeps in its firm of the first release. */

import { readNewest } from '@veilpay/sdk'
import { type Address, getAddress } from 'viem'
import { revokeAll } from '../first-release/revoke.ts'
import {
  grantsOf,
  grantTaxes,
  isEmployer,
  openCopy,
  paidIn,
  yearsOf,
} from '../first-release/taxes.ts'
import { exactDollars, microsOf } from '../format.ts'
import { payrollOf } from '../payroll/contract.ts'
import { type Disclosure, followDisclosures, historyOf } from '../payroll/disclosures.ts'
import { verifyPayroll } from '../payroll/genuine.ts'
import type { Session } from '../session.ts'
import type { Watch } from './host.ts'
import type { Order, Summary, Taxes, TaxLines } from './types.ts'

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

/** Does the old firm's part of an order. Only once the new firm's part is final, since that is what an approver signs. */
export async function finishBeforeMove(
  session: Session,
  summary: Summary,
  order: Order,
  watch: Watch,
) {
  if (!('job' in order) || typeof order.job !== 'object') return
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
): Promise<Omit<Taxes, 'block'> & { gap?: string }> {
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
