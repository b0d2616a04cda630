import type { Quota } from '@veilpay/sdk'
import { useEffect, useState } from 'preact/hooks'
import { formatCents, plural } from '../format.ts'
import { abandonRun, completeRun, judgeAbandoned, type Tally } from '../payroll/batches.ts'
import { downloadCsv } from '../payroll/csv.ts'
import type { Firm } from '../payroll/firm.ts'
import { type Choice, isUnfinished, type PayPlan, planPay, recentRuns } from '../payroll/plan.ts'
import type { Session } from '../session.ts'
import { POLL_MS } from '../site.ts'
import { usePoll, useTask } from '../ui/hooks.ts'
import { Card, explain, Failure, Notice } from '../ui/parts.tsx'
import { BatchProgress, FilePicker, Problems } from './batch.tsx'
import { payments, QuotaWarning } from './QuotaCard.tsx'

type Props = { session: Session; firm: Firm; quota?: Quota }
type Reviewed = PayPlan & { fileName: string; period: string }

/** Whoever abandoned this run may not have stayed to see what became of its amounts. */
function RejectedIn({ session, run }: { session: Session; run: number }) {
  const judging = useTask<unknown>()
  useEffect(
    () => judging.start((_, signal) => judgeAbandoned(session, run, signal)),
    [session, run],
  )
  return judging.error ? <p>{explain(judging.error)}</p> : null
}

export function PayRunCard({ session, firm, quota }: Props) {
  const review = useTask<Reviewed>()
  const payment = useTask<string, Tally>()
  const abandoning = useTask<unknown>()
  const [latest] = usePoll(() => recentRuns(session, 1), POLL_MS, [session]).data ?? []
  const [period, setPeriod] = useState('')
  const plan = review.result

  const pick = (file: File) => {
    payment.reset()
    review.start(async () => ({
      ...(await planPay(session, await file.text(), period)),
      fileName: file.name,
      period: period.trim(),
    }))
  }
  const pay = (choice: Choice) => {
    review.reset()
    payment.start(async (report, signal) => {
      await completeRun(session, choice, report, signal)
      if (choice.kind === 'confirm')
        return `Nobody was paid now. Run ${choice.run} is final, and had paid this file before.`
      const whom = `${choice.rows.length === plan?.rows.length ? "The file's" : 'Its'} ${plural(choice.rows.length, 'worker')}`
      return `Run ${choice.run} is final. ${whom} can open a payslip.`
    })
  }
  const abandon = (run: number, unpaid: number) => {
    const question = `Abandon run ${run}, with ${plural(unpaid, 'worker')} unpaid? This cannot be undone.`
    if (!confirm(question)) return
    payment.reset()
    abandoning.start((_, signal) => abandonRun(session, run, signal))
  }
  const downloadTemplate = () =>
    downloadCsv('pay.csv', [
      ['address', 'bonus'],
      ...[...firm.salaries.keys()].map((worker) => [worker, '0.00']),
    ])
  const template = (
    <button type="button" class="quiet" onClick={downloadTemplate}>
      Download a file to fill in
    </button>
  )

  if (payment.busy) {
    return (
      <Card title="Pay run">
        <BatchProgress tally={payment.status} onStop={payment.reset} />
      </Card>
    )
  }
  return (
    <Card title="Pay run" aside={template}>
      <Failure error={review.error ?? payment.error} />
      <Failure error={abandoning.error} />
      {payment.result && <Notice tone="good">{payment.result}</Notice>}
      {latest && isUnfinished(latest) && !plan && !payment.result && (
        <Notice tone="warn">
          <p>
            Run {latest.run} was interrupted, or is still being sent: {latest.workersPaid} of{' '}
            {latest.size} are paid. Choose its file again to finish it. Nobody will be paid twice.
            No other run can begin until this one is finished or abandoned.
          </p>
          <button
            type="button"
            disabled={abandoning.busy}
            onClick={() => abandon(latest.run, latest.size - latest.workersPaid)}
          >
            Abandon run {latest.run}
          </button>
        </Notice>
      )}
      {abandoning.busy && <p class="muted">Waiting for the change to become final…</p>}
      {latest?.isAbandoned && !abandoning.busy && !plan && !payment.result && (
        <Notice tone="warn">
          Run {latest.run} was abandoned, with {latest.size - latest.workersPaid} of its{' '}
          {latest.size} workers unpaid. To pay just those, choose the file again.
          {!abandoning.error && !payment.busy && !payment.error && (
            <RejectedIn session={session} run={latest.run} />
          )}
        </Notice>
      )}
      {plan && plan.problems.length > 0 && <Problems {...plan} />}
      {plan && plan.problems.length === 0 ? (
        <Review plan={plan} quota={quota} onPay={pay} onCancel={review.reset} />
      ) : (
        <>
          <input
            aria-label="Period"
            placeholder="Period, such as 2027-01 (public)"
            value={period}
            disabled={review.busy}
            onInput={(event) => setPeriod(event.currentTarget.value)}
          />
          <FilePicker label="Choose or drop a pay file" columns="address,bonus" onPick={pick} />
        </>
      )}
    </Card>
  )
}

