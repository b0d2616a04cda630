/** The worker's page for a firm that runs on payroll's Rust client. */

import { useMemo } from 'preact/hooks'
import { getAddress, isAddressEqual, type LocalAccount } from 'viem'
import { isContract } from '../../payroll/rules.ts'
import type { Session } from '../../session.ts'
import { POLL_MS } from '../../site.ts'
import { TokenCard } from '../../token/TokenCard.tsx'
import { useLoad, usePoll, useTask } from '../../ui/hooks.ts'
import { Card, Failure, Notice } from '../../ui/parts.tsx'
import { ReadersCard } from '../../ui/ReadersCard.tsx'
import { asWorker, deriveReader, deriveReaderTwice } from '../client.ts'
import { Origin } from '../Origin.tsx'
import { useSummary } from '../useSummary.ts'
import { AdvanceCard } from './AdvanceCard.tsx'
import type { Account } from './account.ts'
import { historyOf } from './history.ts'
import { MoneyCards } from './MoneyCards.tsx'
import { PayslipCard } from './PayslipCard.tsx'
import { RecoverCard, RecoveryAddressCard } from './RecoveryCards.tsx'

export function PayPage({ session }: { session: Session }) {
  const { summary, error } = useSummary(session, 2 * POLL_MS)
  const ask = useMemo(() => asWorker(session), [session])
  const { data: record, ...polled } = usePoll(() => ask('record', null), 2 * POLL_MS, [ask])
  const failure = error ?? polled.error
  if (!summary || record === undefined)
    return failure ? <Failure error={failure} /> : <p class="muted">Reading the ledger…</p>
  return (
    <>
      <Origin summary={summary} />
      <Failure error={failure} />
      {record === null ? (
        <div class="stack narrow">
          <Notice tone="info">
            This firm has not hired you. Give your employer this address:{' '}
            <code>{session.address}</code>
          </Notice>
          <TokenCard visitor={session} address={summary.token ?? undefined} />
          <RecoverCard ask={ask} />
        </div>
      ) : isAddressEqual(record.owner, session.address) ? (
        <Reading session={session} ask={ask} summary={summary} record={record} />
      ) : (
        <div class="stack narrow">
          <Notice tone="warn">
            Your recovery address, <code>{getAddress(record.owner)}</code>, has taken over. Sign in
            with that.
          </Notice>
          {summary.token && <TokenCard visitor={session} address={summary.token} />}
        </div>
      )}
    </>
  )
}

/** Key nodes take only a key's signature, so a contract wallet reads through a key that it derives. */
function Reading(account: Account) {
  const { session, record } = account
  const isOwnKey = isAddressEqual(record.reader, session.address)
  const hasCode = useLoad(
    async () => isContract((await session.ledger.getCode({ address: session.address })) ?? '0x'),
    [],
  )
  const unlocking = useTask<LocalAccount>()
  const reader = unlocking.result
  const askWithReader = useMemo(() => reader && asWorker(session, reader), [reader])
  if (isOwnKey && !hasCode.result) return <Cards {...account} />
  if (askWithReader && reader && isAddressEqual(reader.address, record.reader))
    return <Cards {...account} ask={askWithReader} reader={reader} />

  const unlock = () =>
    unlocking.start(async (_, signal) => {
      const reader = await (isOwnKey ? deriveReaderTwice : deriveReader)(session)
      if (isAddressEqual(reader.address, record.reader)) return reader
      if (!isOwnKey && !confirm('Another key reads your pay now. Have this one read it instead?'))
        throw new Error(`Your pay is read by the key of ${getAddress(record.reader)}.`)
      const keys = { reader: reader.address, recovery: record.recovery }
      await asWorker(session, reader)('set_keys', keys, { signal })
      return reader
    })
  return (
    <div class="narrow">
      <Card title="Open your pay">
        <p>
          {isOwnKey
            ? 'Your wallet is a contract, and needs a key that reads for it. Setting that up takes two signatures and a transaction, once.'
            : 'One signature gives this tab the key that reads your pay.'}
        </p>
        <Failure error={unlocking.error} />
        <button
          type="button"
          class="primary"
          disabled={unlocking.busy || !!reader}
          onClick={unlock}
        >
          Sign
        </button>
      </Card>
    </div>
  )
}

function Cards(account: Account & { reader?: LocalAccount }) {
  const { session, summary } = account
  return (
    <>
      <p class="in-print">To print a payslip, first press “Full payslip”.</p>
      <div class="columns private">
        <PayslipCard {...account} />
        <div class="stack">
          {summary.token && <MoneyCards {...account} />}
          <AdvanceCard {...account} />
          {!summary.token && <TokenCard visitor={session} />}
          <ReadersCard session={session} history={historyOf(account)} />
          <RecoveryAddressCard {...account} />
        </div>
      </div>
    </>
  )
}
