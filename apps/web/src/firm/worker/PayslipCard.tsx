import type { Progress } from '@veilpay/sdk'
import { useState } from 'preact/hooks'
import { getAddress } from 'viem'
import { exactDollars, formatMicros, microsOf } from '../../format.ts'
import { HandleLink } from '../../network/HandleCard.tsx'
import { Amount } from '../../ui/Amount.tsx'
import { DecryptionSteps } from '../../ui/DecryptionSteps.tsx'
import { useLoad, useTask } from '../../ui/hooks.ts'
import { Printable } from '../../ui/Printable.tsx'
import { Badge, Card, Failure, Notice } from '../../ui/parts.tsx'
import { Statement } from '../../ui/Statement.tsx'
import { columnsOf, describePeriod } from '../figures.ts'
import type { Lines, Payslip, Posting } from '../types.ts'
import type { Account } from './account.ts'

const PAYSLIPS_PER_STEP = 12
const LACKS_EARLIER_PAY =
  'The year to date lacks the pay from before the firm moved. It went to a former key, or the ledger no longer has it.'

const idOf = ({ net, is_reversal }: Posting) => `${net} ${is_reversal}`

export function PayslipCard(account: Account) {
  const { ask, record } = account
  const [count, setCount] = useState(1)
  // Without an `id`, the newest is shown. What was posted after `seenAt` is news.
  const [chosen, setChosen] = useState<{ id?: string; seenAt: number }>({ seenAt: record.paid_at })
  const { result: postings, error } = useLoad(() => ask('postings', count), [count, record.paid_at])
  const posting = postings?.find((it) => idOf(it) === chosen.id) ?? postings?.[0]
  if (!postings || !posting) {
    return (
      <Card title="Payslip">
        <Failure error={error} />
        <p class="muted">
          {postings
            ? 'Your first payslip will appear here once you are paid.'
            : 'Reading the ledger…'}
        </p>
      </Card>
    )
  }
  const choose = (id: string) =>
    setChosen({
      id: postings.findIndex((it) => idOf(it) === id) > 0 ? id : undefined,
      seenAt: Math.max(...postings.map((it) => it.block)),
    })
  const latest = postings.reduce((one, other) => (other.block > one.block ? other : one))
  const chooser = (
    <div class="row">
      {postings.length > 1 && (
        <select
          aria-label="Pay run"
          value={idOf(posting)}
          onChange={(event) => choose(event.currentTarget.value)}
        >
          {postings.map((it) => (
            <option key={idOf(it)} value={idOf(it)}>
              {it.period.off_cycle ?? it.period.dates.first} · run {it.run}
              {it.is_reversal ? ' · reversal' : it.is_taken_back && ' · taken back'}
            </option>
          ))}
        </select>
      )}
      {postings.length >= count && (
        <button type="button" class="quiet" onClick={() => setCount(count + PAYSLIPS_PER_STEP)}>
          List earlier payslips
        </button>
      )}
    </div>
  )
  return (
    <Card title="Payslip" aside={chooser}>
      {latest !== posting && latest.block > chosen.seenAt && (
        <Notice tone="info">
          <div class="row apart">
            <span>
              {latest.is_reversal
                ? 'Your employer has reversed your pay'
                : 'You have a new payslip'}{' '}
              for {describePeriod(latest.period)}.
            </span>
            <button type="button" onClick={() => choose(idOf(latest))}>
              Show it
            </button>
          </div>
        </Notice>
      )}
      <Slip key={`${idOf(posting)} ${posting.corrections}`} {...account} posting={posting} />
    </Card>
  )
}

/** `gap` says what the year to date lacks. */
type Opened = Payslip & { gap?: string }

type SlipProps = Account & { posting: Posting }

