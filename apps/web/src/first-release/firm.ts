/** What the ledger says in public about a firm: who works there, its runs, debts and auditors. */

import {
  type BlockId,
  getNewestBlock,
  type Handle,
  type NewestTag,
  readNewest,
  untilFound,
} from '@veilpay/sdk'
import { type Address, BaseError, ContractFunctionZeroDataError, getAbiItem } from 'viem'
import { payrollAbi } from '../payroll/abi.ts'
import { type Amounts, isSet, numberRuns, payrollOf } from '../payroll/contract.ts'
import { followLogs, logsIn } from '../payroll/logs.ts'
import type { Session } from '../session.ts'

/** A run's figures after one of its batches. */
export type Figures = { run: number; workersPaid: number; totals: Amounts; treasury: Handle }
/** `size` counts the workers of its file, and is 0 if it names none. */
export type Run = Figures & { size: number }

export type Firm = {
  employer: Address
  salaries: Map<Address, Handle>
  /** Newest first. */
  runs: Run[]
  /** The copies of runs that each auditor may read, as they stood when they were granted. */
  auditors: Map<Address, Map<number, Figures>>
  /** What each dismissed worker owes in advances. */
  debts: Map<Address, Handle>
  treasury: Handle
  /** A pay batch grants the treasury in a list with its run's totals, and any other change grants it alone. */
  treasuryGrants: Handle[][]
}

const MEMBERS_PER_CALL = 1000n
/** Ten years of weekly pay, in one call. `veilpay payroll totals` opens any run. */
export const RUNS_LISTED = 520n

const auditEvents = [
  getAbiItem({ abi: payrollAbi, name: 'AuditorGranted' }),
  getAbiItem({ abi: payrollAbi, name: 'AccessRevoked' }),
] as const
const events = [
  getAbiItem({ abi: payrollAbi, name: 'Hired' }),
  getAbiItem({ abi: payrollAbi, name: 'SalaryChanged' }),
  getAbiItem({ abi: payrollAbi, name: 'Dismissed' }),
  getAbiItem({ abi: payrollAbi, name: 'BatchPaid' }),
  getAbiItem({ abi: payrollAbi, name: 'DebtCharged' }),
  getAbiItem({ abi: payrollAbi, name: 'DebtClosed' }),
  ...auditEvents,
] as const

/** Everyone who was ever hired. Not all at one block, whose state a ledger keeps only briefly. */
export async function readMembers(session: Session, tag: NewestTag) {
  const { read } = payrollOf(session)
  const members = []
  for (let first = 0n; BigInt(members.length) === first; first += MEMBERS_PER_CALL)
    members.push(
      ...(await readNewest(session.ledger, tag, (at) =>
        read.members([first, MEMBERS_PER_CALL], at),
      )),
    )
  return members
}

/** The firm at a final block, from the contract's state, so that no history is searched. */
async function readSnapshot(session: Session, block: BlockId) {
  const { read } = payrollOf(session)
  const at = { blockHash: block.hash }
  const readAudits = async () =>
    logsIn(
      session,
      block,
      await untilFound(() => read.disclosureBlocks([session.firm], at)),
      (at) =>
        session.ledger.getLogs({ address: session.firm, events: auditEvents, strict: true, ...at }),
    )
  try {
    const [members, [numbers, records], audits] = await Promise.all([
      // A page from a later block does as well: applying an event that it shows changes nothing.
      readMembers(session, 'finalized'),
      untilFound(() => read.recentRuns([RUNS_LISTED], at)),
      readAudits(),
    ])
    return { members, runs: numberRuns(numbers, records), audits }
  } catch (error) {
    // The firm's creation is not final yet.
    if (error instanceof BaseError && error.walk((e) => e instanceof ContractFunctionZeroDataError))
      return { members: [], runs: [], audits: [] }
    throw error
  }
}

/** As they stand now. One that a reorganization has just dropped is left out. */
async function readRuns(session: Session, numbers: number[]): Promise<Run[]> {
  if (numbers.length === 0) return []
  const { read } = payrollOf(session)
  const records = await readNewest(session.ledger, 'latest', (at) =>
    Promise.all(numbers.map((run) => read.runOf([run], at))),
  )
  return numberRuns(numbers, records).filter(({ workersPaid }) => workersPaid > 0)
}

async function startFollowing(session: Session) {
  const finalized = await getNewestBlock(session.ledger, 'finalized')
  const readLogs = followLogs(
    session,
    finalized.number + 1n,
    (range) => session.ledger.getLogs({ address: session.firm, events, strict: true, ...range }),
    (logs) => logs,
  )
  return { ...(await readSnapshot(session, finalized)), readLogs }
}

/** Each call applies, to a snapshot that the first one takes, the events that have followed it. */
export function followFirm(session: Session): () => Promise<Firm> {
  let start: Awaited<ReturnType<typeof startFollowing>> | undefined
  return async () => {
    start ??= await startFollowing(session)
    const { members, runs: earlier, audits, readLogs } = start
    const { read } = payrollOf(session)
    const treasury = await readNewest(session.ledger, 'latest', (at) => read.treasury(at))
    // After the treasury, so that they hold the batch that granted it.
    const logs = await readLogs().catch((error: unknown) => {
      // A stranger's logs can make these blocks too full to search, ever. A new snapshot is past them.
      start = undefined
      throw error
    })
    const batches = logs.flatMap((log) => (log.eventName === 'BatchPaid' ? log.args : []))
    const treasuryGrants = [...earlier, ...batches]
      .filter((run) => run.treasury === treasury)
      .map(({ totals }) => [...Object.values(totals), treasury])
    // A batch's event does not say how many workers its run has yet to pay.
    const later = await readRuns(session, [...new Set(batches.map(({ run }) => run))])
    const salaries: Firm['salaries'] = new Map()
    const auditors: Firm['auditors'] = new Map()
    const debts: Firm['debts'] = new Map()
    const runs = new Map<number, Run>([...earlier, ...later].map((run) => [run.run, run]))
    for (const { account, salary, owed } of members) {
      if (isSet(salary)) salaries.set(account, salary)
      if (isSet(owed)) debts.set(account, owed)
    }
    for (const { eventName, args } of [...audits, ...logs]) {
      if (eventName === 'Hired' || eventName === 'SalaryChanged')
        salaries.set(args.worker, args.salary)
      if (eventName === 'Dismissed') salaries.delete(args.worker)
      if (eventName === 'DebtCharged') debts.set(args.worker, args.owed)
      if (eventName === 'DebtClosed') debts.delete(args.worker)
      if (eventName === 'AuditorGranted') {
        const [gross, federal, state, social, retirement, net, treasury] = args.figures
        const totals = { gross, federal, state, social, retirement, net }
        const copy = { run: args.run, workersPaid: args.workersPaid, totals, treasury }
        auditors.set(args.auditor, new Map(auditors.get(args.auditor)).set(args.run, copy))
      }
      if (eventName === 'AccessRevoked' && args.remaining === 0n) auditors.delete(args.reader)
    }
    return {
      employer: session.payroll.creator,
      salaries,
      auditors,
      debts,
      treasury,
      treasuryGrants,
      runs: [...runs.values()].sort((a, b) => b.run - a.run),
    }
  }
}
