/** A firm's runs, deposits and withdrawals for a range of days, with their journal. */

import { useState } from 'preact/hooks'
import { formatMicros, microsOf, plural } from '../../format.ts'
import { Amount } from '../../ui/Amount.tsx'
import { downloadCsv } from '../../ui/download.ts'
import { useTask } from '../../ui/hooks.ts'
import { Paged } from '../../ui/Paged.tsx'
import { Card, Failure, Notice } from '../../ui/parts.tsx'
import { Statement } from '../../ui/Statement.tsx'
import { TextField } from '../../ui/TextField.tsx'
import { columnsOf } from '../figures.ts'
import type { History, HistoryEntry, Summary } from '../types.ts'
import type { Books } from './books.ts'

export function HistoryCard({ office, ask, summary }: Books) {
  const [typed, setTyped] = useState(`${summary.year}-Q1`)
  const task = useTask<{ history: History; treasuries: Summary['treasury'][] }>()
  const open = () =>
    task.start(async (_, signal) => {
      // The polled summary may not have the change that was just made.
      const treasuries = [summary.treasury, (await ask('summary', null)).treasury]
      return { history: await office.ask('history', typed.trim(), { signal }), treasuries }
    })
  return (
    <Card title="History">
      <TextField label="Days: a quarter, a month or two dates" value={typed} onInput={setTyped} />
      <div class="row">
        <button type="button" disabled={task.busy} onClick={open}>
          {task.busy ? 'Opening…' : 'Open the history'}
        </button>
      </div>
      <Failure error={task.error} />
      {task.result?.treasuries.includes(summary.treasury) === false && (
        <Notice tone="warn">The books have changed since this was opened.</Notice>
      )}
      {task.result && !task.busy && <Opened {...task.result.history} />}
    </Card>
  )
}

const dollars = (amount: string) => formatMicros(microsOf(amount))

function Opened({ days, entries, sums, notes }: History) {
  const save = () =>
    downloadCsv(`journal-${days.first}-to-${days.last}.csv`, [
      ['entry', 'date', 'description', 'account', 'debit', 'credit'],
      ...entries.flatMap(({ date, words, journal }, i) =>
        journal.map((it) => [i + 1, date, words, it.account, it.debit, it.credit]),
      ),
    ])
  const numbered = entries.map((entry, key) => ({ entry, key }))
  return (
    <>
      {notes.length > 0 && <Notice tone="idle">{notes.join(' ')}</Notice>}
      <p>
        From {days.first} to {days.last}: {plural(sums.payments, 'payment')} in{' '}
        {plural(sums.runs, 'run')}, {dollars(sums.deposited)} deposited and{' '}
        {dollars(sums.withdrawn)} withdrawn.
      </p>
      <Statement columns={columnsOf(sums.amounts)} />
      <Paged
        items={numbered}
        textOf={({ entry }) => `${entry.date} ${entry.words}`}
        label="Search the history"
      >
        {({ entry, key }) => <Entry key={key} {...entry} />}
      </Paged>
      <div class="row">
        <button type="button" disabled={entries.length === 0} onClick={save}>
          Export the journal
        </button>
      </div>
    </>
  )
}

function Entry({ date, words, change, journal }: HistoryEntry) {
  return (
    <li>
      <details class="grow breakable">
        <summary>
          {date} {words}
        </summary>
        {journal.map(({ account, debit, credit }) => (
          <div key={account} class="muted">
            {microsOf(debit) > 0n
              ? `Debit ${account}, ${dollars(debit)}`
              : `Credit ${account}, ${dollars(credit)}`}
          </div>
        ))}
      </details>
      <Amount micros={microsOf(change)} />
    </li>
  )
}
