/** A worker's handles on the ledger, and the requests that named them. */

import {
  type BlockId,
  decryptionAbi,
  getAncestorHash,
  getNewestBlock,
  type Handle,
  untilFound,
} from '@veilpay/sdk'
import { type Address, type Hash, type Hex, isAddressEqual } from 'viem'
import type { Session } from '../session.ts'
import { payrollAbi } from './abi.ts'
import { AMOUNT_NAMES, type Amounts, isSet, payrollOf } from './contract.ts'
import { followLogs } from './logs.ts'

export type Payslip = {
  run: number
  paidAt: Date
  amounts: Amounts
  yearToDate: Amounts
  balance: Handle
  bonusToDate: Handle
}

export type Credit = {
  version: bigint
  headroom: Handle
  limit: Handle
  /** How many were settled since the last pay. */
  advances: number
}

export type WorkerRecord = {
  employer: Address
  employed: boolean
  salary: Handle
  credit: Credit
  /** In advances. The employer may read it once the worker is dismissed. */
  owed: Handle
  /** Newest first. */
  payslips: Payslip[]
}

/** Two years of weekly pay. */
const MAX_PAYSLIPS = 104

const timeOf = async ({ ledger }: Session, blockHash: Hash) =>
  new Date(Number((await untilFound(() => ledger.getBlock({ blockHash }))).timestamp) * 1000)

/** Each payslip names the block of the one before, so none is searched for. */
async function readPayslips(
  session: Session,
  head: BlockId,
  latestPaidAt: bigint,
): Promise<Payslip[]> {
  const payslips: Payslip[] = []
  for (let block = latestPaidAt; block > 0n && payslips.length < MAX_PAYSLIPS; ) {
    const blockHash = await getAncestorHash(session.ledger, head, block)
    const [paidAt, logs] = await Promise.all([
      timeOf(session, blockHash),
      untilFound(() =>
        session.ledger.getContractEvents({
          address: session.firm,
          abi: payrollAbi,
          eventName: 'Paid',
          args: { worker: session.address },
          blockHash,
          strict: true,
        }),
      ),
    ])
    for (const { args } of logs.toReversed())
      payslips.push({ ...args.payslip, run: args.run, paidAt })
    block = logs[0]?.args.previousPaidAt ?? 0n
  }
  return payslips
}

/** The list in which a worker is granted a payslip. */
export const grantOf = ({ amounts, balance, yearToDate, bonusToDate }: Payslip): Handle[] => [
  ...AMOUNT_NAMES.map((name) => amounts[name]),
  balance,
  ...AMOUNT_NAMES.map((name) => yearToDate[name]),
  bonusToDate,
]

export function followWorker(session: Session): () => Promise<WorkerRecord> {
  const { read } = payrollOf(session)
  let payslips: Payslip[] = []
  let balance: Handle | undefined
  let heldHeadroom: Handle | undefined
  return async () => {
    const head = await getNewestBlock(session.ledger, 'latest')
    const at = { blockHash: head.hash }
    const [employer, worker, [version, headroom]] = await Promise.all([
      read.employer(),
      untilFound(() => read.workerOf([session.address], at)),
      untilFound(() => read.creditOf([session.address], at)),
    ])
    // An advance hands this value back to the firm, in two parts.
    if (isSet(headroom) && headroom !== heldHeadroom) {
      await session.ledger.verifyHolding({ app: session.payroll, handle: headroom })
      heldHeadroom = headroom
    }
    // This handle hashes every payment, so it also changes when one is replaced.
    if (worker.balance !== balance) payslips = await readPayslips(session, head, worker.paidAt)
    balance = worker.balance
    const { employed, salary, limit, owed, advances } = worker
    const credit = { version, headroom, limit, advances }
    return { employer, employed, salary, payslips, owed, credit }
  }
}

export type Reading = { id: Hex; reader: Address; isMine: boolean; at: Date; what: string[] }

function describeHandles({ salary, credit, owed, payslips }: WorkerRecord): Map<Handle, string> {
  const entries = payslips.flatMap(({ run, amounts, yearToDate, balance, bonusToDate }) => [
    ...Object.values(amounts).map((handle) => [handle, `payslip ${run}`] as const),
    [balance, 'balance'] as const,
    ...[...Object.values(yearToDate), bonusToDate].map(
      (handle) => [handle, 'year to date'] as const,
    ),
  ])
  return new Map<Handle, string>([
    ...entries,
    [salary, 'salary'],
    [credit.limit, 'credit'],
    [credit.headroom, 'credit'],
    [owed, 'advances owed'],
  ])
}

/** A tax authority opens copies, which are other handles than the worker's own. */
const followTaxCopies = (session: Session) =>
  followLogs(
    session,
    session.network.deployedAt,
    (range) =>
      session.ledger.getContractEvents({
        address: session.firm,
        abi: payrollAbi,
        eventName: 'TaxAuthorityGranted',
        args: { worker: session.address },
        strict: true,
        ...range,
      }),
    (grants) =>
      grants.flatMap(({ args: { year, figures } }) =>
        figures.map((handle) => [handle, `taxes of ${year}`] as const),
      ),
  )

/**
 * The allowed requests since block `start` that named this worker's data, newest first.
 * They are sifted here, so the ledger does not learn whose handles are being looked for.
 */
export function followReadings(session: Session, worker: WorkerRecord, start: bigint) {
  const [own, readCopies] = [describeHandles(worker), followTaxCopies(session)]
  const read = followLogs(
    session,
    start,
    (range) =>
      session.ledger.getContractEvents({
        address: session.network.contracts.decryption,
        abi: decryptionAbi,
        eventName: 'Requested',
        strict: true,
        ...range,
      }),
    async (logs) => {
      // After the requests, so that every copy which they name is known.
      const mine = new Map([...own, ...(await readCopies())])
      const readings = logs
        .filter(({ args }) => args.handles.some((handle) => mine.has(handle)))
        .map(
          async ({ args: { id, reader, handles }, blockHash }): Promise<Reading> => ({
            id,
            reader,
            isMine: isAddressEqual(reader, session.address),
            at: await timeOf(session, blockHash),
            what: [...new Set(handles.flatMap((handle) => mine.get(handle) ?? []))],
          }),
        )
      return Promise.all(readings)
    },
  )
  return async () => (await read()).toReversed()
}
