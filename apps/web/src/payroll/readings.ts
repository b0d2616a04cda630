/** The requests on the ledger that named a worker's handles. */

import { decryptionAbi, getNewestBlock, type Handle, untilFound } from '@veilpay/sdk'
import { type Address, type Hex, isAddressEqual } from 'viem'
import type { Session } from '../session.ts'
import { payrollAbi } from './abi.ts'
import { payrollOf } from './contract.ts'
import { followLogs, logsIn } from './logs.ts'
import { timeOf } from './payslips.ts'
import type { WorkerRecord } from './worker.ts'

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
async function readTaxCopies(session: Session) {
  const head = await getNewestBlock(session.ledger, 'latest')
  const heights = await untilFound(() =>
    payrollOf(session).read.disclosureBlocks([session.address], { blockHash: head.hash }),
  )
  const grants = await logsIn(session, head, heights, (at) =>
    session.ledger.getContractEvents({
      address: session.firm,
      abi: payrollAbi,
      eventName: 'TaxAuthorityGranted',
      args: { worker: session.address },
      strict: true,
      ...at,
    }),
  )
  return grants.flatMap(({ args: { year, figures } }) =>
    figures.map((handle) => [handle, `taxes of ${year}`] as const),
  )
}

/**
 * The allowed requests since block `start` that named this worker's data, newest first.
 * They are sifted here, so the ledger does not learn whose handles are being looked for.
 */
export function followReadings(session: Session, worker: WorkerRecord, start: bigint) {
  const own = describeHandles(worker)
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
      if (logs.length === 0) return []
      // After the requests, so that every copy which they name is known.
      const mine = new Map([...own, ...(await readTaxCopies(session))])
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