const VERBS = {
  start: 'Start',
  repeat: 'Start',
  rest: 'Pay the rest in',
  resume: 'Finish',
  confirm: 'Confirm',
}

function describe({ kind, run, rows, unpaid, start }: Choice): string {
  const total = rows.length
  const period = start.period === run ? '' : `, for the period of run ${start.period}`
  if (kind === 'start') return `Pays ${plural(total, 'worker')} a salary and a bonus${period}.`
  if (kind === 'confirm') return 'Pays nobody. It checks that the earlier payments are final.'
  if (kind === 'repeat') return 'Pays everyone in the file, even those who were paid before.'
  if (kind === 'rest')
    return `Pays only the ${plural(total, 'worker')} not yet paid for the period of run ${start.period}.`
  return `${total - unpaid.length} of ${total} are already paid in it, and will be skipped.`
}

const isPlain = ({ kind }: Choice) => kind === 'start' || kind === 'resume'

type ReviewProps = {
  plan: Reviewed
  quota?: Quota
  onPay: (choice: Choice) => void
  onCancel: () => void
}

function Review({ plan, quota, onPay, onCancel }: ReviewProps) {
  const { fileName, period, rows, choices, note } = plan
  const [chosen, setChosen] = useState(choices.find(isPlain))
  const bonuses = rows.reduce((sum, { cents }) => sum + (cents.bonus ?? 0n), 0n)
  const isInDoubt = !choices.some(isPlain)
  const unpaid = (chosen?.unpaid ?? rows).length
  return (
    <>
      <p>
        <strong>{fileName}</strong> has {plural(rows.length, 'worker')}, and {formatCents(bonuses)}{' '}
        in bonuses. {period && `It is for the period ${period}.`}
      </p>
      {note && <Notice tone={isInDoubt ? 'warn' : 'info'}>{note}</Notice>}
      {choices.map((choice) => (
        <label key={`${choice.kind} ${choice.start.period}`} class="choice">
          <input
            type="radio"
            name="run"
            checked={choice === chosen}
            onChange={() => setChosen(choice)}
          />
          <span>
            <strong>
              {VERBS[choice.kind]} run {choice.run}
            </strong>
            <span class="muted"> {describe(choice)}</span>
          </span>
        </label>
      ))}
      <QuotaWarning quota={quota} work={payments(unpaid)} />
      <div class="row">
        <button
          type="button"
          class="primary"
          disabled={!chosen}
          onClick={() => chosen && onPay(chosen)}
        >
          {unpaid > 0 ? `Encrypt and pay ${plural(unpaid, 'worker')}` : 'Confirm that it is final'}
        </button>
        <button type="button" onClick={onCancel}>
          Cancel
        </button>
      </div>
    </>
  )
}
