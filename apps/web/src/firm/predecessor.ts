/** What a firm that has moved still keeps in its firm of the first release. */

import { readNewest } from '@veilpay/sdk'
import { type Address, getAddress, isAddressEqual } from 'viem'
import { revokeAll } from '../first-release/revoke.ts'
import { followWorker } from '../first-release/worker.ts'
import { exactDollars, microsOf } from '../format.ts'
import { AMOUNT_NAMES, payrollOf } from '../payroll/contract.ts'
import { verifyPayroll } from '../payroll/genuine.ts'
import { grantOf } from '../payroll/payslips.ts'
import { linesOf } from '../payroll/statement.ts'
import type { Session } from '../session.ts'
import type { Lines } from './types.ts'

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
