import type { Progress } from '@veilpay/sdk'
import { useEffect } from 'preact/hooks'
import type { Address } from 'viem'
import { formatPeriod, shortHex } from '../format.ts'
import type { Payslip } from '../payroll/payslips.ts'
import type { Session } from '../session.ts'
import { DecryptionSteps } from '../ui/DecryptionSteps.tsx'
import { useTask } from '../ui/hooks.ts'
import { Printable } from '../ui/Printable.tsx'
import { Failure } from '../ui/parts.tsx'
import { type Paper, readPaper } from './paper.ts'
import type { WorkerRecord } from './worker.ts'

type Props = { session: Session; worker: WorkerRecord; payslip: Payslip; onClose: () => void }

export function PaperPayslip({ session, worker, payslip, onClose }: Props) {
  const task = useTask<Paper, Progress>()
  useEffect(
    () =>
      task.start((onProgress, signal) =>
        readPaper(session, worker, payslip, { onProgress, signal }),
      ),
    [session, payslip.balance],
  )
  const paper = task.result
  if (!paper) {
    return (
      <>
        {task.busy &&
          (task.status ? (
            <DecryptionSteps progress={task.status} />
          ) : (
            <p class="muted">Reading the ledger…</p>
          ))}
        <Failure error={task.error} />
        <button type="button" onClick={onClose}>
          Close
        </button>
      </>
    )
  }
  const party = (address: Address) =>
    session.nameOf(address) === shortHex(address)
      ? address
      : `${session.nameOf(address)}\n${address}`
  const facts = {
    Employer: party(session.payroll.creator),
    Employee: party(session.address),
    Period: paper.period ? formatPeriod(paper.period) : 'Not on record',
    'Paid on': `${payslip.paidAt.toLocaleDateString(undefined, { dateStyle: 'long' })}, in run ${payslip.run}`,
    'Tax year': `${paper.year}`,
  }
  return (
    <Printable
      name={`payslip-${paper.period ?? `run-${payslip.run}`}`}
      facts={facts}
      columns={paper.columns}
      onClose={onClose}
    />
  )
}
