import type { ComponentChildren } from 'preact'
import { useState } from 'preact/hooks'
import { getAddress } from 'viem'
import { formatMicros, microsOf, plural } from '../../format.ts'
import { POLL_MS } from '../../site.ts'
import { Amount } from '../../ui/Amount.tsx'
import { useLoad, usePoll } from '../../ui/hooks.ts'
import { Badge, Card, Failure, Notice } from '../../ui/parts.tsx'
import { TextField } from '../../ui/TextField.tsx'
import type { Waiting } from '../types.ts'
import type { Books } from './books.ts'
import { JobState, useJob } from './job.tsx'
import { deposit, RELEASED, release, takeBack } from './treasury.ts'
import { WaitingTaxes } from './WaitingTaxes.tsx'

type PendingProps = {
  action: string
  onClick: () => void
  isPrimary?: boolean
  children: ComponentChildren
}

/** Money that is on its way, with what can be done about it. */
function Pending({ action, onClick, isPrimary, children }: PendingProps) {
  return (
    <Notice tone="warn">
      <div class="row apart">
        <span class="breakable">{children}</span>
        <button type="button" class={isPrimary ? 'primary' : undefined} onClick={onClick}>
          {action}
        </button>
      </div>
    </Notice>
  )
}

export function MoneyCard(books: Books) {
  const { office, ask, summary } = books
  const [grants, setGrants] = useState(0)
  const treasury = useLoad(
    (signal) => office.ask('treasury', null, { signal }),
    [summary.treasury, grants],
  )
  const funds = treasury.busy ? undefined : treasury.result
  const setAside = microsOf(funds?.set_aside ?? '0')
  const [amount, setAmount] = useState('')
  const [reference, setReference] = useState('')
  const job = useJob()
  const { result: due, error } = useLoad(() => ask('due', null), [summary.treasury])
  const { token } = summary
  const arrived = usePoll(async () => token && ask('arrived', token), POLL_MS, [summary.treasury])
  const [sum = '0', secretCredits = 0] = arrived.data ?? []
  const { runs = [], withdrawal } = due ?? {}
  const isStale = job.result === RELEASED && (runs.length > 0 || Boolean(withdrawal))

  const enter = (work: typeof deposit) =>
    job.start(async (watch) => {
      const outcome = await work(books, { amount, reference: reference.trim() }, watch)
      setAmount('')
      setReference('')
      return outcome
    })
  const fund = () => job.start((watch) => release(books, watch))
  const takeIn = () =>
    job.start((watch) =>
      office.ask('take_deposits', null, watch).then(() => 'It is in the treasury.'),
    )
  const showWithdrawal = () =>
    job.start(async (watch) => {
      await office.ask('show_withdrawal', null, watch)
      setGrants(grants + 1)
      return 'You can now read its amount.'
    })
  const callOff = (seen: Waiting) =>
    job.start((watch) =>
      office.ask('call_off', seen, watch).then(() => 'The withdrawal is called off.'),
    )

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
      <Failure error={treasury.error ?? error} />
      <WaitingTaxes {...books} />
      {!isStale && <JobState job={job} />}
      {!job.busy && (
        <>
          {(microsOf(sum) > 0n || secretCredits > 0) && (
            <Pending action="Add it" onClick={takeIn}>
              {secretCredits > 0 ? 'Money' : formatMicros(microsOf(sum))} was sent to the firm, and
              is not in this figure yet.
            </Pending>
          )}
          {withdrawal && (
            <Pending action="Call it off" onClick={() => callOff(withdrawal)}>
              A withdrawal{funds?.withdrawing && ` of ${formatMicros(microsOf(funds.withdrawing))}`}{' '}
              to {getAddress(withdrawal.to)} has left the treasury, and is not paid out yet.
            </Pending>
          )}
          {withdrawal && funds && !funds.withdrawing && (
            <Pending action="Open its amount" onClick={showWithdrawal}>
              The release that asked for this withdrawal showed its amount to nobody.
            </Pending>
          )}
          {(runs.length > 0 || summary.awaits_funding) && (
            <Pending action="Release what is due" onClick={fund} isPrimary>
              {runs.length > 0
                ? `${plural(runs.length, 'run')} due, and not yet paid.`
                : withdrawal
                  ? 'The withdrawal waits for its release.'
                  : 'The treasury has changed since its last release, which also funds new credit limits.'}
            </Pending>
          )}
        </>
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