function Slip(props: SlipProps) {
  const { ask, summary, posting } = props
  const isTakenBack = posting.is_taken_back
  const task = useTask<Opened, Progress>()
  const [netAlone, setNetAlone] = useState<bigint>()
  const [isOnPaper, setIsOnPaper] = useState(false)
  const slip = task.result
  const isDue = posting.run > summary.funded_runs
  const open = () =>
    task.start(async (onProgress, signal) => {
      const { net, is_reversal } = posting
      const first = { handle: net, onValue: setNetAlone }
      const slip = await ask('payslip', { net, is_reversal }, { onProgress, signal, first })
      return slip.lacks_pay_before_move ? { ...slip, gap: LACKS_EARLIER_PAY } : slip
    })
  if (slip && isOnPaper && !isTakenBack)
    return <Paper {...props} slip={slip} isDue={isDue} onClose={() => setIsOnPaper(false)} />

  const net = slip ? microsOf(slip.lines.net) : netAlone
  return (
    <>
      {isTakenBack && <Notice tone="warn">Your employer took this payment back.</Notice>}
      <div class="headline row apart">
        <div>
          <div>{isTakenBack ? 'Taken back' : 'Net pay'}</div>
          <div class="figure">
            <Amount micros={net} />
          </div>
          {net !== undefined && <small>Verified and decrypted on this device</small>}
        </div>
        {!slip && !task.busy && (
          <button type="button" onClick={open}>
            Open payslip
          </button>
        )}
      </div>
      <div class="row apart">
        <span>
          {[slip?.names.firm, slip?.names.worker, describePeriod(posting.period)]
            .filter(Boolean)
            .join(' · ')}
        </span>
        {!isTakenBack && (isDue ? <Badge tone="warn">Due</Badge> : <Badge tone="good">Paid</Badge>)}
      </div>
      {isDue && !isTakenBack && (
        <p class="muted">Your employer has not released it yet, and can still correct it.</p>
      )}
      <Failure error={task.error} />
      {task.busy &&
        (props.session.ownKey && !task.status ? (
          <p class="muted">Opening. One from before your claim takes a few more seconds…</p>
        ) : (
          <DecryptionSteps progress={task.status} />
        ))}
      {slip && <Figures slip={slip} />}
      {slip && <HandleLink net={posting.net} />}
      {slip && !isTakenBack && (
        <div class="row">
          <button type="button" onClick={() => setIsOnPaper(true)}>
            Full payslip, to print or save
          </button>
        </div>
      )}
    </>
  )
}

const linesOf = ({ lines, to_date }: Payslip) => [lines, to_date]

function describeBonus({ bonus }: Payslip): string | undefined {
  const micros = microsOf(bonus)
  if (micros > 0n) return `The gross includes a bonus of ${formatMicros(micros)}.`
  if (micros < 0n)
    return `The gross is ${formatMicros(-micros)} lower, to recover an earlier bonus.`
  return undefined
}

function Figures({ slip }: { slip: Opened }) {
  const columns = linesOf(slip)
  const remark = [describeBonus(slip), slip.gap].filter(Boolean).join(' ')
  return (
    <>
      {slip.note && <Notice tone="idle">{slip.note}</Notice>}
      <Statement headings={['This pay', `${slip.year} to date`]} columns={columnsOf(...columns)} />
      {remark && <p class="muted">{remark}</p>}
    </>
  )
}

const beforeRepayment = (lines: Lines): Lines => ({
  ...lines,
  net: exactDollars(microsOf(lines.net) + microsOf(lines.repaid)),
  repaid: '0',
})

function Paper(props: Account & { slip: Opened; isDue: boolean; onClose: () => void }) {
  const { record, summary, slip, isDue, onClose } = props
  const [hasNote, setHasNote] = useState(false)
  const notes = [hasNote && slip.note, describeBonus(slip), slip.gap].filter(Boolean)
  return (
    <>
      {slip.note && (
        <label class="choice on-screen">
          <input
            type="checkbox"
            checked={hasNote}
            onChange={(event) => setHasNote(event.currentTarget.checked)}
          />
          Put my employer's note on this copy.
        </label>
      )}
      <Printable
        name={`payslip-${slip.period.off_cycle ?? slip.period.dates.first}`}
        facts={{
          Employer: `${slip.names.firm}\n${getAddress(summary.employer)}`.trim(),
          Employee: `${slip.names.worker}\n${getAddress(record.account)}`.trim(),
          Period: describePeriod(slip.period),
          ...(slip.pay_date && { 'Pay date': slip.pay_date }),
          'Tax year': `${slip.year}`,
          State: isDue ? 'Due, and not yet paid' : 'Paid',
          ...(notes.length > 0 && { Notes: notes.join('\n') }),
        }}
        columns={columnsOf(...linesOf(slip).map(beforeRepayment))}
        onClose={onClose}
      />
    </>
  )
}
