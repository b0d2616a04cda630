/** The worker's page for a firm of the first release. It only reads. */

import { useMemo, useState } from 'preact/hooks'
import { isSet } from '../payroll/contract.ts'
import { historyOf } from '../payroll/disclosures.ts'
import type { Session } from '../session.ts'
import { POLL_MS } from '../site.ts'
import { Dated, dated } from '../ui/Dated.tsx'
import { usePoll } from '../ui/hooks.ts'
import { Failure, Notice } from '../ui/parts.tsx'
import { ReadersCard } from '../ui/ReadersCard.tsx'
import { useVault } from '../ui/vault.ts'
import { DebtCard } from './DebtCard.tsx'
import { PayslipCard } from './PayslipCard.tsx'
import { followWorker } from './worker.ts'

const PAYSLIPS_PER_STEP = 12

export function OldPayPage({ session }: { session: Session }) {
  const read = useMemo(() => followWorker(session), [session])
  const [wanted, setWanted] = useState(1)
  const { data: worker, error } = usePoll(() => dated(session, () => read(wanted)), 2 * POLL_MS, [
    read,
    wanted,
  ])
  const vault = useVault()

  if (error && !(worker && isSet(worker.salary))) return <Failure error={error} />
  if (!worker) return <p class="muted">Reading the ledger…</p>
  if (!isSet(worker.salary)) {
    return (
      <Notice tone="info">
        This firm has not hired you. Give your employer this address: <code>{session.address}</code>
      </Notice>
    )
  }
  return (
    <>
      <Dated asOf={worker.asOf} />
      <Failure error={error} />
      <p class="in-print">To print a payslip, first press “Full payslip”.</p>
      <div class="columns private">
        <PayslipCard
          session={session}
          worker={worker}
          vault={vault}
          onEarlier={() => setWanted(worker.payslips.length + PAYSLIPS_PER_STEP)}
        />
        <div class="stack">
          <DebtCard session={session} worker={worker} vault={vault} />
          <ReadersCard session={session} history={historyOf(session)} />
        </div>
      </div>
    </>
  )
}
