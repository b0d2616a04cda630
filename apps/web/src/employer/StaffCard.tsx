import type { Progress, Quota } from '@veilpay/sdk'
import { plural } from '../format.ts'
import { completeHire, settledRoster } from '../payroll/batches.ts'
import type { Firm } from '../payroll/firm.ts'
import { reviewNewcomers } from '../payroll/review.ts'
import { type HireReview, type Problem, type Row, readHires } from '../payroll/rules.ts'
import { differences, type Roster } from '../payroll/terms.ts'
import type { Session } from '../session.ts'
import { DecryptionSteps } from '../ui/DecryptionSteps.tsx'
import { useTask } from '../ui/hooks.ts'
import { Badge, Card, Failure, Notice } from '../ui/parts.tsx'
import type { Vault } from '../ui/vault.ts'
import { BatchProgress, Outcome, Problems, useSending } from './batch.tsx'
import { FilePicker, Mapping, useFileReview } from './file.tsx'
import { QuotaWarning } from './QuotaCard.tsx'
import { Approval, Summary } from './Review.tsx'
import { StaffList } from './StaffList.tsx'

type Props = { session: Session; firm: Firm; vault: Vault; quota?: Quota }

export function StaffCard({ session, firm, vault, quota }: Props) {
  return (
    <Card title="Staff" aside={<Badge tone="idle">{plural(firm.salaries.size, 'worker')}</Badge>}>
      <StaffList session={session} salaries={firm.salaries} vault={vault} />
      <Hiring session={session} quota={quota} />
    </Card>
  )
}

type HirePlan = { fileName: string; rows: Row[]; review?: HireReview } & Roster

function Hiring({ session, quota }: Pick<Props, 'session' | 'quota'>) {
  const review = useFileReview(async (bytes, layout, { signal }) => {
    const sheet = readHires(bytes, layout)
    const roster = await settledRoster(session, sheet.rows, signal)
    const problems = [...sheet.problems, ...roster.problems]
    const review = problems.length > 0 ? undefined : await reviewNewcomers(session, sheet, roster)
    return { rows: sheet.rows, ...roster, problems, review }
  })
  const hire = useSending()
  const plan = review.result

  const pick = (file: File) => {
    hire.reset()
    review.pick(file)
  }
  const start = (plan: HirePlan) => {
    const { newcomers, employed } = plan
    review.reset()
    hire.start(async (control) => {
      await completeHire(session, plan, control)
      const rest =
        employed.length > 0 ? ` The terms of the other ${employed.length} did not change.` : ''
      return `Hired ${plural(newcomers.length, 'worker')}.${rest}`
    })
  }

  if (hire.busy) return <BatchProgress sending={hire} />
  const mapping = (
    <Mapping
      chosen={review.chosen}
      fields={['address', 'salary', 'limit']}
      isOpen={plan?.rows.length === 0}
      onChange={review.relayout}
    />
  )
  if (plan?.review) {
    const { summary } = plan.review
    const limits = plan.newcomers.filter(({ cents }) => cents.limit !== undefined)
    return (
      <>
        {mapping}
        <p>
          <strong>{plan.fileName}</strong> has {plural(plan.newcomers.length, 'new worker')}.
        </p>
        {plan.newcomers.length > 0 && <Summary summary={summary} />}
        {plan.dismissed.length > 0 && (
          <Notice tone="warn">
            This takes back workers who were dismissed:{' '}
            {plan.dismissed.map(({ line, worker }) => `${worker} (line ${line})`).join(', ')}.
          </Notice>
        )}
        {plan.employed.length > 0 && <PresentTerms session={session} {...plan} />}
        <QuotaWarning quota={quota} work={{ inputs: plan.newcomers.length + limits.length }} />
        <Approval
          review={plan.review}
          action="Encrypt and hire"
          onSend={plan.newcomers.length > 0 ? () => start(plan) : undefined}
          onCancel={review.reset}
        />
      </>
    )
  }
  return (
    <>
      <Failure error={review.error} />
      <Outcome sending={hire} done="hired" />
      {review.busy && (
        <p class="muted">Reading the ledger, and waiting for any earlier hire to become final…</p>
      )}
      {plan && <Problems {...plan} />}
      {mapping}
      <FilePicker
        label="Hire from a file"
        columns="the columns address, salary and, if you give credit, limit"
        onPick={pick}
      />
    </>
  )
}

/** Comparing takes a signature for every 64 amounts, so it waits to be asked. */
function PresentTerms({ session, fileName, employed }: HirePlan & { session: Session }) {
  const comparison = useTask<Problem[], Progress>()
  const compare = () =>
    comparison.start((onProgress, signal) => differences(session, employed, { onProgress, signal }))
  if (comparison.result?.length === 0)
    return <Notice tone="good">Those who already work here have the terms of this file.</Notice>
  return (
    <>
      <Notice tone="warn">
        The file's salaries and limits will not be applied to those who already work here (
        {employed.length}). To change theirs, use <code>veilpay payroll salary</code> or{' '}
        <code>limit</code>.
      </Notice>
      {comparison.result && <Problems fileName={fileName} problems={comparison.result} />}
      {comparison.busy && <DecryptionSteps progress={comparison.status} />}
      <Failure error={comparison.error} />
      {!comparison.busy && !comparison.result && (
        <button type="button" onClick={compare}>
          Compare with their present terms
        </button>
      )}
    </>
  )
}
