/** What a firm that has moved still keeps in its firm of the first release. */

import { readNewest } from '@veilpay/sdk'
import { type Address, getAddress, isAddressEqual } from 'viem'
import { revokeAll } from '../first-release/revoke.ts'
import { grantTaxes, openCopy, openTaxes } from '../first-release/taxes.ts'
import { followWorker } from '../first-release/worker.ts'
import { exactDollars, microsOf } from '../format.ts'
import { AMOUNT_NAMES, payrollOf } from '../payroll/contract.ts'
import { verifyPayroll } from '../payroll/genuine.ts'
import { grantOf } from '../payroll/payslips.ts'
import { linesOf } from '../payroll/statement.ts'
import type { Session } from '../session.ts'
import { beforeTheMove } from './figures.ts'
import type { Watch } from './host.ts'
import type { Lines, Summary, Taxes, TaxLines, YearLine } from './types.ts'

/** Any contract can be named as a predecessor. */
async function sessionAt(session: Session, predecessor: Address): Promise<Session> {
  const payroll = await verifyPayroll(session, predecessor)
  if (!payroll.isOfFirstRelease) throw new Error('This firm did not move from a genuine payroll.')
  return { ...session, payroll, firm: payroll.address }
}

/** Says whether the outsider held anything there. */
export async function revokeBeforeMove(session: Session, predecessor: Address, outsider: Address) {
  const old = await sessionAt(session, predecessor)
  if (isAddressEqual(old.payroll.creator, session.address)) return revokeAll(old, outsider)
  const { read } = payrollOf(old)
  if (!(await readNewest(old.ledger, 'latest', (at) => read.disclosedTo([outsider], at))))
    return false
  throw new Error(`Only the key of ${getAddress(old.payroll.creator)} can revoke it there.`)
}

/** Adds what the signed-in worker got in that year before the move. */
export async function withPayBeforeMove(
  session: Session,
  predecessor: Address,
  { year, toDate, signal }: { year: number; toDate: Lines; signal: AbortSignal },
): Promise<Lines> {
  const worker = await followWorker(await sessionAt(session, predecessor))(1)
  const [last] = worker.payslips
  if (worker.year !== year) return toDate
  if (!last) throw new Error('The ledger did not show your last payslip from before the move.')
  const handles = AMOUNT_NAMES.map((name) => last.yearToDate[name])
  const values = await session.wallet.decrypt({ handles, grants: [grantOf(last)], signal })
  const earlier = linesOf(last.yearToDate, (handle) => values[handles.indexOf(handle)])
  const sums = earlier.map(({ name, micros = 0n }) => [
    name,
    exactDollars(microsOf(toDate[name as keyof Lines]) + micros),
  ])
  return { ...toDate, ...Object.fromEntries(sums) }
}

/** The old firm, unless there is none, or only a former key can act for it. */
async function oldOffice(session: Session, { predecessor }: Summary) {
  const old = predecessor && (await sessionAt(session, predecessor))
  return old && isAddressEqual(old.payroll.creator, session.address) ? old : undefined
}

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

/** Adds the old firm's part to the employer's statements. `gap` says what they still lack. */
export async function withYearsBeforeMove(
  session: Session,
  summary: Summary,
  { year, lines }: { year: number; lines: YearLine[] },
  watch: Watch,
): Promise<{ lines: YearLine[]; gap?: string }> {
  const old = await oldOffice(session, summary)
  if (!old) return { lines, gap: beforeTheMove(summary, year) }
  const earlier = await openTaxes(old, year, endOf(watch))
  if (earlier.length === 0) return { lines }
  const all = new Map(lines.map((it) => [getAddress(it.worker), it]))
  for (const { worker, micros } of earlier) {
    const own = all.get(worker)
    all.set(worker, { worker, name: own?.name ?? '', lines: addTaxes(micros, own?.lines) })
  }
  const gap = 'Whoever was paid before the firm moved has only the gross and the taxes.'
  return { lines: [...all.values()], gap }
}

/** Gives the workers whose part was granted. The old firm would ask no second approver, so it then grants nothing. */
export async function grantBeforeMove(
  session: Session,
  summary: Summary,
  { authority, year }: { authority: Address; year: number },
  watch: Watch,
): Promise<Address[]> {
  const old = !summary.approver && (await oldOffice(session, summary))
  return old ? grantTaxes(old, authority, year, endOf(watch)) : []
}

/** Adds the old firm's part to a tax authority's copy. `gap` says what that may still lack. */
export async function withTaxesBeforeMove(
  session: Session,
  summary: Summary,
  { worker, year, signal }: { worker: Address; year: number; signal: AbortSignal },
  openOwn: () => Promise<Taxes>,
): Promise<Taxes & { gap?: string }> {
  const old = summary.predecessor && (await sessionAt(session, summary.predecessor))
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
