/** The events from which a worker learns who was granted its data. */

import { getAddress, parseAbi } from 'viem'
import type { History } from '../../payroll/disclosures.ts'
import { asAnyone } from '../client.ts'
import { describePeriod } from '../figures.ts'
import { followDisclosuresBeforeMove } from '../predecessor.ts'
import type { Account } from './account.ts'

const [paid, reversed, taxGranted, ...auditEvents] = parseAbi([
  'event Paid(uint24 indexed run, address indexed account, uint16 index, uint40 previousPaidAt, bytes32[] payslip, bytes note)',
  'event Reversed(uint24 indexed run, address indexed account, uint16 index, uint40 previousPaidAt, bytes32[] payslip, bytes note)',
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
    lastPaidAt: async () => BigInt((await ask('record', null))?.paid_at ?? 0),
    async postings(at) {
      const [payments, reversals] = await Promise.all([
        ledger.getLogs({ ...ofWorker, event: paid, ...at }),
        ledger.getLogs({ ...ofWorker, event: reversed, ...at }),
      ])
      return [...payments, ...reversals].sort((a, b) => a.logIndex - b.logIndex)
    },
    taxGrants: (at) => ledger.getLogs({ ...ofWorker, event: taxGranted, ...at }),
    auditChanges: (at) => ledger.getLogs({ address, events: auditEvents, strict: true, ...at }),
  }
}
