/** A payslip to show to others. It says nothing of credit, so its net is that before any repayment. */

import type { Progress } from '@veilpay/sdk'
import { useEffect, useRef } from 'preact/hooks'
import type { Address } from 'viem'
import { formatMicros, formatPeriod, shortHex } from '../format.ts'
import { type Paper, readPaper } from '../payroll/paper.ts'
import type { Payslip } from '../payroll/payslips.ts'
import type { WorkerRecord } from '../payroll/worker.ts'
import type { Session } from '../session.ts'
import '../styles/paper.css'
import css from '../styles/paper.css?raw'
import { DecryptionSteps } from '../ui/DecryptionSteps.tsx'
import { download } from '../ui/download.ts'
import { useTask } from '../ui/hooks.ts'
import { Failure } from '../ui/parts.tsx'

type Props = { session: Session; worker: WorkerRecord; payslip: Payslip; onClose: () => void }

export function PaperPayslip({ session, worker, payslip, onClose }: Props) {
  const task = useTask<Paper, Progress>()
  const sheet = useRef<HTMLDivElement>(null)
  useEffect(
    () =>
      task.start((onProgress, signal) =>
        readPaper(session, worker, payslip, { onProgress, signal }),
      ),
    [session, payslip.balance],
  )
  const paper = task.result
  const save = () =>
    download(
      `payslip-${paper?.period ?? `run-${payslip.run}`}.html`,
      `<!doctype html><html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width"><title>Payslip</title><style>${css}</style>${sheet.current?.innerHTML}</html>`,
      'text/html',
    )
  return (
    <>
      {task.busy &&
        (task.status ? (
          <DecryptionSteps progress={task.status} />
        ) : (
          <p class="muted">Reading the ledger…</p>
        ))}
      <Failure error={task.error} />
      <div ref={sheet}>{paper && <Sheet session={session} payslip={payslip} paper={paper} />}</div>
      {paper && (
        <p class="muted">
          This copy does not show whether you took an advance. Its net pay includes any that you
          did.
        </p>
      )}
      <div class="row">
        <button type="button" class="primary" disabled={!paper} onClick={() => print()}>
          Print
        </button>
        <button type="button" disabled={!paper} onClick={save}>
          Save
        </button>
        <button type="button" onClick={onClose}>
          Close
        </button>
      </div>
    </>
  )
}

function Sheet({ session, payslip, paper }: Pick<Props, 'session' | 'payslip'> & { paper: Paper }) {
  const party = (address: Address) =>
    session.nameOf(address) === shortHex(address)
      ? address
      : `${session.nameOf(address)}\n${address}`
  const facts = {
    Employer: party(session.payroll.creator),
    Employee: party(session.address),
    Period: paper.period ? formatPeriod(paper.period) : 'Not on record',
    'Paid on': `${payslip.paidAt.toLocaleDateString(undefined, { dateStyle: 'long' })}, in run ${payslip.run}`,
    'Tax year': paper.year,
  }
  return (
    <article class="paper">
      <h2>Payslip</h2>
      <dl>
        {Object.entries(facts).map(([name, value]) => (
          <div key={name}>
            <dt>{name}</dt>
            <dd>{value}</dd>
          </div>
        ))}
      </dl>
      <table>
        <thead>
          <tr>
            <td />
            <th scope="col">This pay</th>
            <th scope="col">Year to date</th>
          </tr>
        </thead>
        <tbody>
          {paper.lines.map(({ label, isSum, micros: [now, toDate] }) => (
            <tr key={label} class={isSum ? 'total' : undefined}>
              <th scope="row">{label}</th>
              <td>{formatMicros(now)}</td>
              <td>{formatMicros(toDate)}</td>
            </tr>
          ))}
        </tbody>
      </table>
      <small>Amounts are in US dollars and exact: fractions of a cent are not rounded.</small>
    </article>
  )
}
