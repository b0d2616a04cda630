/** Doing one job, with its progress and its outcome. */

import { describeProgress } from '@veilpay/sdk'
import { useState } from 'preact/hooks'
import { formatCount, formatDuration } from '../../format.ts'
import { POLL_MS } from '../../site.ts'
import { download } from '../../ui/download.ts'
import { usePoll, useTask } from '../../ui/hooks.ts'
import { useLeaveGuard } from '../../ui/leaving.ts'
import { Failure, Meter, Notice, type Tone } from '../../ui/parts.tsx'
import type { Office } from '../client.ts'
import type { Watch } from '../host.ts'
import type { Order, ProposalFile, Review } from '../types.ts'

const PHASES = {
  checking: { doing: 'Checking…', unit: '' },
  encrypting: { doing: 'Encrypting on this device…', unit: 'workers are encrypted' },
  approving: { doing: 'Approve this in your wallet…', unit: '' },
  sending: { doing: 'Sending, and waiting until it is final…', unit: 'batches are final' },
}
const REPORT_EVERY_MS = 200

type Status = {
  phase: keyof typeof PHASES
  done?: number
  total?: number
  leftS?: number
  detail?: string
}
type Told = { tone: Tone; words: string }
/**
 * What a job did stays true. Words about what still waits do not, and so come with `now`, which
 * derives them from the ledger for as long as they are shown.
 */
export type Outcome = string | (Told & { now?: () => Promise<Told> })

/** Turns what the client reports into a status. `workers` have amounts to encrypt. */
function watchOf(report: (status: Status) => void, workers: number): Watch {
  let [status, encrypted, reportedAt] = [{ phase: 'checking' } as Status, 0, 0]
  /** The rate counts from a phase's first result, since the wait for that comes only once. */
  let start = { at: 0, done: 0 }
  const update = (phase: Status['phase'], done = 0, total = 0) => {
    const [now, isNew] = [performance.now(), phase !== status.phase]
    if (isNew || !status.done) start = { at: now, done }
    const leftMs = ((now - start.at) * (total - done)) / (done - start.done)
    const leftS = now - start.at > 1000 && done > start.done ? Math.ceil(leftMs / 1000) : undefined
    status = { phase, done, total, leftS }
    if (!isNew && phase === 'encrypting' && now - reportedAt < REPORT_EVERY_MS) return
    reportedAt = now
    report(status)
  }
  return {
    onProgress(progress) {
      if (status.phase === 'checking') report({ ...status, detail: describeProgress(progress) })
    },
    onEncrypted(more) {
      if (encrypted === workers) return
      encrypted = Math.min(workers, encrypted + more)
      update('encrypting', encrypted, workers)
    },
    onSteps({ done, total }) {
      encrypted = workers
      update(done === 0 && total > 0 ? 'approving' : 'sending', done, total)
    },
    onSigned: () => status.phase === 'approving' && update('sending', 0, status.total),
  }
}

export type JobTask = ReturnType<typeof useJob>

export function useJob() {
  const task = useTask<Outcome, Status>()
  const [stopper, setStopper] = useState<AbortController>()
  useLeaveGuard(task.busy)
  return {
    ...task,
    isStopped: !stopper,
    start(work: (watch: Watch) => Promise<Outcome>, workers = 0) {
      const next = new AbortController()
      setStopper(next)
      task.start((report, signal) =>
        work({ ...watchOf(report, workers), signal, stop: next.signal }),
      )
    },
    stop() {
      stopper?.abort(new Error('You stopped this, and nothing more is on its way.'))
      setStopper(undefined)
    },
  }
}

const DONE_BEFORE: Outcome = { tone: 'info', words: 'Nothing was sent: this had been done before.' }

/** Says `words` while nothing of a request is sent, and then what has become of it. */
export function whileOpen(ask: Office['ask'], request: ProposalFile, told: Told): Outcome {
  const now = async (): Promise<Told> => {
    const { state, words } = await ask('status', { ...request, sealed: '0x' })
    return state === 'open' ? told : { tone: 'idle', words }
  }
  return { ...told, now }
}

type Options = { doneBefore?: Outcome; reviewed?: number; review?: Review | null }

/** In a firm with a second approver, this only saves the request, with the Checks of its `review`. */
export async function carryOut(
  office: Office,
  order: Order,
  watch: Watch,
  done: Outcome,
  { doneBefore = DONE_BEFORE, reviewed, review }: Options = {},
): Promise<Outcome> {
  const checks = review?.findings.filter((it) => it.severity === 'doubt') ?? []
  const { steps, proposal } = await office.ask('apply', [order, reviewed ?? null, checks], watch)
  if (!proposal) return steps > 0 ? done : doneBefore
  download('request.json', JSON.stringify(proposal), 'application/json')
  return whileOpen(office.ask, proposal, {
    tone: 'info',
    words:
      'Nothing was sent yet. Give request.json to the second approver. Send what you get back under “Second approval”.',
  })
}

function Derived({ now, ...first }: Told & { now: () => Promise<Told> }) {
  const { tone, words } = usePoll(now, POLL_MS, [now]).data ?? first
  return <Notice tone={tone}>{words}</Notice>
}

/** A job of several parts names the present one as its `stage`. */
export function JobState({ job, stage }: { job: JobTask; stage?: string }) {
  const { busy, status = { phase: 'checking' }, result, error, isStopped } = job
  if (!busy) {
    const outcome: Exclude<Outcome, string> | undefined =
      typeof result === 'string' ? { tone: 'good', words: result } : result
    return (
      <>
        <Failure error={error} />
        {outcome?.tone === 'good' && isStopped && (
          <Notice tone="warn">It was too late to stop.</Notice>
        )}
        {outcome?.now ? (
          <Derived {...outcome} now={outcome.now} />
        ) : (
          outcome && <Notice tone={outcome.tone}>{outcome.words}</Notice>
        )}
      </>
    )
  }
  const { phase, done = 0, total = 0, leftS, detail } = status
  const { doing, unit } = PHASES[phase]
  return (
    <div class="stack tight" role="status">
      <div class="row apart">
        <span>{isStopped ? 'Waiting for what was already sent…' : (stage ?? doing)}</span>
        <button type="button" class="quiet" disabled={isStopped} onClick={job.stop}>
          Stop
        </button>
      </div>
      {detail && <span class="muted">{detail}</span>}
      {unit && total > 1 && (
        <>
          <Meter total={total} parts={[[phase === 'sending' ? 'good' : 'info', done]]} />
          <span class="muted">
            {formatCount(done)} of {formatCount(total)} {unit}.
            {Boolean(leftS) && ` About ${formatDuration(leftS ?? 0)} left.`}
          </span>
        </>
      )}
    </div>
  )
}
