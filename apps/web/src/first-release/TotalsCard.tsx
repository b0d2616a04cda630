import { useEffect, useState } from 'preact/hooks'
import { isAddressEqual } from 'viem'
import { exactDollars, formatCount, formatPeriod, plural } from '../format.ts'
import { linesOf } from '../payroll/statement.ts'
import type { Session } from '../session.ts'
import { DecryptionSteps } from '../ui/DecryptionSteps.tsx'
import { downloadCsv } from '../ui/download.ts'
import { useTask } from '../ui/hooks.ts'
import { Card, Failure, Notice } from '../ui/parts.tsx'
import { Statement } from '../ui/Statement.tsx'
import { useOpener, type Vault } from '../ui/vault.ts'
import type { Figures, Firm } from './firm.ts'
import { periodNameOf } from './periods.ts'

type Props = { session: Session; firm: Firm; copies?: Map<number, Figures>; vault: Vault }

export function TotalsCard({ session, firm: { runs, employer }, copies, vault }: Props) {
  const [chosenRun, setChosenRun] = useState<number>()
  const opener = useOpener(session, vault, {
    isOutsider: !isAddressEqual(employer, session.address),
  })
  const present =
    runs.find(({ run }) => run === chosenRun) ?? runs.find(({ run }) => copies?.has(run)) ?? runs[0]
  const naming = useTask<string | null>()
  useEffect(
    () => present && naming.start(() => periodNameOf(session, present.run)),
    [session, present?.run],
  )
  if (!present) {
    return (
      <Card title="Totals">
        <p class="muted">Nobody has been paid yet.</p>
      </Card>
    )
  }

  const run = { ...present, ...copies?.get(present.run) }
  const paidSince = present.workersPaid - run.workersPaid
  const treasury = { name: 'treasury', label: 'Treasury after this run', isDeduction: false }
  const lines = [
    // Totals do not say what was repaid, and a zero would claim that nothing was.
    ...linesOf(run.totals, vault.get).filter(({ name }) => name !== 'repaid'),
    { ...treasury, micros: vault.get(run.treasury) },
  ]
  const handles = [...Object.values(run.totals), run.treasury]
  const unpaid = Math.max(run.size - run.workersPaid, 0)
  const period = formatPeriod(naming.result ?? '')
  const exportTotals = () =>
    downloadCsv(`totals-run-${run.run}.csv`, [
      ['run', 'workers', ...lines.map(({ name }) => name), 'workers_unpaid', 'period'],
      [
        run.run,
        run.workersPaid,
        ...lines.map(({ micros = 0n }) => exactDollars(micros)),
        unpaid,
        period,
      ],
    ])
  const controls = (
    <div class="row">
      <select
        aria-label="Run"
        value={run.run}
        onChange={(event) => setChosenRun(Number(event.currentTarget.value))}
      >
        {runs.map(({ run, workersPaid }) => (
          <option key={run} value={run}>
            Run {run} · {plural(workersPaid, 'worker')}
            {copies?.has(run) && ' · granted'}
          </option>
        ))}
      </select>
      {vault.hasAll(handles) ? (
        <button type="button" disabled={naming.busy} onClick={exportTotals}>
          Export CSV
        </button>
      ) : (
        <button
          type="button"
          class="primary"
          disabled={opener.busy}
          onClick={() => opener.open(handles, { grants: [handles] })}
        >
          Open totals
        </button>
      )}
    </div>
  )

  return (
    <Card title="Totals" aside={controls}>
      {period && (
        <p>
          For the period <strong>{period}</strong>.
        </p>
      )}
      {opener.busy && <DecryptionSteps progress={opener.status} />}
      <Failure error={opener.error} />
      {unpaid > 0 && (
        <Notice tone="warn">
          These totals leave out {formatCount(unpaid)} of the {plural(run.size, 'worker')} of run{' '}
          {run.run}, whom it had not paid when they were made.
        </Notice>
      )}
      {paidSince > 0 && (
        <Notice tone="warn">
          Run {run.run} has paid {formatCount(paidSince)} more since this copy was granted. Ask the
          employer to grant it again.
        </Notice>
      )}
      <Statement columns={[lines]} />
      <p class="muted">The net includes any part that was handed out early, as an advance.</p>
    </Card>
  )
}
