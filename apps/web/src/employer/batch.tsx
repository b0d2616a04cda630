/** What hiring and paying share: choosing a file, its problems, and the progress of its rows. */

import { formatCount, plural } from '../format.ts'
import type { Tally } from '../payroll/batches.ts'
import type { Problem } from '../payroll/csv.ts'
import { Meter, Notice } from '../ui/parts.tsx'

const MAX_PROBLEMS_SHOWN = 50

export function FilePicker(props: {
  label: string
  columns: string
  onPick: (file: File) => void
}) {
  const pick = ({ currentTarget: input }: { currentTarget: HTMLInputElement }) => {
    const [file] = input.files ?? []
    if (file) props.onPick(file)
    // Or choosing the same file again, once it is corrected, would do nothing.
    input.value = ''
  }
  return (
    <label class="drop">
      <strong>{props.label}</strong>
      <span class="muted">
        Columns: <code>{props.columns}</code>. The file stays on this device.
      </span>
      <input type="file" accept=".csv,text/csv" onChange={pick} />
    </label>
  )
}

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

export function BatchProgress({ tally, onStop }: { tally?: Tally; onStop: () => void }) {
  if (!tally) return <p class="muted">Reading the ledger…</p>
  const { doing, total, onLedger, final } = tally
  return (
    <div class="stack tight" role="status">
      <div class="row apart">
        <span>{DOING[doing]}</span>
        <button type="button" class="quiet" onClick={onStop}>
          Stop
        </button>
      </div>
      <Meter
        total={total}
        parts={[
          ['good', final],
          ['info', onLedger - final],
        ]}
      />
      <span class="muted">
        {formatCount(onLedger)} of {formatCount(total)} on the ledger, {formatCount(final)} final.
        If you stop or close this page, choose the same file to go on.
      </span>
    </div>
  )
}
