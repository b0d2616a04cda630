import { useState } from 'preact/hooks'
import { HandleLink } from '../network/HandleCard.tsx'
import { grantOf, type Payslip } from '../payroll/payslips.ts'
import { linesOf } from '../payroll/statement.ts'
import type { Session } from '../session.ts'
import { Amount } from '../ui/Amount.tsx'
import { DecryptionSteps } from '../ui/DecryptionSteps.tsx'
import { Card, Failure } from '../ui/parts.tsx'
import { Statement } from '../ui/Statement.tsx'
import { useOpener, type Vault } from '../ui/vault.ts'
import { PaperPayslip } from './PaperPayslip.tsx'
import type { WorkerRecord } from './worker.ts'

type Props = { session: Session; worker: WorkerRecord; vault: Vault; onEarlier: () => void }

const dateOf = ({ paidAt }: Payslip) =>
  paidAt.toLocaleDateString(undefined, { dateStyle: 'medium' })

export function PayslipCard({ session, worker, vault, onEarlier }: Props) {
  const [chosenRun, setChosenRun] = useState<number>()
  const [isOnPaper, setIsOnPaper] = useState(false)
  const { payslips } = worker
  const opener = useOpener(session, vault)
  const payslip = payslips.find(({ run }) => run === chosenRun) ?? payslips[0]
  if (!payslip) {
    return (
      <Card title="Payslip">
        <p class="muted">Your first payslip will appear here as soon as you are paid.</p>
      </Card>
    )
  }

  const handles = [payslip.amounts, payslip.yearToDate].flatMap((column) => Object.values(column))
  const net = vault.get(payslip.amounts.net)
  const isOpen = vault.hasAll(handles)
  const open = () => {
    setChosenRun(payslip.run)
    opener.open(handles, { urgent: [payslip.amounts.net], grants: [grantOf(payslip)] })
  }
  const chooser = (
    <div class="row">
      <select
        aria-label="Pay run"
        value={payslip.run}
        onChange={(event) => setChosenRun(Number(event.currentTarget.value))}
      >
        {payslips.map((slip) => (
          <option key={slip.run} value={slip.run}>
            Run {slip.run} · {dateOf(slip)}
          </option>
        ))}
      </select>
      {Boolean(payslips.at(-1)?.previousPaidAt) && (
        <button type="button" class="quiet" onClick={onEarlier}>
          List earlier payslips
        </button>
      )}
    </div>
  )
  if (isOnPaper) {
    return (
      <Card title="Payslip" aside={chooser}>
        <PaperPayslip
          key={payslip.balance}
          session={session}
          worker={worker}
          payslip={payslip}
          onClose={() => setIsOnPaper(false)}
        />
      </Card>
    )
  }

  return (
    <Card title="Payslip" aside={chooser}>
      <div class="headline row apart">
        <div>
          <div>Net pay</div>
          <div class="figure">
            <Amount micros={net} />
          </div>
          <small>
            {net === undefined
              ? 'Encrypted until you open it'
              : isOpen
                ? 'Verified and decrypted on this device'
                : 'Verified. The other lines are still encrypted'}
          </small>
        </div>
        {!isOpen && !opener.busy && (
          <button type="button" onClick={open}>
            {net === undefined ? 'Open payslip' : 'Open the other lines'}
          </button>
        )}
      </div>
      {opener.busy && <DecryptionSteps progress={opener.status} />}
      <Failure error={opener.error} />
      <Statement
        headings={['This run', 'Year to date']}
        columns={[payslip.amounts, payslip.yearToDate].map((column) => linesOf(column, vault.get))}
      />
      <HandleLink net={payslip.amounts.net} />
      <div class="row">
        <button
          type="button"
          onClick={() => {
            setChosenRun(payslip.run)
            setIsOnPaper(true)
          }}
        >
          Full payslip, to print or save
        </button>
      </div>
    </Card>
  )
}
