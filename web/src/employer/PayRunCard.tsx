import { useState } from 'preact/hooks'
import { formatCents, plural } from '../format.ts'
import { complete, paying, type Tally } from '../payroll/batches.ts'
import { downloadCsv } from '../payroll/csv.ts'
import type { Firm } from '../payroll/firm.ts'
import { type Choice, type PayPlan, planPay, unfinishedRun } from '../payroll/plan.ts'
import type { Session } from '../session.ts'
import { useTask } from '../ui/hooks.ts'
import { Card, Failure, Notice } from '../ui/parts.tsx'
import { BatchProgress, FilePicker, Problems } from './batch.tsx'

export function PayRunCard({ session, firm }: { session: Session; firm: Firm }) {
  const review = useTask<PayPlan & { fileName: string }>()
  const payment = useTask<string, Tally>()
  const unfinished = unfinishedRun(session)
  const plan = review.result

  const pick = (file: File) => {
    payment.reset()
    review.start(async () => ({
      ...(await planPay(session, await file.text())),
      fileName: file.name,
    }))
  }
  const pay = ({ rows }: PayPlan, run: number) => {
    review.reset()
    payment.start(async (report, signal) => {
      unfinished.set(run)
      await complete(session, paying(session, run), rows, report, signal)
      unfinished.clear()
      return `Run ${run} is final. The file's ${plural(rows.length, 'worker')} can open a payslip.`
    })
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
      {payment.result && <Notice tone="good">{payment.result}</Notice>}
      {unfinished.get() && !plan && (
        <Notice tone="warn">
          Run {unfinished.get()} was interrupted. Choose its file again to finish it. Nobody will be
          paid twice.
        </Notice>
      )}
      {plan && plan.problems.length > 0 && <Problems {...plan} />}
      {plan && plan.problems.length === 0 ? (
        <Review plan={plan} onPay={(run) => pay(plan, run)} onCancel={review.reset} />
      ) : (
        <FilePicker label="Choose or drop a pay file" columns="address,bonus" onPick={pick} />
      )}
    </Card>
  )
}

function describe({ isNew, unpaid }: Choice, total: number): string {
  if (isNew) return `Pays ${plural(total, 'worker')} a salary and a bonus.`
  return `${total - unpaid} of ${total} are already paid in it, and will be skipped.`
}

type ReviewProps = {
  plan: PayPlan & { fileName: string }
  onPay: (run: number) => void
  onCancel: () => void
}

function Review({ plan: { fileName, rows, choices }, onPay, onCancel }: ReviewProps) {
  const [chosen, setChosen] = useState(choices[0])
  const bonuses = rows.reduce((sum, { cents }) => sum + (cents.bonus ?? 0n), 0n)
  if (!chosen) return null
  return (
    <>
      <p>
        <strong>{fileName}</strong> has {plural(rows.length, 'worker')}, and {formatCents(bonuses)}{' '}
        in bonuses.
      </p>
      {choices.length === 1 && chosen.run > 1 && (
        <p class="muted">
          All of them were paid in run {chosen.run - 1}. A new run pays them again.
        </p>
      )}
      {choices.map((choice) => (
        <label key={choice.run} class="choice">
          <input
            type="radio"
            name="run"
            checked={choice === chosen}
            onChange={() => setChosen(choice)}
          />
          <span>
            <strong>
              {choice.isNew ? 'Start' : 'Finish'} run {choice.run}
            </strong>
            <span class="muted"> {describe(choice, rows.length)}</span>
          </span>
        </label>
      ))}
      <div class="row">
        <button type="button" class="primary" onClick={() => onPay(chosen.run)}>
          {chosen.unpaid > 0
            ? `Encrypt and pay ${plural(chosen.unpaid, 'worker')}`
            : 'Confirm that it is final'}
        </button>
        <button type="button" onClick={onCancel}>
          Cancel
        </button>
      </div>
    </>
  )
}
