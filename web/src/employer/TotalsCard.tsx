import { useState } from 'preact/hooks'
import { exactDollars, plural } from '../format.ts'
import { AMOUNT_LABELS, AMOUNT_NAMES } from '../payroll/contract.ts'
import { downloadCsv } from '../payroll/csv.ts'
import type { Firm } from '../payroll/firm.ts'
import type { Session } from '../session.ts'
import { Amount } from '../ui/Amount.tsx'
import { DecryptionSteps } from '../ui/DecryptionSteps.tsx'
import { Card, Failure } from '../ui/parts.tsx'
import { useOpener, type Vault } from '../ui/vault.ts'

type Props = { session: Session; firm: Firm; vault: Vault }

export function TotalsCard({ session, firm: { runs }, vault }: Props) {
  const [chosenRun, setChosenRun] = useState<number>()
  const opener = useOpener(session, vault)
  const run = runs.find(({ run }) => run === chosenRun) ?? runs[0]
  if (!run) {
    return (
      <Card title="Totals">
        <p class="muted">Nobody has been paid yet.</p>
      </Card>
    )
  }

  const lines = [
    ...AMOUNT_NAMES.map((name) => ({ name, label: AMOUNT_LABELS[name], handle: run.totals[name] })),
    { name: 'treasury', label: 'Treasury after this run', handle: run.treasury },
  ]
  const handles = lines.map(({ handle }) => handle)
  const exportTotals = () =>
    downloadCsv(`totals-run-${run.run}.csv`, [
      ['run', 'workers', ...lines.map(({ name }) => name)],
      [run.run, run.workersPaid, ...handles.map((handle) => exactDollars(vault.get(handle) ?? 0n))],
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
          </option>
        ))}
      </select>
      {vault.hasAll(handles) ? (
        <button type="button" onClick={exportTotals}>
          Export CSV
        </button>
      ) : (
        <button
          type="button"
          class="primary"
          disabled={opener.busy}
          onClick={() => opener.open(handles)}
        >
          Open totals
        </button>
      )}
    </div>
  )

  return (
    <Card title="Totals" aside={controls}>
      {opener.busy && <DecryptionSteps progress={opener.status} />}
      <Failure error={opener.error} />
      <table>
        <tbody>
          {lines.map(({ name, label, handle }) => (
            <tr key={name} class={name === 'net' ? 'total' : undefined}>
              <th scope="row">{label}</th>
              <td>
                <Amount micros={vault.get(handle)} />
              </td>
            </tr>
          ))}
        </tbody>
      </table>
    </Card>
  )
}
