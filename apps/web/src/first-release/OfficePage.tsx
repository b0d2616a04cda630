/** The employer's page for a firm of the first release. It only reads, and takes grants back. */

import { useMemo } from 'preact/hooks'
import { getAddress, isAddressEqual } from 'viem'
import { plural } from '../format.ts'
import type { Session } from '../session.ts'
import { POLL_MS } from '../site.ts'
import { Dated, dated } from '../ui/Dated.tsx'
import { usePoll } from '../ui/hooks.ts'
import { Badge, Card, Failure, Notice } from '../ui/parts.tsx'
import { useVault } from '../ui/vault.ts'
import { AuditorsCard } from './AuditorsCard.tsx'
import { DebtsCard } from './DebtsCard.tsx'
import { followFirm } from './firm.ts'
import { MoveCard } from './MoveCard.tsx'
import { StaffList } from './StaffList.tsx'
import { TotalsCard } from './TotalsCard.tsx'
import { TreasuryCard } from './TreasuryCard.tsx'

export function OldOfficePage({ session }: { session: Session }) {
  const read = useMemo(() => followFirm(session), [session])
  const { data: firm, error, refresh } = usePoll(() => dated(session, read), POLL_MS, [read])
  const vault = useVault()

  if (!firm) return error ? <Failure error={error} /> : <p class="muted">Reading the ledger…</p>
  // An auditor may open only the copies that were made for it, and never the firm's own sums.
  const copies = firm.auditors.get(getAddress(session.address))
  const totals = <TotalsCard session={session} firm={firm} copies={copies} vault={vault} />
  if (!isAddressEqual(firm.employer, session.address)) {
    return (
      <>
        <Dated asOf={firm.asOf} />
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
      <Dated asOf={firm.asOf} />
      <Failure error={error} />
      <Notice tone="info">
        This is a firm of the first release, which can only be read, settled and moved. Move it here
        or with <code>veilpay payroll move</code>.
      </Notice>
      <div class="columns">
        <div class="stack">
          <MoveCard session={session} workers={firm.salaries.size} />
          {totals}
        </div>
        <div class="stack">
          <TreasuryCard session={session} firm={firm} vault={vault} />
          <Card
            title="Staff"
            aside={<Badge tone="idle">{plural(firm.salaries.size, 'worker')}</Badge>}
          >
            <StaffList session={session} salaries={firm.salaries} vault={vault} />
          </Card>
          <DebtsCard session={session} firm={firm} vault={vault} />
          <AuditorsCard session={session} firm={firm} onChange={refresh} />
        </div>
      </div>
    </>
  )
}
