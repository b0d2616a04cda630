import type { Quota } from '@veilpay/sdk'
import type { ComponentChildren } from 'preact'
import { useEffect, useMemo, useState } from 'preact/hooks'
import { formatCount, plural } from '../../format.ts'
import type { Field, Outline } from '../../payroll/rules.ts'
import { Failure, Notice } from '../../ui/parts.tsx'
import type { Office } from '../client.ts'
import type { Hex, Job, Purpose, Review, StaffMember, UnreadColumn } from '../types.ts'
import { FilePicker, Mapping, useFileReview } from './file.tsx'
import { carryOut, JobState, type Outcome, useJob } from './job.tsx'
import { withNames } from './names.ts'
import { Problems } from './Problems.tsx'
import { QuotaWarning } from './QuotaCard.tsx'
import { Approval, Summary } from './Review.tsx'
import { UnreadColumns } from './UnreadColumns.tsx'

type Props = {
  office: Office
  staff?: StaffMember[]
  quota?: Quota
  purpose: Purpose
  /** Says what is missing before a file can be reviewed. */
  lacks?: string
  fields: (outline?: Outline) => Field[]
  words: { label: string; columns: string; action: string; done: string }
  /** The words for a job that is done hold only until this changes. */
  holdsFor?: number
  /** More to know before approving. */
  remarks?: (job: Job, workers: number, paidBefore: Hex[]) => ComponentChildren
  /** What is filled in before the file is chosen. */
  children?: ComponentChildren
}

const RAISED = 'The raises are set.'

const totalOf = (review: Review | null) => review?.summary.kind === 'pay' && review.summary.total

/** For raises that are not set yet, such as those that wait for a second approver. */
function afterRaises(outcome: Outcome): Outcome {
  const add = <Told extends { words: string }>(told: Told) => ({
    ...told,
    words: `${told.words} That is only for the raises. Once they are set, choose the pay file again.`,
  })
  if (typeof outcome === 'string') return outcome
  const { now } = outcome
  return { ...add(outcome), now: now && (async () => add(await now())) }
}

/** From a file, by way of its review, to one approval. */
export function FileJob(props: Props) {
  const { office, staff, purpose, lacks, fields, words, holdsFor, remarks, children } = props
  const [opened, setOpened] = useState(0)
  const review = useFileReview(async (bytes, layout, { signal }) => {
    if (lacks) throw new Error(lacks)
    setOpened(0)
    const onOpened = (count: number) => setOpened((before) => before + count)
    return office.plan(purpose, bytes, layout, { signal, onOpened })
  })
  const job = useJob()
  useEffect(() => {
    if (job.result === words.done) job.reset()
  }, [holdsFor])
  const plan = useMemo(() => review.result && withNames(review.result, staff), [review.result])
  const planned = plan?.job
  const workers =
    planned && 'dismiss' in planned ? planned.dismiss.length : (plan?.review?.summary.workers ?? 0)
  const send = () => {
    if (!planned) return
    const { chosen } = review
    review.reset()
    const seen = { reviewed: plan.version, review: plan.review }
    job.start(async (watch) => {
      await office.remember(plan.choices, watch)
      if (plan.raises && chosen) {
        const outcome = await carryOut(office, { job: plan.raises }, watch, RAISED, seen)
        if (outcome !== RAISED) return afterRaises(outcome)
        const next = await office.plan(purpose, chosen.bytes, chosen.layout, watch)
        if (totalOf(next.review) !== totalOf(plan.review))
          throw new Error(`${RAISED} But the firm has changed meanwhile, so choose the file again.`)
        seen.reviewed = next.version
      }
      return carryOut(office, { job: planned }, watch, words.done, seen)
    }, workers)
  }
  const setIgnored = ({ name, place, ignored_by }: UnreadColumn, isIgnored: boolean) => {
    const layout = review.chosen?.layout ?? {}
    const others = (layout.ignore ?? []).filter((it) => it !== `#${place}`)
    if (ignored_by === 'firm') review.again((signal) => office.unignore(name, { signal }))
    else review.relayout({ ...layout, ignore: isIgnored ? [...others, `#${place}`] : others })
  }
  const pick = (file: File) => {
    job.reset()
    review.pick(file)
  }
  if (job.busy) return <JobState job={job} />
  return (
    <>
      <JobState job={job} />
      <Failure error={review.error} />
      {plan && !planned && <Problems {...plan} />}
      <Mapping
        chosen={review.chosen}
        fields={fields(review.chosen?.outline)}
        isRefused={Boolean(plan && !planned)}
        onChange={review.relayout}
      />
      {plan && planned ? (
        <>
          <p>
            <strong>{plan.fileName}</strong> has {plural(workers, 'worker')}
            {plan.review && ' still to do'}.
          </p>
          {plan.review && <Summary summary={plan.review.summary} job={planned} />}
          {workers === 0 && 'pay' in planned && (
            <Notice tone="warn">
              Everyone in the file has had this pay already, so nobody will be paid now. If it is
              new pay, cancel and change the {planned.pay.period.off_cycle ? 'reference' : 'period'}
              .
            </Notice>
          )}
          <UnreadColumns columns={plan.unread} onChange={setIgnored} />
          {remarks?.(planned, workers, plan.paid_before)}
          {plan.work && <QuotaWarning quota={props.quota} work={plan.work} />}
          <Approval
            review={plan.review ?? undefined}
            action={workers === 0 && 'pay' in planned ? 'Approve, and pay nobody' : words.action}
            onSend={send}
            onCancel={review.reset}
          />
        </>
      ) : review.busy ? (
        <div class="row apart" role="status">
          <span class="muted">
            Reviewing the file…{opened > 1 && ` ${formatCount(opened)} amounts are opened.`}
          </span>
          <button type="button" class="quiet" onClick={review.reset}>
            Cancel
          </button>
        </div>
      ) : (
        <>
          {children}
          {review.chosen && Boolean(review.error) && (
            <button type="button" disabled={Boolean(lacks)} onClick={() => review.again()}>
              Review {review.chosen.fileName} again
            </button>
          )}
          <FilePicker {...words} onPick={pick} />
        </>
      )}
    </>
  )
}
