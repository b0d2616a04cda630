import { useState } from 'preact/hooks'
import { microsOf, parseDollars, plural } from '../../format.ts'
import { Amount } from '../../ui/Amount.tsx'
import { useLoad } from '../../ui/hooks.ts'
import { Badge, Card, Failure, Notice } from '../../ui/parts.tsx'
import { TextField } from '../../ui/TextField.tsx'
import type { Books } from './books.ts'
import { carryOut, JobState, useJob } from './job.tsx'

export function MoneyCard({ office, summary }: Books) {
  const treasury = useLoad(
    (signal) => office.ask('treasury', null, { signal }).then(microsOf),
    [summary.treasury],
  )
  const [amount, setAmount] = useState('')
  const [reference, setReference] = useState('')
  const job = useJob()
  const due = summary.runs - summary.funded_runs

  const deposit = () =>
    job.start(async (watch) => {
      const deposit = { cents: parseDollars(amount), reference: reference.trim(), is_whole: false }
      const outcome = await carryOut(office, { job: { deposit } }, watch, 'The deposit is final.', {
        doneBefore: {
          tone: 'bad',
          words: 'Nothing was added: this deposit was made before, with the same reference.',
        },
      })
      setAmount('')
      setReference('')
      return outcome
    })
  const fund = () =>
    confirm('Release all payments that are due? None of them can be reversed afterwards.') &&
    job.start((watch) => office.ask('fund', null, watch).then(() => 'All that was due is paid.'))

  return (
    <Card title="Treasury" aside={<Badge tone="idle">Tax year {summary.year}</Badge>}>
      <div>
        <div class="figure">
          <Amount micros={treasury.busy ? undefined : treasury.result} />
        </div>
        <p class="muted">Deposits, less all payments that are paid or due.</p>
      </div>
      <Failure error={treasury.error} />
      <JobState job={job} />
      {due > 0 && !job.busy && (
        <Notice tone="warn">
          <div class="row apart">
            {plural(due, 'run')} due, and not yet paid.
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
      <div class="row">
        <button type="button" disabled={job.busy} onClick={deposit}>
          Deposit
        </button>
      </div>
    </Card>
  )
}
