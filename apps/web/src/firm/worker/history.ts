/** The events from which a worker learns who was granted its data. */

import { getAddress, parseAbi } from 'viem'
import type { History } from '../../payroll/disclosures.ts'
import { asAnyone } from '../client.ts'
import { describePeriod } from '../figures.ts'
import { followDisclosuresBeforeMove } from '../predecessor.ts'
import type { Account } from './account.ts'

/** More than any worker has. */
const ALL = 2 ** 31

const [taxGranted, ...auditEvents] = parseAbi([
  'event TaxAuthorityGranted(address indexed authority, address indexed account, uint16 year, bytes32[] figures)',
  'event AuditorGranted(address indexed auditor, uint24 indexed run, uint32 workersPaid, bytes32[] figures)',
  'event AccessRevoked(address indexed outsider, uint256 remaining)',
])

export function historyOf({ session, ask, record, summary }: Account): History {
  const { ledger, firm: address } = session
  const account = getAddress(record.account)
  const ofWorker = { address, args: { account }, strict: true } as const
  return {
    account,
    beforeMove: followDisclosuresBeforeMove(session, summary, account),
    periods: async () =>
      (await asAnyone(session)('runs', null)).map((it) => describePeriod(it.period)),
    // A grant shows only books that are final, so the final state has every payment in them.
    payments: async () =>
      (await ask('postings', ALL)).map(({ run, block }) => ({
        blockNumber: BigInt(block),
        logIndex: Number.POSITIVE_INFINITY,
        args: { run },
      })),
    taxGrants: (at) => ledger.getLogs({ ...ofWorker, event: taxGranted, ...at }),
    auditChanges: (at) => ledger.getLogs({ address, events: auditEvents, strict: true, ...at }),
  }
}
