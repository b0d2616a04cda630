import { useState } from 'preact/hooks'
import { formatMicros, microsOf, parseDollars, plural } from '../../format.ts'
import { Amount } from '../../ui/Amount.tsx'
import { useLoad } from '../../ui/hooks.ts'
import { Badge, Card, Failure, Notice } from '../../ui/parts.tsx'
import { TextField } from '../../ui/TextField.tsx'
import type { Books } from './books.ts'
import { JobState, useJob } from './job.tsx'
import { deposit, release, takeBack } from './treasury.ts'

export function MoneyCard(books: Books) {
  const { office, summary } = books
  const treasury = useLoad((signal) => office.ask('treasury', null, { signal }), [summary.treasury])
  const funds = treasury.busy ? undefined : treasury.result
  const setAside = microsOf(funds?.set_aside ?? '0')
  const [amount, setAmount] = useState('')
  const [reference, setReference] = useState('')
  const job = useJob()
  const due = summary.runs - summary.funded_runs

  const enter = (work: typeof deposit) =>
    job.start(async (watch) => {
      const outcome = await work(
        books,
        { cents: parseDollars(amount), reference: reference.trim() },
        watch,
      )
      setAmount('')
      setReference('')
      return outcome
    })
  const fund = () =>
    confirm('Release all payments that are due? None of them can be reversed afterwards.') &&
    job.start((watch) => release(books, watch))

  return (
    <Card title="Treasury" aside={<Badge tone="idle">Tax year {summary.year}</Badge>}>
      <div>
        <div class="figure">
          <Amount micros={funds && microsOf(funds.treasury)} />
        </div>
        <p class="muted">
          Deposits, less all payments that are paid or due.
          {setAside > 0n && ` ${formatMicros(setAside)} of it is set aside for advances.`}
        </p>
      </div>
      <Failure error={treasury.error} />
      <JobState job={job} />
      {(due > 0 || summary.awaits_funding) && !job.busy && (
        <Notice tone="warn">
          <div class="row apart">
            {due > 0
              ? `${plural(due, 'run')} due, and not yet paid.`
              : 'A new credit limit or a withdrawal waits for its release.'}
            <button type="button" class="primary" onClick={fund}>
              Release what is due
            </button>
          </div>
        </Notice>
      )}
      <div class="fields">
        <TextField label="Deposit, in dollars" value={amount} onInput={setAmount} />
        <TextField label="Its reference, such as a date" value={reference} onInput={setReference} />
      </div>
      {summary.token && (
        <p class="muted">A deposit comes from your plain balance, and anyone can see its amount.</p>
      )}
      <div class="row">
        <button type="button" disabled={job.busy} onClick={() => enter(deposit)}>
          Deposit
        </button>
        {summary.token && (
          <button type="button" disabled={job.busy} onClick={() => enter(takeBack)}>
            Take that much back
          </button>
        )}
      </div>
    </Card>
  )
}
