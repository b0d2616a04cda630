/** The employer's page for a firm that runs on payroll's Rust client. */

import type { ComponentChildren } from 'preact'
import { useEffect, useState } from 'preact/hooks'
import { isAddressEqual } from 'viem'
import type { Session } from '../../session.ts'
import { POLL_MS } from '../../site.ts'
import { PurseCard } from '../../token/PurseCard.tsx'
import { useLoad, usePoll, useTask } from '../../ui/hooks.ts'
import { Card, Failure, Notice } from '../../ui/parts.tsx'
import { Tabs } from '../../ui/Tabs.tsx'
import { deriveReaders, type Office, officeOf, type Readers, readerAmong } from '../client.ts'
import { EarlierReader } from '../EarlierReader.tsx'
import { Origin } from '../Origin.tsx'
import { useSummary } from '../useSummary.ts'
import { AdoptCard } from './AdoptCard.tsx'
import { FinishCard } from './ApprovalCards.tsx'
import type { Books, Visit } from './books.ts'
import { ConsentCard, OfficersCard } from './KeyCards.tsx'
import { MoneyCard } from './MoneyCard.tsx'
import { OutsidersCard } from './OutsidersCard.tsx'
import { OutsiderView } from './OutsiderView.tsx'
import { PayCard } from './PayCard.tsx'
import { PayeesCard } from './Payees.tsx'
import { QuotaCard } from './QuotaCard.tsx'
import { RunsCard } from './RunsCard.tsx'
import { FirmCard, GasCard } from './SettingsCards.tsx'
import { StaffCard, StaffFileCards } from './StaffCards.tsx'
import { YearCard } from './YearCard.tsx'

export function OfficePage({ session }: { session: Session }) {
  const { ask, summary, error } = useSummary(session, POLL_MS)
  if (!summary) return error ? <Failure error={error} /> : <p class="muted">Reading the ledger…</p>
  const View = isAddressEqual(summary.employer, session.address) ? Unlocking : OutsiderView
  return (
    <>
      <Origin summary={summary} />
      <Failure error={error} />
      <View key={summary.reader} session={session} ask={ask} summary={summary} />
    </>
  )
}

function Unlocking({ session, ...firm }: Visit) {
  const unlocking = useTask<{ office: Office; readers: Readers; isReplacing?: boolean }>()
  const open = () =>
    unlocking.start(async () => {
      const readers = await deriveReaders(session)
      return { office: officeOf(session, readerAmong(readers, firm.summary.reader)), readers }
    })
  useEffect(open, [session])
  if (unlocking.result) {
    const { office, readers, isReplacing } = unlocking.result
    const reader = office.sender.account
    const replace = () =>
      unlocking.start(async (_, signal) => {
        await office.ask('secure_purse', null, { signal })
        return { office: officeOf(session, readers.present), readers, isReplacing: true }
      })
    if (isAddressEqual(reader.address, firm.summary.reader))
      return (
        <>
          <EarlierReader readers={readers} reader={reader} onReplace={replace} />
          <OpenBooks {...firm} office={office} readers={readers} />
        </>
      )
    return (
      <div class="stack narrow">
        {isReplacing ? (
          <Notice tone="info">Make a code as the employer's new key, and paste it below.</Notice>
        ) : (
          <Notice tone="bad">
            This wallet's signature does not give the key that reads for this firm. Use the wallet
            that it was set up with. If the wallet has a new signer, make a code as the employer's
            new key, and paste it below.
          </Notice>
        )}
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

type OpenProps = Pick<Books, 'office' | 'ask' | 'summary'> & { readers: Readers }

function OpenBooks({ office, ask, summary, readers }: OpenProps) {
  const { session } = office
  // Once only, or a wallet that declines would be asked for gas again and again.
  const securing = useTask<null>()
  useEffect(() => securing.start((_, signal) => office.ask('secure_purse', null, { signal })), [])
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
      <Failure error={people.error ?? runs.error ?? securing.error} />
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
          Staff: columns(<StaffCard {...books} />, <StaffFileCards {...books} quota={quota} />),
          Reports: columns(<YearCard {...books} />, <OutsidersCard {...books} />),
          Settings: columns(
            <>
              <FirmCard {...books} />
              <AdoptCard {...books} />
              {summary.token && <PayeesCard {...books} />}
              {summary.token && (
                <PurseCard
                  session={session}
                  keys={{ sender: office.sender, readers }}
                  address={summary.token}
                  holdsFor={`${summary.treasury} ${summary.funded_runs} ${summary.awaits_funding}`}
                />
              )}
            </>,
            <>
              <OfficersCard {...books} />
              <GasCard {...books} />
            </>,
          ),
        }}
      />
    </>
  )
}
