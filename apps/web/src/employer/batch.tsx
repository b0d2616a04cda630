/** What hiring and paying share: a file's problems, and the progress of its rows. */

import { useState } from 'preact/hooks'
import { formatCount, plural } from '../format.ts'
import { type Control, StoppedError, type Tally } from '../payroll/batches.ts'
import type { Problem } from '../payroll/rules.ts'
import { useTask } from '../ui/hooks.ts'
import { useLeaveGuard } from '../ui/leaving.ts'
import { Failure, Meter, Notice } from '../ui/parts.tsx'

const MAX_PROBLEMS_SHOWN = 50

export function Problems({ fileName, problems }: { fileName: string; problems: Problem[] }) {
  const hidden = problems.length - MAX_PROBLEMS_SHOWN
  return (
    <Notice tone="bad">
      <strong>
        {fileName} has {plural(problems.length, 'problem')}. Nothing was sent.
      </strong>
      <ul>
        {problems
          .toSorted((a, b) => a.line - b.line)
          .slice(0, MAX_PROBLEMS_SHOWN)
          .map(({ line, message }) => (
            <li key={`${line} ${message}`}>
              Line {line}: {message}
            </li>
          ))}
        {hidden > 0 && <li>And {formatCount(hidden)} more.</li>}
      </ul>
    </Notice>
  )
}

const DOING: Record<Tally['doing'], string> = {
  encrypting: 'Encrypting on this device…',
  sending: 'Sending to the ledger…',
  finalizing: 'Waiting for the blocks to become final…',
}

type Sending = ReturnType<typeof useSending>

/** The task of sending a file's batches. Stopping does not end it: it still has to say what took effect. */
export function useSending() {
  const task = useTask<string>()
  const [tally, setTally] = useState<Tally>()
  const [stopper, setStopper] = useState<AbortController>()
  useLeaveGuard(task.busy)
  const start = (work: (control: Control) => Promise<string>) => {
    const next = new AbortController()
    setStopper(next)
    setTally(undefined)
    task.start((_, signal) => work({ report: setTally, signal, stop: next.signal }))
  }
  const stop = () => {
    stopper?.abort()
    setStopper(undefined)
  }
  return { ...task, start, stop, tally, isStopped: !stopper }
}

export function BatchProgress({ sending: { tally, stop, isStopped } }: { sending: Sending }) {
  const doing = tally ? DOING[tally.doing] : 'Reading the ledger…'
  return (
    <div class="stack tight" role="status">
      <div class="row apart">
        <span>{isStopped ? 'Stopping…' : doing}</span>
        <button type="button" class="quiet" disabled={isStopped} onClick={stop}>
          Stop
        </button>
      </div>
      {tally && (
        <Meter
          total={tally.total}
          parts={[
            ['good', tally.final],
            ['info', tally.onLedger - tally.final],
          ]}
        />
      )}
      <span class="muted">
        {tally &&
          `${formatCount(tally.onLedger)} of ${formatCount(tally.total)} on the ledger, ${formatCount(tally.final)} final. `}
        {isStopped
          ? 'A batch that was sent cannot be called back, so the page waits to see what it did. If your wallet is still asking, refuse it.'
          : 'If you stop or close this page, choose the same file to go on.'}
      </span>
    </div>
  )
}

/** However the work ended, this says how many it has `done`. */
export function Outcome({ sending, done }: { sending: Sending; done: 'paid' | 'hired' }) {
  const { result, error, tally, isStopped } = sending
  if (error instanceof StoppedError) {
    return (
      <Notice tone="warn">
        Stopped, with {formatCount(error.done)} of {plural(error.total, 'worker')} {done}. Nothing
        else is on its way. Choose the same file to go on.
      </Notice>
    )
  }
  return (
    <>
      <Failure error={error} />
      {Boolean(error) && tally && tally.onLedger > 0 && tally.doing !== 'finalizing' && (
        <p class="muted">
          Before this, at least {formatCount(tally.onLedger)} of {plural(tally.total, 'worker')} had
          been {done}.
        </p>
      )}
      {result && isStopped && (
        <Notice tone="warn">It was too late to stop: the last batch had been sent.</Notice>
      )}
      {result && <Notice tone="good">{result}</Notice>}
    </>
  )
}
