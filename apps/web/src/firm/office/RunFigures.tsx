/** The parts of a run's totals that an employer and an auditor both see. */

import { microsOf, plural } from '../../format.ts'
import { Amount } from '../../ui/Amount.tsx'
import { downloadCsv } from '../../ui/download.ts'
import { Badge, Notice } from '../../ui/parts.tsx'
import { Statement } from '../../ui/Statement.tsx'
import { columnsOf, describePeriod, EXPORTED } from '../figures.ts'
import type { Run, Totals } from '../types.ts'

type ChooserProps = { runs: Run[]; run: number; onChoose: (run: number) => void }

export function RunChooser({ runs, run, onChoose }: ChooserProps) {
  return (
    <select
      aria-label="Run"
      value={run}
      onChange={(event) => onChoose(Number(event.currentTarget.value))}
    >
      {runs.toReversed().map(({ run, period, is_itemised }) => (
        <option key={run} value={run}>
          Run {run} · {period.off_cycle ?? period.dates.first}
          {is_itemised && ' · itemised'}
        </option>
      ))}
    </select>
  )
}

type Props = { run: number; totals: Totals; isUpdating?: boolean }

export function RunFigures({ run, totals, isUpdating }: Props) {
  const { period, payments, lines, is_due, is_outdated, treasury } = totals
  const { first, last } = period.dates
  const state = [is_due ? 'due' : 'paid', is_outdated && 'outdated'].filter(Boolean).join(' and ')
  const save = () =>
    downloadCsv(`totals-run-${run}.csv`, [
      ['run', 'first_day', 'last_day', 'reference', 'payments', ...EXPORTED, 'state'],
      [
        run,
        first,
        last,
        period.off_cycle ?? '',
        payments,
        ...EXPORTED.map((it) => lines[it]),
        state,
      ],
    ])
  return (
    <>
      <div class="row apart">
        <span>
          {plural(payments, 'payment')} for <strong>{describePeriod(period)}</strong>
          {totals.pay_date && `, with the pay date ${totals.pay_date}`}
        </span>
        <Badge tone={isUpdating ? 'idle' : is_due ? 'warn' : 'good'}>
          {isUpdating ? 'Updating…' : is_due ? 'Due' : 'Paid'}
        </Badge>
      </div>
      {is_outdated && <Notice tone="warn">This run has changed since this copy was made.</Notice>}
      <Statement columns={columnsOf(lines)} />
      <div class="row apart">
        <p class="muted grow">
          The net includes any part that was handed out early, as an advance. The treasury after
          this run was <Amount micros={microsOf(treasury)} />.
          {totals.treasury_lacks_a_correction &&
            ' An earlier run has been corrected since, which that does not show.'}
        </p>
        <button type="button" class="quiet" disabled={isUpdating} onClick={save}>
          Export the totals
        </button>
      </div>
    </>
  )
}
