import { useMemo, useState } from 'preact/hooks'
import type { Address } from 'viem'
import { formatMicros, microsOf, plural } from '../../format.ts'
import { Amount } from '../../ui/Amount.tsx'
import { downloadCsv } from '../../ui/download.ts'
import { useLoad } from '../../ui/hooks.ts'
import { Card, Failure, Notice } from '../../ui/parts.tsx'
import { describePeriod, tableOfRegister } from '../figures.ts'
import type { PayPeriod, RegisterLine } from '../types.ts'
import type { Books } from './books.ts'
import { carryOut, JobState, type Outcome, useJob } from './job.tsx'
import { Action, nameOf, People } from './People.tsx'
import { RunChooser, RunFigures } from './RunFigures.tsx'

export function RunsCard(books: Books) {
  const { runs } = books
  const [chosen, setChosen] = useState<{ run: number; among: number }>()
  const [hasRegister, setHasRegister] = useState(false)
  // A choice holds until there is a new run.
  const run = chosen && chosen.among === runs?.length ? chosen.run : runs?.length
  if (!runs || !run) {
    return (
      <Card title="Totals">
        <p class="muted">{runs ? 'Nobody has been paid yet.' : 'Reading the ledger…'}</p>
      </Card>
    )
  }
  const choose = (run: number) => setChosen({ run, among: runs.length })
  return (
    <Card title="Totals" aside={<RunChooser runs={runs} run={run} onChoose={choose} />}>
      <Run
        key={run}
        run={run}
        {...books}
        hasRegister={hasRegister}
        onRegister={() => setHasRegister(true)}
      />
    </Card>
  )
}

type RunProps = Books & { run: number; hasRegister: boolean; onRegister: () => void }

function Run({ run, hasRegister, onRegister, ...books }: RunProps) {
  const totals = useLoad(
    (signal) => books.office.ask('totals', run, { signal }),
    [books.summary.treasury, books.summary.funded_runs],
  )
  if (!totals.result)
    return totals.error ? <Failure error={totals.error} /> : <p class="muted">Opening…</p>
  const { period } = totals.result
  return (
    <>
      <RunFigures run={run} totals={totals.result} isUpdating={totals.busy} />
      {!totals.busy && <Unpaid {...books} period={period} />}
      {hasRegister ? (
        <Register {...books} period={period} />
      ) : (
        <div class="row">
          <button type="button" onClick={onRegister}>
            Open the period's register
          </button>
        </div>
      )}
    </>
  )
}

/** So that whoever comes back to a run that was interrupted is told so. */
function Unpaid({ ask, staff, summary, period }: Books & { period: PayPeriod }) {
  const { result, error } = useLoad(() => ask('unpaid', period), [summary.terms_version])
  const [unpaid, newcomers] = useMemo(() => {
    const among = (workers: Set<Address>) =>
      staff?.filter(({ worker }) => workers.has(worker)) ?? []
    return [among(new Set(result?.missed)), among(new Set(result?.hired_since))] as const
  }, [result, staff])
  return (
    <>
      <Failure error={error} />
      {unpaid.length > 0 && (
        <Notice tone={period.off_cycle ? 'idle' : 'warn'}>
          <details>
            <summary>
              {period.off_cycle ? 'Not in this off-cycle pay' : 'No pay for these days yet'}:{' '}
              {plural(unpaid.length, 'worker')}. If a run was interrupted, choose its file again.
            </summary>
            <People people={unpaid} label="Search those who are unpaid" />
          </details>
        </Notice>
      )}
      {newcomers.length > 0 && (
        <Notice tone="idle">
          <details>
            <summary>
              Hired since this pay, and so not in it: {plural(newcomers.length, 'worker')}.
            </summary>
            <People people={newcomers} label="Search those who were hired since" />
          </details>
        </Notice>
      )}
    </>
  )
}

const REVERSED_BEFORE: Outcome = {
  tone: 'bad',
  words: 'Nothing was sent: that payment was reversed meanwhile. Any that replaces it stands.',
}

const costOf = ({ lines }: RegisterLine) => microsOf(lines.gross) + microsOf(lines.reimbursement)

function Register({ office, summary, staff, runs = [], period }: Books & { period: PayPeriod }) {
  const { result, error, busy } = useLoad(
    (signal) => office.ask('register', period, { signal }),
    [summary.treasury, summary.terms_version],
  )
  const job = useJob()
  const reverse = (line: RegisterLine) => {
    const { worker, run, index } = line
    const sum = formatMicros(costOf(line))
    const what = `${nameOf(line)} for ${describePeriod(period)}`
    const hasLeft = staff?.some((it) => it.worker === worker && !it.is_employed)
    const warning = hasLeft
      ? ' They were dismissed, and cannot be paid again unless you take them back.'
      : ''
    const note = prompt(`Take back the ${sum} that is due to ${what}?${warning} Tell them why:`)
    if (note === null) return
    const done = `The payment of ${sum} to ${what} is reversed.`
    const order = { job: { reverse: { worker, payment: { run, index }, note } } }
    job.start((watch) => carryOut(office, order, watch, done, { doneBefore: REVERSED_BEFORE }))
  }
  const lost = result?.filter((it) => it.is_lost) ?? []
  const save = () =>
    downloadCsv(
      `register-${period.off_cycle ?? period.dates.first}.csv`,
      tableOfRegister(result ?? [], runs),
    )
  return (
    <>
      <div class="row apart">
        <h3>{busy ? 'Opening the register…' : 'Register'}</h3>
        <button
          type="button"
          disabled={busy || !result?.every(({ run }) => run <= runs.length)}
          onClick={save}
        >
          Export the register
        </button>
      </div>
      <Failure error={error} />
      {lost.length > 0 && (
        <Notice tone="bad">
          The operators rejected the proof of these payments, and took their amounts for zero.
          Reverse each, and pay the file again: {lost.map(nameOf).join(', ')}.
        </Notice>
      )}
      <People people={result ?? []} label="Search the register">
        {(line) => (
          <span class="register-line">
            {(['gross', 'net'] as const).map((it) => (
              <span key={it}>
                <span class="muted">{it}</span> <Amount micros={microsOf(line.lines[it])} />
              </span>
            ))}
            {line.run > summary.funded_runs && (
              <Action
                verb="Reverse"
                of={line}
                disabled={busy || job.busy}
                onClick={() => reverse(line)}
              />
            )}
          </span>
        )}
      </People>
      <Reversed office={office} summary={summary} period={period} />
      <JobState job={job} />
    </>
  )
}

function Reversed({
  office,
  summary,
  period,
}: Pick<Books, 'office' | 'summary'> & { period: PayPeriod }) {
  // Each reversal changes the terms.
  const { result: lines = [], error } = useLoad(
    (signal) => office.ask('reversed', period, { signal }),
    [summary.terms_version],
  )
  return (
    <>
      <Failure error={error} />
      {lines.length > 0 && (
        <>
          <h3>Reversed, and in no total</h3>
          <People people={lines} label="Search the reversed payments">
            {(line) => (
              <span>
                <span class="muted">run {line.run}, taken back</span>{' '}
                <Amount micros={costOf(line)} />
              </span>
            )}
          </People>
        </>
      )}
    </>
  )
}
