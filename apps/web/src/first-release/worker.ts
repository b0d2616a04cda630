/** A worker's handles on the ledger. */

import { getNewestBlock, type Handle, untilFound } from '@veilpay/sdk'
import type { Address } from 'viem'
import { payrollOf } from '../payroll/contract.ts'
import { newestPayslips, type Payslip, withEarlier } from '../payroll/payslips.ts'
import type { Session } from '../session.ts'

export type WorkerRecord = {
  employer: Address
  employed: boolean
  salary: Handle
  /** The tax year of the newest payslip. */
  year: number
  hasDebt: boolean
  /** In advances. The employer may read it once the worker is dismissed. */
  owed: Handle
  /** The basis points of that which instalments have left. */
  shareOwed: number
  /** Newest first, and only as many as were asked for. */
  payslips: Payslip[]
}

/** `wanted` is how many payslips to list. One that was read is not read again. */
export function followWorker(session: Session): (wanted: number) => Promise<WorkerRecord> {
  const { read } = payrollOf(session)
  let known: { balance?: Handle; payslips: Payslip[] } = { payslips: [] }
  return async (wanted) => {
    const head = await getNewestBlock(session.ledger, 'latest')
    const at = { blockHash: head.hash }
    const worker = await untilFound(() => read.workerOf([session.address], at))
    // This handle hashes every payment, so it also changes when one is replaced.
    const isKnown = worker.balance === known.balance
    const newest = isKnown ? known.payslips : await newestPayslips(session, head, worker)
    const payslips = await withEarlier(session, head, newest, wanted)
    known = { balance: worker.balance, payslips }
    const { employed, salary, owed, advances, year } = worker
    return {
      employer: session.payroll.creator,
      employed,
      salary,
      payslips,
      owed,
      shareOwed: employed ? worker.shareOwed : 10_000,
      hasDebt: advances > 0,
      year,
    }
  }
}
