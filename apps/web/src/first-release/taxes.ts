/** Each worker's gross and three taxes for a year, which is all that an old firm shows anybody else. */

import { getNewestBlock, type Handle, readNewest } from '@veilpay/sdk'
import type { Address } from 'viem'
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
const workersOf = (paid: Paid[]) => paid.map((it) => it.worker)
const readingOf = (paid: Paid[], signal: AbortSignal) => {
  const grants = paid.map((it) => it.sums)
  return { handles: grants.flat(), grants, signal }
}

/** Everyone who was paid in that year, once the employer may read their sums. */
async function prepare(session: Session, year: number, signal: AbortSignal): Promise<Paid[]> {
  const { read, write } = payrollOf(session)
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
  const receipts = []
  for (const paid of inBatches(everyone, WORKERS_PER_CALL)) {
    signal.throwIfAborted()
    receipts.push(await included(session, () => write.prepareTaxes([year, workersOf(paid)])))
  }
  await Promise.all(receipts.map((it) => finalized(session, it)))
  return everyone
}

export async function openTaxes(session: Session, year: number, signal: AbortSignal) {
  const paid = await prepare(session, year, signal)
  const values = paid.length > 0 ? await session.wallet.decrypt(readingOf(paid, signal)) : []
  return paid.map(({ worker }, i) => ({ worker, micros: values.slice(4 * i, 4 * i + 4) }))
}

/** Gives the workers whose sums were granted. */
export async function grantTaxes(
  session: Session,
  authority: Address,
  year: number,
  signal: AbortSignal,
): Promise<Address[]> {
  const { read, write } = payrollOf(session)
  const revocations = await readNewest(session.ledger, 'latest', (at) =>
    read.revocationsOf([authority], at),
  )
  const everyone = await prepare(session, year, signal)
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
  return workersOf(everyone)
}

/** The signed-in authority's copy. It has no `micros` if it was not granted, and is `null` if the worker had no pay. */
export async function openCopy(
  session: Session,
  worker: Address,
  year: number,
  signal: AbortSignal,
) {
  const { ledger, firm, address: authority } = session
  const { read } = payrollOf(session)
  const [[gross], grantedAt, held, { paidAt }] = await readNewest(ledger, 'finalized', (at) =>
    Promise.all([
      read.taxesOf([worker, year], at),
      read.taxesDisclosedAt([authority, worker, year], at),
      read.disclosedTo([authority], at),
      read.workerOf([worker], at),
    ]),
  )
  if (!isSet(gross)) return null
  if (grantedAt === 0n || held === 0n) return {}
  const query = { address: firm, abi: payrollAbi, eventName: 'TaxAuthorityGranted' } as const
  const grants = await logsIn(session, await getNewestBlock(ledger, 'latest'), [grantedAt], (at) =>
    ledger.getContractEvents({ ...query, args: { authority, worker }, strict: true, ...at }),
  )
  const handles = grants.findLast((it) => it.args.year === year)?.args.figures
  if (!handles) throw new Error('The ledger did not show that grant. Try again.')
  const micros = await session.wallet.decrypt({ handles, grants: [], expected: COPY_LIMB, signal })
  return { micros, wasPaidSince: paidAt >= grantedAt }
}
