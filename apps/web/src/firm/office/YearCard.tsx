import { useState } from 'preact/hooks'
import { getAddress } from 'viem'
import { microsOf, plural } from '../../format.ts'
import { Amount } from '../../ui/Amount.tsx'
import { downloadCsv } from '../../ui/download.ts'
import { useLoad } from '../../ui/hooks.ts'
import { Printable } from '../../ui/Printable.tsx'
import { Card, Notice } from '../../ui/parts.tsx'
import { columnsOf, tableOf } from '../figures.ts'
import { yearsBeforeMove } from '../predecessor.ts'
import type { Summary, WorkerLines, YearLine } from '../types.ts'
import type { Books } from './books.ts'
import { carryOut, JobState, useJob } from './job.tsx'
import { Action, nameOf, People } from './People.tsx'

type ChooserProps = Pick<Books, 'office' | 'summary' | 'runs'> & {
  year: number
  onChoose: (year: number) => void
}

export function YearChooser({ office, summary, runs = [], year, onChoose }: ChooserProps) {
  const { result: earlier = [] } = useLoad(() => yearsBeforeMove(office.session, summary), [])
  const years = new Set([summary.year, ...runs.toReversed().map((it) => it.year), ...earlier])
  return (
    <select
      aria-label="Tax year"
      value={year}
      onChange={(event) => onChoose(Number(event.currentTarget.value))}
    >
      {[...years].map((year) => (
        <option key={year}>{year}</option>
      ))}
    </select>
  )
}

type Known = WorkerLines & Pick<YearLine, 'lacks'>
type Opened = {
  year: number
  lines: Known[]
  gap?: string
  isDue: boolean
  /** Every payment and reversal changes the treasury. The lines are no older than these. A year that had ended has none. */
  treasuries?: Summary['treasury'][]
}

function withoutUnknown(it: YearLine): Known {
  const { gross, federal, state, social } = it.lines
  return it.lacks === 'savings' ? { ...it, lines: { gross, federal, state, social } } : it
}

function gapIn(lines: Known[], { employer, predecessor }: Summary, year: number) {
  if (predecessor && lines.some((it) => it.lacks === 'everything'))
    return `These lack pay from before the firm moved, which this key cannot read. The key that ran it then grants that, with: veilpay payroll grant-tax ${getAddress(employer)} FILE --year ${year} --payroll ${getAddress(predecessor)}`
  return lines.some((it) => it.lacks)
    ? 'The old firm changed its rates, so some rows have only the gross and the taxes. To fill them, give its pay files once to veilpay payroll statements --old-file.'
    : undefined
}

function notesOn({ gap, isDue }: Opened, mayBeOutdated: boolean) {
  const notes = [
    gap,
    isDue && 'The sums include payments that are due, and not yet paid.',
    mayBeOutdated && 'The books have changed since these were opened, so they may be out of date.',
  ]
  return notes.filter(Boolean).join(' ')
}

export function YearCard(books: Books) {
  const { office, summary } = books
  const [year, setYear] = useState(summary.year)
  const [opened, setOpened] = useState<Opened>()
  const [shown, setShown] = useState<Known>()
  const [earlyFor, setEarlyFor] = useState<{ year: number; isMeant: boolean }>()
  const job = useJob()
  const isRunning = year === summary.year
  const statements = opened?.year === year ? opened : undefined
  const lines = statements?.lines
  const mayBeOutdated = statements?.treasuries?.includes(summary.treasury) === false
  const gap = statements && notesOn(statements, mayBeOutdated)
  const next = summary.year + 1

  const open = () =>
    job.start(async (watch) => {
      setShown(undefined)
      // The polled summary may not have the pay that was just made.
      const now = await books.ask('summary', null)
      const lines = (await office.ask('years', year, watch)).map(withoutUnknown)
      const gap = gapIn(lines, summary, year)
      const isDue = year === now.year && now.funded_runs < now.runs
      const treasuries = year === now.year ? [summary.treasury, now.treasury] : undefined
      setOpened({ year, lines, gap, isDue, treasuries })
      return { tone: 'idle', words: `${plural(lines.length, 'worker')} had pay in ${year}.` }
    })
  const choose = (chosen: number) => {
    if (!job.busy) job.reset()
    setShown(undefined)
    setYear(chosen)
  }
  const startYear = () =>
    job.start(async (watch) => {
      const doubt = await books.ask('early_year', next, watch)
      if (doubt && earlyFor?.year !== next) setEarlyFor({ year: next, isMeant: false })
      if (doubt && !(earlyFor?.year === next && earlyFor.isMeant))
        return { tone: 'bad', words: `Nothing was sent: ${doubt}.` }
      if (!confirm(`Book all further pay in ${next}? There is no way back to ${summary.year}.`))
        return { tone: 'idle', words: 'Nothing was changed.' }
      return carryOut(office, { year: next }, watch, `The tax year is ${next}.`)
    })
  const save = () =>
    downloadCsv(
      `year-${year}.csv`,
      tableOf(lines ?? [], { year: () => year, ...(gap && { note: () => gap }) }),
    )

  return (
    <Card
      title="Year-end statements"
      aside={<YearChooser {...books} year={year} onChoose={choose} />}
    >
      {gap && <Notice tone="warn">{gap}</Notice>}
      <JobState job={job} />
      {lines && shown ? (
        <Printable
          title="Year-end statement"
          name={`statement-${year}-${shown.worker}`}
          facts={{
            Employer: `${books.name ?? ''}\n${getAddress(summary.employer)}`.trim(),
            Employee:
              `${shown.number ? nameOf(shown) : shown.name}\n${getAddress(shown.worker)}`.trim(),
            'Tax year': `${year}${isRunning ? ', which has not ended' : ''}`,
            ...(gap && { Note: gap }),
          }}
          headings={[`${year}`]}
          columns={columnsOf(shown.lines)}
          onClose={() => setShown(undefined)}
        />
      ) : (
        <People people={lines ?? []} label="Search the statements">
          {(it) => (
            <>
              <Amount micros={microsOf(it.lines.gross)} />
              <Action verb="Statement" of={it} onClick={() => setShown(it)} />
            </>
          )}
        </People>
      )}
      {earlyFor?.year === next && (
        <label class="choice">
          <input
            type="checkbox"
            checked={earlyFor.isMeant}
            onChange={(event) => setEarlyFor({ year: next, isMeant: event.currentTarget.checked })}
          />
          No more pay is to count in {summary.year}.
        </label>
      )}
      <div class="row apart">
        <button type="button" disabled={job.busy} onClick={lines ? save : open}>
          {lines ? 'Export the statements' : 'Open the statements'}
        </button>
        {mayBeOutdated && (
          <button type="button" disabled={job.busy} onClick={open}>
            Open them again
          </button>
        )}
        <button type="button" class="quiet" disabled={job.busy} onClick={startYear}>
          Start tax year {next}
        </button>
      </div>
    </Card>
  )
}
