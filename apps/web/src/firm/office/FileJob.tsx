import type { ComponentChildren } from 'preact'
import { useState } from 'preact/hooks'
import { formatCount, plural } from '../../format.ts'
import type { Field, Outline } from '../../payroll/rules.ts'
import { Failure } from '../../ui/parts.tsx'
import type { Office } from '../client.ts'
import type { Job, Purpose } from '../types.ts'
import { FilePicker, Mapping, useFileReview } from './file.tsx'
import { carryOut, JobState, useJob } from './job.tsx'
import { Problems } from './Problems.tsx'
import { Approval, Summary } from './Review.tsx'

type Props = {
  office: Office
  purpose: Purpose
  /** Says what is missing before a file can be reviewed. */
  lacks?: string
  fields: (outline?: Outline) => Field[]
  words: { label: string; columns: string; action: string; done: string }
  /** More to know before approving. */
  remarks?: (job: Job, workers: number) => ComponentChildren
  /** What is filled in before the file is chosen. */
  children?: ComponentChildren
}

/** From a file, by way of its review, to one approval. */
export function FileJob({ office, purpose, lacks, fields, words, remarks, children }: Props) {
  const [opened, setOpened] = useState(0)
  const review = useFileReview(async (bytes, layout, { signal }) => {
    if (lacks) throw new Error(lacks)
    setOpened(0)
    const onOpened = (count: number) => setOpened((before) => before + count)
    return office.plan(purpose, bytes, layout, { signal, onOpened })
  })
  const job = useJob()
  const plan = review.result
  const planned = plan?.job
  const workers =
    planned && 'dismiss' in planned ? planned.dismiss.length : (plan?.review?.summary.workers ?? 0)
  const send = () => {
    if (!planned) return
    review.reset()
    const reviewed = plan.version
    job.start(
      (watch) => carryOut(office, { job: planned }, watch, words.done, { reviewed }),
      workers,
    )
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
        isOpen={Boolean(plan && !planned)}
        onChange={review.relayout}
      />
      {plan && planned ? (
        <>
          <p>
            <strong>{plan.fileName}</strong> has {plural(workers, 'worker')}
            {plan.review && ' still to do'}.
          </p>
          {plan.review && <Summary summary={plan.review.summary} />}
          {remarks?.(planned, workers)}
          <Approval
            review={plan.review}
            action={words.action}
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
          <FilePicker {...words} onPick={pick} />
        </>
      )}
    </>
  )
}
