/** The employer's page for a firm that runs on payroll's Rust client. */

import type { ComponentChildren } from 'preact'
import { useEffect, useState } from 'preact/hooks'
import { isAddressEqual } from 'viem'
import type { Session } from '../../session.ts'
import { POLL_MS } from '../../site.ts'
import { TokenCard } from '../../token/TokenCard.tsx'
import { useLoad, usePoll, useTask } from '../../ui/hooks.ts'
import { Card, Failure, Notice } from '../../ui/parts.tsx'
import { Tabs } from '../../ui/Tabs.tsx'
import { type Office, officeOf, readerOf } from '../client.ts'
import { Origin } from '../Origin.tsx'
import { Revival } from '../Revival.tsx'
import { useSummary } from '../useSummary.ts'
import { WalletSignIn } from '../WalletSignIn.tsx'
import { AdoptCard } from './AdoptCard.tsx'
import { FinishCard } from './ApprovalCards.tsx'
import type { Books, Visit } from './books.ts'
import { HistoryCard } from './HistoryCard.tsx'
import { ConsentCard, OfficersCard } from './KeyCards.tsx'
import { LinksCard } from './LinksCard.tsx'
import { MoneyCard } from './MoneyCard.tsx'
import { OutsidersCard } from './OutsidersCard.tsx'
import { OutsiderView } from './OutsiderView.tsx'
import { PayCard } from './PayCard.tsx'
import { PayeesCard } from './Payees.tsx'
import { QuotaCard } from './QuotaCard.tsx'
import { RosterCard } from './RosterCard.tsx'
import { RunsCard } from './RunsCard.tsx'
import { FirmCard, GasCard } from './SettingsCards.tsx'
import { SpareCard } from './SpareCards.tsx'
import { StaffCard, StaffFileCards } from './StaffCards.tsx'
import { YearCard } from './YearCard.tsx'

export function OfficePage({ session }: { session: Session }) {
  const { ask, summary, error } = useSummary(session, POLL_MS)
  if (!summary) return error ? <Failure error={error} /> : <p class="muted">Reading the ledger…</p>
  const visit = { session, ask, summary }
  return (
    <>
      <Origin summary={summary} />
      <Failure error={error} />
      <Revival session={session} of="officers" party={session.address} />
      {isAddressEqual(summary.employer, session.address) ? (
        <WalletSignIn session={session} title="Open the books" as="employer" named={summary.reader}>
          <Unlocking key={summary.reader} {...visit} />
        </WalletSignIn>
      ) : (
        <OutsiderView key={summary.reader} {...visit} />
      )}
    </>
  )
}

function Unlocking({ session, ...firm }: Visit) {
  const unlocking = useTask<Office>()
  const open = () => unlocking.start(async () => officeOf(session, await readerOf(session)))
  useEffect(open, [session])
  const office = unlocking.result
  if (office) {
    if (isAddressEqual(office.sender.account.address, firm.summary.reader))
      return <OpenBooks {...firm} office={office} />
    return (
      <div class="stack narrow">
        <Notice tone="bad">
          This wallet's signature does not give the key that reads for this firm. Use the wallet
          that it was set up with. Or make a code as the employer's new key, and paste it below.
        </Notice>
        <ConsentCard session={session} {...firm} />
        <OfficersCard office={office} summary={firm.summary} />
        {firm.summary.approver && (
          <FinishCard office={office} summary={firm.summary} reloadStaff={() => {}} />
        )}
      </div>
    )
  }
  return (
    <div class="narrow">
      <Card title="Open the books">
        <p>One signature gives this tab the key that reads the firm's figures.</p>
        <Failure error={unlocking.error} />
        <button type="button" class="primary" disabled={unlocking.busy} onClick={open}>
          Sign
        </button>
      </Card>
    </div>
  )
}

function OpenBooks({ office, ask, summary }: Pick<Books, 'office' | 'ask' | 'summary'>) {
  const { session } = office
  // A spare's takeover may have more credits to fetch. Once only, or a wallet that declines would be asked again and again.
  const fetching = useTask<null>()
  const { address: reader } = office.sender.account
  useEffect(
    () => fetching.start((_, signal) => office.ask('take_over', { reader }, { signal })),
    [],
  )
  const readQuota = () => session.wallet.getQuota({ address: session.firm })
  const quota = usePoll(readQuota, POLL_MS, [session]).data
  const [reloads, setReloads] = useState(0)
  const reloadStaff = () => setReloads((count) => count + 1)
  const people = useLoad(
    (signal) =>
      Promise.all([office.ask('name', null, { signal }), office.ask('staff', null, { signal })]),
    [summary.terms_version, reloads],
  )
  const runs = useLoad(() => ask('runs', null), [summary.runs])
  const [name, staff] = people.result ?? []
  const books = { office, ask, summary, name, staff, runs: runs.result, reloadStaff }
  const columns = (left: ComponentChildren, right: ComponentChildren) => (
    <div class="columns">
      <div class="stack">{left}</div>
      <div class="stack">{right}</div>
    </div>
  )
  return (
    <>
      {name && <h2>{name}</h2>}
      <Failure error={people.error ?? runs.error ?? fetching.error} />
      <Tabs
        tabs={{
          Pay: columns(
            <>
              <PayCard {...books} quota={quota} />
              <RunsCard {...books} />
            </>,
            <>
              <MoneyCard {...books} />
              {summary.approver && <FinishCard {...books} />}
              <QuotaCard quota={quota} />
            </>,
          ),
          Staff: columns(
            <>
              <StaffCard {...books} />
              <LinksCard {...books} quota={quota} />
              <RosterCard {...books} quota={quota} />
            </>,
            <StaffFileCards {...books} quota={quota} />,
          ),
          Reports: columns(
            <>
              <YearCard {...books} />
              <HistoryCard {...books} />
            </>,
            <OutsidersCard {...books} />,
          ),
          Settings: columns(
            <>
              <FirmCard {...books} />
              <AdoptCard {...books} />
              {summary.token && <PayeesCard {...books} />}
              {summary.token && <TokenCard visitor={session} address={summary.token} />}
            </>,
            <>
              <OfficersCard {...books} />
              <SpareCard {...books} session={session} askOfficer={office.ask} />
              <GasCard {...books} />
            </>,
          ),
        }}
      />
    </>
  )
}
