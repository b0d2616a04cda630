/** What the ledger says in public about a firm: who works there, its runs, debts and auditors. */

import type { Handle } from '@veilpay/sdk'
import { type Address, getAbiItem } from 'viem'
import type { Session } from '../session.ts'
import { payrollAbi } from './abi.ts'
import { type Amounts, payrollOf } from './contract.ts'
import { followLogs } from './logs.ts'

export type Run = { run: number; workersPaid: number; totals: Amounts; treasury: Handle }

export type Firm = {
  employer: Address
  salaries: Map<Address, Handle>
  /** Newest first. */
  runs: Run[]
  /** The copies of runs that each auditor may read, as they stood when they were granted. */
  auditors: Map<Address, Map<number, Run>>
  /** What each dismissed worker owes in advances. */
  debts: Map<Address, Handle>
  treasury: Handle
}

const events = [
  getAbiItem({ abi: payrollAbi, name: 'Hired' }),
  getAbiItem({ abi: payrollAbi, name: 'SalaryChanged' }),
  getAbiItem({ abi: payrollAbi, name: 'Dismissed' }),
  getAbiItem({ abi: payrollAbi, name: 'BatchPaid' }),
  getAbiItem({ abi: payrollAbi, name: 'DebtCharged' }),
  getAbiItem({ abi: payrollAbi, name: 'DebtClosed' }),
  getAbiItem({ abi: payrollAbi, name: 'AuditorGranted' }),
  getAbiItem({ abi: payrollAbi, name: 'AccessRevoked' }),
] as const

export function followFirm(session: Session): () => Promise<Firm> {
  const readLogs = followLogs(
    session,
    session.network.deployedAt,
    (range) => session.ledger.getLogs({ address: session.firm, events, strict: true, ...range }),
    (logs) => logs,
  )
  return async () => {
    const { read } = payrollOf(session)
    const [employer, treasury, logs] = await Promise.all([
      read.employer(),
      read.treasury(),
      readLogs(),
    ])
    const salaries: Firm['salaries'] = new Map()
    const auditors: Firm['auditors'] = new Map()
    const debts: Firm['debts'] = new Map()
    const runs = new Map<number, Run>()
    for (const { eventName, args } of logs) {
      if (eventName === 'Hired' || eventName === 'SalaryChanged')
        salaries.set(args.worker, args.salary)
      if (eventName === 'Dismissed') salaries.delete(args.worker)
      if (eventName === 'BatchPaid') runs.set(args.run, args)
      if (eventName === 'DebtCharged') debts.set(args.worker, args.owed)
      if (eventName === 'DebtClosed' || eventName === 'Hired') debts.delete(args.worker)
      if (eventName === 'AuditorGranted') {
        const [gross, federal, state, social, retirement, net, treasury] = args.figures
        const totals = { gross, federal, state, social, retirement, net }
        const copy = { run: args.run, workersPaid: args.workersPaid, totals, treasury }
        auditors.set(args.auditor, new Map(auditors.get(args.auditor)).set(args.run, copy))
      }
      if (eventName === 'AccessRevoked' && args.remaining === 0n) auditors.delete(args.reader)
    }
    return {
      employer,
      salaries,
      auditors,
      debts,
      treasury,
      runs: [...runs.values()].sort((a, b) => b.run - a.run),
    }
  }
}
