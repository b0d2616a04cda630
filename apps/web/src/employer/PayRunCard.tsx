import type { Quota } from '@veilpay/sdk'
import { useEffect, useState } from 'preact/hooks'
import { explain } from '../explain.ts'
import { plural } from '../format.ts'
import { abandonRun, completeRun, judgeAbandoned } from '../payroll/batches.ts'
import type { Firm } from '../payroll/firm.ts'
import { type Choice, type PayPlan, planPay } from '../payroll/plan.ts'
import { readBonuses } from '../payroll/rules.ts'
import { isUnfinished, recentRuns } from '../payroll/runs.ts'
import type { Session } from '../session.ts'
import { POLL_MS } from '../site.ts'
import { DecryptionSteps } from '../ui/DecryptionSteps.tsx'
import { downloadCsv } from '../ui/download.ts'
import { usePoll, useTask } from '../ui/hooks.ts'
import { Card, Failure, Notice } from '../ui/parts.tsx'
import { BatchProgress, Outcome, Problems, useSending } from './batch.tsx'
import { FilePicker, Mapping, useFileReview } from './file.tsx'
import { payments, QuotaWarning } from './QuotaCard.tsx'
import { Approval, Summary } from './Review.tsx'

type Props = { session: Session; firm: Firm; quota?: Quota }
type Reviewed = PayPlan & { fileName: string }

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
  const payment = useSending()
  const abandoning = useTask<unknown>()
  const [latest] = usePoll(() => recentRuns(session, 1), POLL_MS, [session]).data ?? []
  const [period, setPeriod] = useState('')
  const review = useFileReview((bytes, layout, options) =>
    planPay(session, readBonuses(bytes, layout), period, options),
  )
  const plan = review.result

  const pick = (file: File) => {
    payment.reset()
    review.pick(file)
  }
  const pay = (choice: Choice) => {
    review.reset()
    payment.start(async (control) => {
      await completeRun(session, choice, control)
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
        <BatchProgress sending={payment} />
      </Card>
    )
  }
  return (
    <Card title="Pay run" aside={template}>
      <Failure error={review.error} />
      <Failure error={abandoning.error} />
      <Outcome sending={payment} done="paid" />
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
      <Mapping
        chosen={review.chosen}
        fields={['address', 'bonus']}
        isOpen={plan?.rows.length === 0}
        onChange={review.relayout}
      />
      {plan && plan.problems.length === 0 ? (
        <PlanReview plan={plan} quota={quota} onPay={pay} onCancel={review.reset} />
      ) : (
        <>
          <label class="stack tight muted">
            Period: a month, a week or two dates. It is public.
            <input
              placeholder="2027-01, 2027-W05 or 2027-01-01..2027-01-15"
              value={period}
              disabled={review.busy}
              onInput={(event) => setPeriod(event.currentTarget.value)}
            />
          </label>
          {review.busy && (
            <p class="muted">
              Holding the file against earlier runs, the salaries and the treasury…
            </p>
          )}
          {review.status && <DecryptionSteps progress={review.status} />}
          <FilePicker
            label="Choose or drop a pay file"
            columns="the columns address and bonus"
            onPick={pick}
          />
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

function PlanReview({ plan, quota, onPay, onCancel }: ReviewProps) {
  const { fileName, rows, choices, note } = plan
  const [chosen, setChosen] = useState(choices.find(isPlain))
  const isInDoubt = !choices.some(isPlain)
  const shown = chosen ?? (choices.length === 1 ? choices[0] : undefined)
  const unpaid = (shown?.unpaid ?? rows).length
  return (
    <>
      <p>
        <strong>{fileName}</strong> has {plural(rows.length, 'worker')}.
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
      {shown?.review && <Summary summary={shown.review.summary} />}
      <QuotaWarning quota={quota} work={payments(unpaid)} />
      <Approval
        review={shown?.review}
        action={
          unpaid > 0 ? `Encrypt and pay ${plural(unpaid, 'worker')}` : 'Confirm that it is final'
        }
        onSend={chosen && (() => onPay(chosen))}
        onCancel={onCancel}
      />
    </>
  )
}
