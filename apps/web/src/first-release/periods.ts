/**
 * The names of a firm's periods. The contract answers for a name, but lists none. So each is taken
 * from a transaction that paid for it, and believed only if the contract agrees.
 */

import { getNewestBlock, readNewest, untilFound } from '@veilpay/sdk'
import {
  BlockNotFoundError,
  decodeFunctionData,
  getAbiItem,
  type Hex,
  hexToString,
  TransactionNotFoundError,
  toFunctionSelector,
  zeroHash,
} from 'viem'
import { payrollAbi } from '../payroll/abi.ts'
import { type Amounts, payrollOf } from '../payroll/contract.ts'
import { isLost, type Located, logsIn } from '../payroll/logs.ts'
import type { Session } from '../session.ts'

const PAY = getAbiItem({ abi: payrollAbi, name: 'payFromFile' })

type RunRecord = { run: number; period: number; paidAt: number; totals: Amounts }

/** A period goes by the number of its first run. */
export const periodOf = ({ run, period }: RunRecord) => period || run

/** The first run of the period with this name, or 0. */
const periodNamed = (session: Session, name: Hex): Promise<number> =>
  readNewest(session.ledger, 'latest', (at) => payrollOf(session).read.periodNamed([name], at))

async function nameIn({ ledger }: Session, { transactionHash: hash, blockHash }: Located) {
  const { input } = await untilFound(() =>
    ledger.getTransaction({ hash }).catch((error: unknown) => {
      throw error instanceof TransactionNotFoundError
        ? new BlockNotFoundError({ blockHash })
        : error
    }),
  )
  try {
    // A smart account wraps the call in one of its own.
    const data: Hex = `0x${input.slice(input.indexOf(toFunctionSelector(PAY).slice(2)))}`
    return decodeFunctionData({ abi: [PAY], data }).args[2].periodName
  } catch {
    return zeroHash
  }
}

/** Most often the last batch has it. But a run may be resumed without its name. */
async function findName(session: Session, record: RunRecord): Promise<string | null> {
  const { ledger, firm } = session
  const { run } = record
  const tip = await getNewestBlock(ledger, 'latest')
  const query = { address: firm, abi: payrollAbi, eventName: 'BatchPaid', strict: true } as const
  for (let block = record.paidAt; block !== 0; ) {
    const [batch] = await logsIn(session, tip, [BigInt(block)], (at) =>
      ledger.getContractEvents({ ...query, args: { run }, ...at }),
    )
    if (!batch) throw new Error(`The ledger did not show a batch of run ${run}. Try again.`)
    const name = await nameIn(session, batch)
    if (name !== zeroHash && (await periodNamed(session, name)) === periodOf(record))
      return hexToString(name, { size: 32 }).replace(/[^a-z0-9]/gi, '-')
    block = batch.args.previousPaidAt
  }
  return null
}

/** A key includes the run's total, whose handle hashes its payments. So no reorganization outdates one. */
const known = new Map<string, string | null>()

/** The name that a run gave its period. There is none, too, if the ledger has lost the run's blocks. */
async function nameGivenBy(session: Session, record: RunRecord): Promise<string | null> {
  const key = `${session.firm} ${record.run} ${record.totals.gross}`
  try {
    if (!known.has(key)) known.set(key, await findName(session, record))
  } catch (error) {
    if (!isLost(error)) throw error
  }
  return known.get(key) ?? null
}

/** The name of the period that a run paid for, if it has one. */
export async function periodNameOf(session: Session, run: number): Promise<string | null> {
  const { read } = payrollOf(session)
  const [namesPeriods, record] = await readNewest(session.ledger, 'latest', (at) =>
    Promise.all([read.namesPeriods(at), read.runOf([run], at)]),
  )
  if (!namesPeriods) return null
  const first = periodOf({ ...record, run })
  const name = await nameGivenBy(session, { ...record, run })
  return name ?? (first === run ? null : periodNameOf(session, first))
}
