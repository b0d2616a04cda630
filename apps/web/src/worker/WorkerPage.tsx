import { useMemo, useState } from 'preact/hooks'
import { PayPage } from '../firm/worker/PayPage.tsx'
import { isSet } from '../payroll/contract.ts'
import { historyOf } from '../payroll/disclosures.ts'
import { followWorker } from '../payroll/worker.ts'
import { SignIn } from '../SignIn.tsx'
import type { Session } from '../session.ts'
import { POLL_MS, type Site } from '../site.ts'
import { usePoll } from '../ui/hooks.ts'
import { Failure, Notice } from '../ui/parts.tsx'
import { useVault } from '../ui/vault.ts'
import { CreditCard } from './CreditCard.tsx'
import { PayslipCard } from './PayslipCard.tsx'
import { ReadersCard } from './ReadersCard.tsx'

const PAYSLIPS_PER_STEP = 12

export function WorkerPage({ site }: { site: Site }) {
  return (
    <SignIn site={site} title="Your pay" accounts={site.sample?.workers ?? []}>
      {(session) =>
        session.payroll.isOfFirstRelease ? <Pay session={session} /> : <PayPage session={session} />
      }
    </SignIn>
  )
}

function Pay({ session }: { session: Session }) {
  const read = useMemo(() => followWorker(session), [session])
  const [wanted, setWanted] = useState(1)
  const { data: worker, error, refresh } = usePoll(() => read(wanted), 2 * POLL_MS, [read, wanted])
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
          <CreditCard session={session} worker={worker} vault={vault} onChange={refresh} />
          <ReadersCard session={session} history={historyOf(session)} />
        </div>
      </div>
    </>
  )
}
