/** Each worker's gross and three taxes for a year, which is all that an old firm shows anybody else. */

import { getNewestBlock, type Handle, readNewest } from '@veilpay/sdk'
import { type Address, isAddressEqual } from 'viem'
import { payrollAbi } from '../payroll/abi.ts'
import { finalized, included, isSet, payrollOf } from '../payroll/contract.ts'
import { logsIn } from '../payroll/logs.ts'
import type { Session } from '../session.ts'
import { COPY_LIMB } from '../ui/vault.ts'
import { readMembers } from './firm.ts'

const WORKERS_PER_CALL = 32
/** So many fit Ethereum's cap on a transaction's gas. */
const WORKERS_PER_GRANT = 8

type Paid = { worker: Address; sums: readonly Handle[] }

const inBatches = <T>(list: T[], size: number) =>
  Array.from({ length: Math.ceil(list.length / size) }, (_, i) =>
    list.slice(i * size, (i + 1) * size),
  )
export const isEmployer = ({ payroll, address }: Session) =>
  isAddressEqual(payroll.creator, address)
const workersOf = (paid: Paid[]) => paid.map((it) => it.worker)
const readingOf = (paid: Paid[], signal: AbortSignal) => {
  const grants = paid.map((it) => it.sums)
  return { handles: grants.flat(), grants, signal }
}

/** Everyone who was paid in that year. */
export async function paidIn(session: Session, year: number): Promise<Paid[]> {
  const { read } = payrollOf(session)
  const everyone: Paid[] = []
  for (const members of inBatches(await readMembers(session, 'finalized'), WORKERS_PER_CALL)) {
    const all = await readNewest(session.ledger, 'finalized', (at) =>
      Promise.all(
        members.map(async ({ account: worker }) => ({
          worker,
          sums: await read.taxesOf([worker, year], at),
        })),
      ),
    )
    everyone.push(...all.filter((it) => isSet(it.sums[0])))
  }
  return everyone
}

/** The present tax year, and those before it back to one without pay. */
export async function yearsOf(session: Session): Promise<number[]> {
  const { read } = payrollOf(session)
  const years = [await readNewest(session.ledger, 'finalized', (at) => read.year(at))]
  for (let year = Math.min(...years) - 1; (await paidIn(session, year)).length > 0; year--)
    years.push(year)
  return years
}

/** Lets the employer read their sums. */
async function prepare(session: Session, year: number, everyone: Paid[], signal: AbortSignal) {
  const { write } = payrollOf(session)
  const receipts = []
  for (const paid of inBatches(everyone, WORKERS_PER_CALL)) {
    signal.throwIfAborted()
    receipts.push(await included(session, () => write.prepareTaxes([year, workersOf(paid)])))
  }
  await Promise.all(receipts.map((it) => finalized(session, it)))
}

/** Those of these workers whose year `reader` holds a copy of, each with the block of that grant. */
export async function grantsOf(
  session: Session,
  reader: Address,
  year: number,
  workers: Address[],
) {
  const { read } = payrollOf(session)
  const [revokedAt, held] = [await lastRevocation(session, reader), new Map<Address, bigint>()]
  for (const some of inBatches(workers, WORKERS_PER_CALL)) {
    const blocks = await readNewest(session.ledger, 'finalized', (at) =>
      Promise.all(some.map((worker) => read.taxesDisclosedAt([reader, worker, year], at))),
    )
    for (const [i, block] of blocks.entries())
      if (block > revokedAt) held.set(some[i] as Address, block)
  }
  return held
}

async function lastRevocation(session: Session, reader: Address): Promise<bigint> {
  const { ledger, firm } = session
  const { read } = payrollOf(session)
  const [count, blocks] = await readNewest(ledger, 'finalized', (at) =>
    Promise.all([read.revocationsOf([reader], at), read.disclosureBlocks([firm], at)]),
  )
  if (count === 0n) return 0n
  const query = { address: firm, abi: payrollAbi, eventName: 'AccessRevoked' } as const
  const logs = await logsIn(session, await getNewestBlock(ledger, 'latest'), blocks, (at) =>
    ledger.getContractEvents({ ...query, args: { reader }, strict: true, ...at }),
  )
  return logs.reduce((last, { blockNumber }) => (blockNumber > last ? blockNumber : last), 0n)
}

export async function grantTaxes(
  session: Session,
  { authority, year, everyone }: { authority: Address; year: number; everyone: Paid[] },
  signal: AbortSignal,
) {
  const { read, write } = payrollOf(session)
  const revocations = await readNewest(session.ledger, 'latest', (at) =>
    read.revocationsOf([authority], at),
  )
  await prepare(session, year, everyone, signal)
  const receipts = []
  for (const paid of inBatches(everyone, WORKERS_PER_GRANT)) {
    const carries = await session.wallet.encryptCarries({
      app: session.payroll,
      ...readingOf(paid, signal),
    })
    const grant = [authority, revocations, year, workersOf(paid), carries] as const
    receipts.push(await included(session, () => write.grantTaxAuthority(grant)))
  }
  await Promise.all(receipts.map((it) => finalized(session, it)))
}

/** The handles that the signed-in authority was granted in that block. */
async function findCopy(session: Session, worker: Address, year: number, block: bigint) {
  const { ledger, firm, address: authority } = session
  const query = { address: firm, abi: payrollAbi, eventName: 'TaxAuthorityGranted' } as const
  const grants = await logsIn(session, await getNewestBlock(ledger, 'latest'), [block], (at) =>
    ledger.getContractEvents({ ...query, args: { authority, worker }, strict: true, ...at }),
  )
  const handles = grants.findLast((it) => it.args.year === year)?.args.figures
  if (!handles) throw new Error('The ledger did not show that grant. Try again.')
  return handles
}

/** The signed-in authority's copy. It has no `micros` if it was not granted, and is `null` if the worker had no pay. */
export async function openCopy(
  session: Session,
  worker: Address,
  year: number,
  signal: AbortSignal,
) {
  const { read } = payrollOf(session)
  const [[gross], { paidAt }] = await readNewest(session.ledger, 'finalized', (at) =>
    Promise.all([read.taxesOf([worker, year], at), read.workerOf([worker], at)]),
  )
  if (!isSet(gross)) return null
  const grantedAt = (await grantsOf(session, session.address, year, [worker])).get(worker)
  if (!grantedAt) return {}
  const handles = await findCopy(session, worker, year, grantedAt)
  const micros = await session.wallet.decrypt({ handles, grants: [], expected: COPY_LIMB, signal })
  return { micros, wasPaidSince: paidAt >= grantedAt }
}
