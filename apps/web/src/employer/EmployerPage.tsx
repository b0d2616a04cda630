import { useMemo } from 'preact/hooks'
import { getAddress, isAddressEqual } from 'viem'
import { CreateCard } from '../firm/office/CreateCard.tsx'
import { OfficePage } from '../firm/office/OfficePage.tsx'
import { followFirm } from '../payroll/firm.ts'
import { SignIn } from '../SignIn.tsx'
import type { Session } from '../session.ts'
import { POLL_MS, type Site } from '../site.ts'
import { usePoll } from '../ui/hooks.ts'
import { Failure, Notice } from '../ui/parts.tsx'
import { useVault } from '../ui/vault.ts'
import { AuditorsCard } from './AuditorsCard.tsx'
import { DebtsCard } from './DebtsCard.tsx'
import { PayRunCard } from './PayRunCard.tsx'
import { QuotaCard } from './QuotaCard.tsx'
import { StaffCard } from './StaffCard.tsx'
import { TotalsCard } from './TotalsCard.tsx'
import { TreasuryCard } from './TreasuryCard.tsx'

export function EmployerPage({ site }: { site: Site }) {
  const accounts = site.sample ? [site.sample.employer, site.sample.auditor] : []
  return (
    <SignIn site={site} title="Payroll" accounts={accounts} Create={CreateCard}>
      {(session) =>
        session.payroll.isOfFirstRelease ? (
          <Books session={session} />
        ) : (
          <OfficePage session={session} />
        )
      }
    </SignIn>
  )
}

function Books({ session }: { session: Session }) {
  const read = useMemo(() => followFirm(session), [session])
  const { data: firm, error, refresh } = usePoll(read, POLL_MS, [read])
  const readQuota = () => session.wallet.getQuota({ address: session.firm })
  const quota = usePoll(readQuota, POLL_MS, [session]).data
  const vault = useVault()

  if (!firm) return error ? <Failure error={error} /> : <p class="muted">Reading the ledger…</p>
  // An auditor may open only the copies that were made for it, and never the firm's own sums.
  const copies = firm.auditors.get(getAddress(session.address))
  const totals = <TotalsCard session={session} firm={firm} copies={copies} vault={vault} />
  if (!isAddressEqual(firm.employer, session.address)) {
    return (
      <>
        <Failure error={error} />
        <Notice tone="info">
          You are not this firm's employer. You can open the totals of a run only while the employer
          grants you that, as an auditor.
        </Notice>
        {totals}
      </>
    )
  }
  return (
    <>
      <Failure error={error} />
      <div class="columns">
        <div class="stack">
          <PayRunCard session={session} firm={firm} quota={quota} />
          {totals}
        </div>
        <div class="stack">
          <TreasuryCard session={session} firm={firm} vault={vault} />
          <StaffCard session={session} firm={firm} vault={vault} quota={quota} />
          <QuotaCard quota={quota} />
          <DebtsCard session={session} firm={firm} vault={vault} />
          <AuditorsCard session={session} firm={firm} onChange={refresh} />
        </div>
      </div>
    </>
  )
}
