/** The requests on the ledger that named a copy of a worker's data. */

import { decryptionAbi } from '@veilpay/sdk'
import type { Address, Hex } from 'viem'
import type { Session } from '../session.ts'
import type { Disclosure } from './disclosures.ts'
import { followLogs } from './logs.ts'
import { timeOf } from './payslips.ts'

export type Reading = { id: Hex; reader: Address; at: Date; what: string[] }

/**
 * Returns a function that lists every allowed request for these copies, newest first. None is older
 * than its copy. They are sifted here, so the ledger does not learn which handles are looked for.
 */
export function followReadings(session: Session, disclosures: Disclosure[]) {
  if (disclosures.length === 0) return async (): Promise<Reading[]> => []
  const copies = new Map(
    disclosures.flatMap(({ handles, what }) => handles.map((it) => [it, what])),
  )
  const read = followLogs(
    session,
    disclosures.map(({ block }) => block).reduce((a, b) => (a < b ? a : b)),
    (range) =>
      session.ledger.getContractEvents({
        address: session.network.contracts.decryption,
        abi: decryptionAbi,
        eventName: 'Requested',
        strict: true,
        ...range,
      }),
    (logs) => {
      const readings = logs
        .filter(({ args }) => args.handles.some((handle) => copies.has(handle)))
        .map(
          async ({ args: { id, reader, handles }, blockHash }): Promise<Reading> => ({
            id,
            reader,
            at: await timeOf(session, blockHash),
            what: [...new Set(handles.flatMap((handle) => copies.get(handle) ?? []))],
          }),
        )
      return Promise.all(readings)
    },
  )
  return async () => (await read()).toReversed()
}
