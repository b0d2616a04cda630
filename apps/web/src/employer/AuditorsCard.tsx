import { type Progress, readNewest, shapeOf } from '@veilpay/sdk'
import { useState } from 'preact/hooks'
import { type Address, isAddress, parseEventLogs } from 'viem'
import { payrollAbi } from '../payroll/abi.ts'
import { AMOUNT_NAMES, finalized, included, payrollOf } from '../payroll/contract.ts'
import type { Firm } from '../payroll/firm.ts'
import type { Session } from '../session.ts'
import { DecryptionSteps } from '../ui/DecryptionSteps.tsx'
import { useTask } from '../ui/hooks.ts'
import { Avatar, Card, Failure, Notice } from '../ui/parts.tsx'

type Props = { session: Session; firm: Firm; onChange: () => void }

const SPOILED =
  'The network rejected a part of this grant, and its copies would have shown more than the totals.'

export function AuditorsCard({ session, firm: { auditors, runs }, onChange }: Props) {
  const [address, setAddress] = useState<string>(session.sample?.auditor.address ?? '')
  const [chosenRun, setChosenRun] = useState<number>()
  const change = useTask<string | undefined, Progress | undefined>()
  const { read, write } = payrollOf(session)
  const run = chosenRun ?? runs[0]?.run

  // One transaction revokes only so many grants. A stale backend could say that there are none.
  const revokeAll = async (auditor: Address): Promise<void> => {
    const receipt = await included(session, () => write.revokeAccess([auditor]))
    onChange()
    const { logs } = await finalized(session, receipt)
    const [revoked] = parseEventLogs({ abi: payrollAbi, eventName: 'AccessRevoked', logs })
    if (revoked?.args.remaining) return revokeAll(auditor)
  }
  const grant = (event: Event) => {
    event.preventDefault()
    change.start(async (onProgress, signal) => {
      const chosen = runs.find((other) => other.run === run)
      if (!chosen) throw new Error('There is no run to show yet.')
      if (!isAddress(address)) throw new Error("Enter the auditor's address.")
      const revocations = await readNewest(session.ledger, 'latest', (at) =>
        read.revocationsOf([address], at),
      )
      const handles = [...AMOUNT_NAMES.map((name) => chosen.totals[name]), chosen.treasury]
      const carries = await session.wallet.encryptCarries({
        app: session.payroll,
        handles,
        grants: [handles],
        onProgress,
        signal,
      })
      // A rejected input would leave the limb sums in the copy.
      for (const { sum, inputs } of carries)
        await session.wallet.checkInputs({
          app: session.firm,
          limbs: shapeOf(sum).limbs - 1,
          inputs,
        })
      onProgress(undefined)
      const receipt = await included(session, () =>
        write.grantAuditor([address, revocations, chosen.run, carries]),
      )
      onChange()
      if ((await session.wallet.judgeInputs(receipt)).some(({ rejected }) => rejected)) {
        await revokeAll(address).catch((cause: unknown) => {
          throw new Error(`${SPOILED} Revoke this auditor at once.`, { cause })
        })
        throw new Error(`${SPOILED} So all of this auditor's grants were revoked.`)
      }
      await finalized(session, receipt)
      return undefined
    })
  }
  const revoke = (auditor: string) =>
    change.start(async () => {
      if (!isAddress(auditor)) throw new Error("Enter the auditor's address.")
      await revokeAll(auditor)
      return `${session.nameOf(auditor)} may not read, and any grant that was on its way is void.`
    })

  return (
    <Card title="Auditors">
      <p class="muted">
        An auditor can open the totals of the runs that you choose, and no payslip. Granting opens
        the totals first, to make copies that do not give away their parts.
      </p>
      <ul class="list">
        {[...auditors].map(([auditor, granted]) => (
          <li key={auditor}>
            <Avatar name={session.nameOf(auditor)} tone="info" />
            <div class="grow" title={auditor}>
              {session.nameOf(auditor)}
              <div class="muted">May read run {[...granted.keys()].join(', ')}</div>
            </div>
            <button type="button" disabled={change.busy} onClick={() => revoke(auditor)}>
              Revoke
            </button>
          </li>
        ))}
      </ul>
      <form class="row" onSubmit={grant}>
        <input
          class="hex"
          aria-label="Auditor's address"
          placeholder="0x…"
          spellcheck={false}
          value={address}
          onInput={(event) => setAddress(event.currentTarget.value.trim())}
        />
        <select
          aria-label="Run to show"
          value={run}
          onChange={(event) => setChosenRun(Number(event.currentTarget.value))}
        >
          {runs.map(({ run }) => (
            <option key={run} value={run}>
              Run {run}
            </option>
          ))}
        </select>
        <button type="submit" disabled={change.busy}>
          Grant
        </button>
      </form>
      <p class="muted">
        A grant whose outcome is unknown may still land.{' '}
        <button type="button" class="quiet" disabled={change.busy} onClick={() => revoke(address)}>
          Take back all from this address
        </button>
      </p>
      {change.result && <Notice tone="good">{change.result}</Notice>}
      {change.status && <DecryptionSteps progress={change.status} />}
      {change.busy && !change.status && (
        <p class="muted">Waiting for the change to become final…</p>
      )}
      <Failure error={change.error} />
    </Card>
  )
}
