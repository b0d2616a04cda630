/** The worker's page for a firm that runs on payroll's Rust client. */

import { useMemo, useState } from 'preact/hooks'
import { type Address, getAddress, isAddressEqual, type LocalAccount } from 'viem'
import type { Session } from '../../session.ts'
import { POLL_MS } from '../../site.ts'
import { EarlierPurseCard, PurseCard } from '../../token/PurseCard.tsx'
import { TokenCard } from '../../token/TokenCard.tsx'
import { useLoad, usePoll, useTask } from '../../ui/hooks.ts'
import { Card, Failure, Notice } from '../../ui/parts.tsx'
import { ReadersCard } from '../../ui/ReadersCard.tsx'
import { hasCode } from '../accounts.ts'
import {
  asAnyone,
  asWorker,
  deriveReaders,
  deriveReaderTwice,
  type Readers,
  readerAmong,
} from '../client.ts'
import { EarlierReader } from '../EarlierReader.tsx'
import { Origin } from '../Origin.tsx'
import { readPayees } from '../payees.ts'
import { useSummary } from '../useSummary.ts'
import { AdvanceCard } from './AdvanceCard.tsx'
import type { Account } from './account.ts'
import { historyOf } from './history.ts'
import { MoneyCards } from './MoneyCards.tsx'
import { PayslipCard } from './PayslipCard.tsx'
import { RecoverCard, RecoveryAddressCard } from './RecoveryCards.tsx'

export function PayPage({ session }: { session: Session }) {
  const { summary, error } = useSummary(session, 2 * POLL_MS)
  const [colleague, setColleague] = useState<Address>()
  if (!summary) return error ? <Failure error={error} /> : <p class="muted">Reading the ledger…</p>
  return (
    <>
      <Origin summary={summary} />
      {colleague && (
        <div class="row apart on-screen">
          <span>
            This is the pay of <code>{getAddress(colleague)}</code>, which you have taken over.
          </span>
          <button type="button" onClick={() => setColleague(undefined)}>
            Back to my own pay
          </button>
        </div>
      )}
      <Pay
        key={colleague ?? 'own'}
        session={session}
        summary={summary}
        hiredAs={colleague}
        error={error}
      />
      {/* It outlives the change of page that its own first step brings about. */}
      <div class="narrow on-screen">
        <RecoverCard session={session} onRecovered={setColleague} />
      </div>
    </>
  )
}

type Visit = Pick<Account, 'session' | 'summary'>

function Pay({ session, summary, hiredAs, error }: Visit & { hiredAs?: Address; error: unknown }) {
  const ask = useMemo(() => asWorker(session, undefined, hiredAs), [session])
  const { data: record, ...polled } = usePoll(() => ask('record', null), 2 * POLL_MS, [ask])
  const failure = error ?? polled.error
  if (record === undefined)
    return failure ? <Failure error={failure} /> : <p class="muted">Reading the ledger…</p>
  return (
    <>
      <Failure error={failure} />
      {record === null ? (
        <NotHired session={session} summary={summary} />
      ) : isAddressEqual(record.owner, session.address) ? (
        <Reading session={session} ask={ask} summary={summary} record={record} />
      ) : (
        <div class="stack narrow">
          <Notice tone="warn">
            Your recovery address, <code>{getAddress(record.owner)}</code>, has taken over. Sign in
            with that. If it has pay of its own here, then enter this address under “Have you lost a
            key?”.
          </Notice>
          {summary.token && <PurseCard session={session} address={summary.token} />}
        </div>
      )}
    </>
  )
}

