/** A worker's handles on the ledger. */

import { getNewestBlock, type Handle, readNewest, untilFound } from '@veilpay/sdk'
import type { Address } from 'viem'
import type { Session } from '../session.ts'
import { isSet, payrollOf, REFUSALS, refusalOf } from './contract.ts'
import { newestPayslips, type Payslip, withEarlier } from './payslips.ts'

export type Credit = {
  version: bigint
  headroom: Handle
  limit: Handle
  /** How many were settled since the last pay. */
  advances: number
  /** Whether there may have been others before those. The ledger's state no longer shows their amounts. */
  mayHaveRepaid: boolean
}

export type CreditCheck = {
  /** Why nothing can be drawn, whatever the headroom. */
  obstacle?: string
  /** Set while the worker has yet to prove that what this rate leaves of its salary covers the limit. */
  unprovedAt?: number
}

export type WorkerRecord = {
  employer: Address
  employed: boolean
  salary: Handle
  /** The tax year of the newest payslip. */
  year: number
  credit: Credit
  /** In advances. The employer may read it once the worker is dismissed. */
  owed: Handle
  /** The basis points of that which instalments have left. */
  shareOwed: number
  /** Newest first, and only as many as were asked for. */
  payslips: Payslip[]
}

/** What the contract would say to a request for an advance. */
export function checkCredit(session: Session): Promise<CreditCheck> {
  const { read } = payrollOf(session)
  return readNewest(session.ledger, 'latest', async (at) => {
    try {
      await read.checkCredit([session.address], at)
      return {}
    } catch (error) {
      const name = refusalOf(error)
      if (!name) throw error
      if (name !== 'LimitNotCovered') return { obstacle: REFUSALS[name] ?? name }
      return { unprovedAt: (await read.rates(at)).reduce((rest, rate) => rest - rate, 10_000) }
    }
  })
}

/** The headroom that no reorganization can take back. */
export async function readFinalHeadroom(session: Session): Promise<Handle> {
  const { read } = payrollOf(session)
  return (
    await readNewest(session.ledger, 'finalized', (at) => read.creditOf([session.address], at))
  )[1]
}

/** `wanted` is how many payslips to list. One that was read is not read again. */
export function followWorker(session: Session): (wanted: number) => Promise<WorkerRecord> {
  const { read } = payrollOf(session)
  let known: { balance?: Handle; payslips: Payslip[] } = { payslips: [] }
  let heldHeadroom: Handle | undefined
  return async (wanted) => {
    const head = await getNewestBlock(session.ledger, 'latest')
    const at = { blockHash: head.hash }
    const [worker, [version, headroom]] = await Promise.all([
      untilFound(() => read.workerOf([session.address], at)),
      untilFound(() => read.creditOf([session.address], at)),
    ])
    const [newest] = await Promise.all([
      // This handle hashes every payment, so it also changes when one is replaced.
      worker.balance === known.balance ? known.payslips : newestPayslips(session, head, worker),
      // An advance hands this value back to the firm, in two parts.
      isSet(headroom) &&
        headroom !== heldHeadroom &&
        session.ledger.verifyHolding({ app: session.payroll, handle: headroom }),
    ])
    heldHeadroom = headroom
    const payslips = await withEarlier(session, head, newest, wanted)
    known = { balance: worker.balance, payslips }
    const { employed, salary, limit, owed, advances, year } = worker
    // The limit, each advance and the end of a debt all raise the version. So may other changes.
    const mayHaveRepaid = isSet(worker.drawnUnder) && version >= advances + 3
    const credit = { version, headroom, limit, advances, mayHaveRepaid }
    return {
      employer: session.payroll.creator,
      employed,
      salary,
      payslips,
      owed,
      shareOwed: employed ? worker.shareOwed : 10_000,
      credit,
      year,
    }
  }
}
