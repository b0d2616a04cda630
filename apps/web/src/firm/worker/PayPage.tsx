/** The worker's page for a firm that runs on payroll's Rust client. */

import type { ComponentChildren } from 'preact'
import { useMemo, useState } from 'preact/hooks'
import { type Address, getAddress, isAddressEqual } from 'viem'
import { WordsCard } from '../../keys/KeyCards.tsx'
import type { Session } from '../../session.ts'
import { POLL_MS } from '../../site.ts'
import { TokenCard } from '../../token/TokenCard.tsx'
import { useLoad, usePoll } from '../../ui/hooks.ts'
import { Failure, Notice } from '../../ui/parts.tsx'
import { ReadersCard } from '../../ui/ReadersCard.tsx'
import { asAnyone, asWorker } from '../client.ts'
import { Origin } from '../Origin.tsx'
import { readPayees } from '../payees.ts'
import { Revival } from '../Revival.tsx'
import { useSummary } from '../useSummary.ts'
import { WalletSignIn } from '../WalletSignIn.tsx'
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
        <Folded session={session} summary="Take over from another key">
          <RecoverCard session={session} token={summary.token} onRecovered={setColleague} />
        </Folded>
      </div>
    </>
  )
}

type FoldedProps = { session: Session; summary: string; children: ComponentChildren }

/** For what a worker who has its 12 words seldom needs. */
function Folded({ session, summary, children }: FoldedProps) {
  if (!session.ownKey) return children
  return (
    <details>
      <summary>{summary}</summary>
      {children}
    </details>
  )
}

type Visit = Pick<Account, 'session' | 'summary'>

function Pay({ session, summary, hiredAs, error }: Visit & { hiredAs?: Address; error: unknown }) {
  const ask = useMemo(() => asWorker(session, hiredAs), [session])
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
        <WalletSignIn
          session={session}
          title="Open your pay"
          as={{ worker: record.account }}
          named={record.reader}
        >
          <Cards session={session} ask={ask} summary={summary} record={record} />
        </WalletSignIn>
      ) : (
        <div class="stack narrow">
          <Notice tone="warn">
            Your recovery address, <code>{getAddress(record.owner)}</code>, has taken over. Sign in
            with that. If it has pay of its own here, then enter this address under “Have you lost a
            key?”.
          </Notice>
          {summary.token && <TokenCard visitor={session} address={summary.token} />}
        </div>
      )}
    </>
  )
}

function NotHired({ session, summary: { token, terms_version } }: Visit) {
  const payees = useLoad(async () => (token ? readPayees(session) : []), [terms_version])
  const typo = useLoad(() => asAnyone(session)('mistyped', session.address), [terms_version])
  const namers = useLoad(() => asAnyone(session)('spare_for', session.address), [])
  return (
    <div class="stack narrow">
      <Failure error={payees.error ?? typo.error ?? namers.error} />
      {namers.result?.map((it) => (
        <Notice key={it} tone="info">
          You are the recovery address of <code>{getAddress(it)}</code>. If that key is lost, enter
          its address under “Have you lost a key?”.
        </Notice>
      ))}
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
        namers.result?.length === 0 &&
        !typo.result && (
          <Notice tone="info">
            This firm has not hired you. Give your employer this address:{' '}
            <code>{session.address}</code>
          </Notice>
        )
      )}
      <TokenCard visitor={session} address={token ?? undefined} />
    </div>
  )
}

function Cards(account: Account) {
  const { session, summary } = account
  return (
    <>
      <Revival session={session} of="workers" party={account.record.account} />
      <p class="in-print">To print a payslip, first press “Full payslip”.</p>
      <div class="columns private">
        <PayslipCard {...account} />
        <div class="stack">
          {summary.token && <MoneyCards {...account} />}
          <AdvanceCard {...account} />
          {!summary.token && <TokenCard visitor={session} />}
          <ReadersCard session={session} history={historyOf(account)} />
          {session.ownKey && <WordsCard ownKey={session.ownKey} />}
          <Folded session={session} summary="Name a second key">
            <RecoveryAddressCard {...account} />
          </Folded>
        </div>
      </div>
    </>
  )
}