function NotHired({ session, summary: { token, terms_version } }: Visit) {
  const payees = useLoad(async () => (token ? readPayees(session) : []), [terms_version])
  const typo = useLoad(() => asAnyone(session)('mistyped', session.address), [terms_version])
  return (
    <div class="stack narrow">
      <Failure error={payees.error ?? typo.error} />
      {typo.result && (
        <Notice tone="warn">
          This firm hired <code>{getAddress(typo.result)}</code>, which is your address mistyped. To
          make its pay yours, enter that under “Have you lost a key?”.
        </Notice>
      )}
      {payees.result?.some((it) => isAddressEqual(it, session.address)) ? (
        <Notice tone="info">You are a payee of what this firm withholds.</Notice>
      ) : (
        payees.result &&
        !typo.result && (
          <Notice tone="info">
            This firm has not hired you. Give your employer this address:{' '}
            <code>{session.address}</code>
          </Notice>
        )
      )}
      <PurseCard session={session} address={token ?? undefined} />
    </div>
  )
}

/** Key nodes take only a key's signature, so a contract wallet reads through a key that it derives. */
function Reading(account: Account) {
  const { session, record } = account
  const isOwnKey = isAddressEqual(record.reader, session.address)
  const isWallet = useLoad(() => hasCode(session, session.address), [])
  const unlocking = useTask<{ reader: LocalAccount; readers: Readers }>()
  const { reader, readers } = unlocking.result ?? {}
  const askWithReader = useMemo(() => reader && asWorker(session, reader, record.account), [reader])
  if (isOwnKey && !isWallet.result) return <Cards {...account} />

  async function settleOn(reader: LocalAccount, readers: Readers, signal: AbortSignal) {
    const ask = asWorker(session, reader, record.account)
    // For its present owner, that names the reader, and fetches the tokens of the former ones.
    const naming = { lost: record.account, reader: reader.address, are_lost: false }
    if (!isAddressEqual(reader.address, record.reader)) await ask('recover', naming, { signal })
    // Or its tokens would be out of reach once the wallet has another signer.
    if (account.summary.token && isAddressEqual(record.account, session.address))
      await ask('declare_reader', null, { signal })
    return { reader, readers }
  }
  if (askWithReader && reader && readers && isAddressEqual(reader.address, record.reader)) {
    const replace = () =>
      unlocking.start(async (_, signal) =>
        settleOn(await deriveReaderTwice(session, readers), readers, signal),
      )
    return (
      <>
        <EarlierReader readers={readers} reader={reader} onReplace={replace} />
        <Cards {...account} ask={askWithReader} reader={reader} readers={readers} />
      </>
    )
  }

  const unlock = () =>
    unlocking.start(async (_, signal) => {
      const readers = await deriveReaders(session)
      const reader = readerAmong(readers, record.reader)
      if (isAddressEqual(reader.address, record.reader)) return settleOn(reader, readers, signal)
      const question = `Another key reads your pay now. Have this one read it instead, and hold your money? What was collected on the command line stays with ${getAddress(record.reader)}.`
      if (!isOwnKey && !confirm(question))
        throw new Error(`Your pay is read by the key of ${getAddress(record.reader)}.`)
      return settleOn(await deriveReaderTwice(session, readers), readers, signal)
    })
  return (
    <div class="narrow">
      <Card title="Open your pay">
        <p>
          {isOwnKey
            ? 'Your wallet is a contract, and needs a key that reads for it. Setting that up takes two signatures and up to two transactions, once.'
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

function Cards(account: Account & { reader?: LocalAccount; readers?: Readers }) {
  const { session, summary, record, readers } = account
  return (
    <>
      <p class="in-print">To print a payslip, first press “Full payslip”.</p>
      <div class="columns private">
        <PayslipCard {...account} />
        <div class="stack">
          {summary.token && <MoneyCards {...account} />}
          {summary.token && readers && (
            <EarlierPurseCard
              session={session}
              readers={readers}
              inUse={record.reader}
              address={summary.token}
            />
          )}
          <AdvanceCard {...account} />
          {!summary.token && <TokenCard visitor={session} />}
          <ReadersCard session={session} history={historyOf(account)} />
          <RecoveryAddressCard {...account} />
        </div>
      </div>
    </>
  )
}
