/** What the ledger says in public about a firm: who works there, its runs and its auditors. */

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
  /** The runs that each auditor may read. */
  auditors: Map<Address, Set<number>>
}

const events = [
  getAbiItem({ abi: payrollAbi, name: 'Hired' }),
  getAbiItem({ abi: payrollAbi, name: 'SalaryChanged' }),
  getAbiItem({ abi: payrollAbi, name: 'Dismissed' }),
  getAbiItem({ abi: payrollAbi, name: 'BatchPaid' }),
  getAbiItem({ abi: payrollAbi, name: 'AuditorGranted' }),
  getAbiItem({ abi: payrollAbi, name: 'AccessRevoked' }),
] as const

export function followFirm(session: Session): () => Promise<Firm> {
  const readLogs = followLogs(session, session.network.deployedAt, (range) =>
    session.ledger.getLogs({ address: session.firm, events, strict: true, ...range }),
  )
  return async () => {
    const [employer, logs] = await Promise.all([payrollOf(session).read.employer(), readLogs()])
    const salaries: Firm['salaries'] = new Map()
    const auditors: Firm['auditors'] = new Map()
    const runs = new Map<number, Run>()
    for (const { eventName, args } of logs) {
      if (eventName === 'Hired' || eventName === 'SalaryChanged')
        salaries.set(args.worker, args.salary)
      if (eventName === 'Dismissed') salaries.delete(args.worker)
      if (eventName === 'BatchPaid') runs.set(args.run, args)
      if (eventName === 'AuditorGranted')
        auditors.set(args.auditor, (auditors.get(args.auditor) ?? new Set<number>()).add(args.run))
      if (eventName === 'AccessRevoked' && args.remaining === 0n) auditors.delete(args.reader)
    }
    return { employer, salaries, auditors, runs: [...runs.values()].sort((a, b) => b.run - a.run) }
  }
}
