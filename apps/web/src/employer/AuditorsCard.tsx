import { type Progress, readNewest, shapeOf } from '@veilpay/sdk'
import { useState } from 'preact/hooks'
import { type Address, isAddressEqual } from 'viem'
import { parseAddress } from '../format.ts'
import { AMOUNT_NAMES, finalized, included, payrollOf } from '../payroll/contract.ts'
import type { Firm } from '../payroll/firm.ts'
import { revokeAll } from '../payroll/revoke.ts'
import type { Session } from '../session.ts'
import { Account } from '../ui/Account.tsx'
import { DecryptionSteps } from '../ui/DecryptionSteps.tsx'
import { useTask } from '../ui/hooks.ts'
import { Avatar, Card, Failure, Notice } from '../ui/parts.tsx'

type Props = { session: Session; firm: Firm; onChange: () => void }

const SPOILED =
  'The network rejected a part of this grant, and its copies would have shown more than the totals.'

const PUBLIC_KEY =
  "That is a sample account, and anyone can get its key. Your firm's totals would be public."

type Revocation = { reader: Address; heldAny: boolean }

export function AuditorsCard({ session, firm: { auditors, runs }, onChange }: Props) {
  const { sample } = session
  const isSampleFirm = sample && isAddressEqual(sample.payroll, session.firm)
  const exposed =
    sample && !isSampleFirm ? [sample.employer, sample.auditor, ...sample.workers] : []
  const [typed, setTyped] = useState<string>(isSampleFirm ? sample.auditor.address : '')
  const [chosenRun, setChosenRun] = useState<number>()
  const change = useTask<Revocation | undefined, Progress | undefined>()
  const { read, write } = payrollOf(session)
  const run = chosenRun ?? runs[0]?.run

  const takeBack = async (reader: Address): Promise<Revocation> => ({
    reader,
    heldAny: await revokeAll(session, reader, onChange),
  })
  const grant = (event: Event) => {
    event.preventDefault()
    change.start(async (onProgress, signal) => {
      const chosen = runs.find((other) => other.run === run)
      if (!chosen) throw new Error('There is no run to show yet.')
      const address = parseAddress(typed, "the auditor's address")
      if (exposed.some((it) => isAddressEqual(it.address, address))) throw new Error(PUBLIC_KEY)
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
        await takeBack(address).catch((cause: unknown) => {
          throw new Error(`${SPOILED} Revoke this auditor at once.`, { cause })
        })
        throw new Error(`${SPOILED} So all of this auditor's grants were revoked.`)
      }
      await finalized(session, receipt)
      return undefined
    })
  }
  const revoke = (auditor: string) =>
    change.start(async () => takeBack(parseAddress(auditor, "the auditor's address")))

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
            <div class="grow">
              <Account name={session.nameOf(auditor)} address={auditor} />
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
          value={typed}
          onInput={(event) => setTyped(event.currentTarget.value.trim())}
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
        <button type="button" class="quiet" disabled={change.busy} onClick={() => revoke(typed)}>
          Take back all from this address
        </button>
      </p>
      {change.result && <Outcome {...change.result} auditors={[...auditors.keys()]} />}
      {change.status && <DecryptionSteps progress={change.status} />}
      {change.busy && !change.status && (
        <p class="muted">Waiting for the change to become final…</p>
      )}
      <Failure error={change.error} />
    </Card>
  )
}

/** Addresses are shown whole, since a short form hides a slip in the middle. */
function Outcome({ reader, heldAny, auditors }: Revocation & { auditors: Address[] }) {
  // Somebody has granted it again since.
  if (auditors.some((it) => isAddressEqual(it, reader))) return null
  if (heldAny) {
    return (
      <Notice tone="good">
        <code>{reader}</code> may no longer read, and any grant that was on its way is void.
      </Notice>
    )
  }
  return (
    <Notice tone="bad">
      <p>
        Nothing was taken back: <code>{reader}</code> held no grant as an auditor or a tax
        authority. Check the address. If it is right, any grant that was on its way is void.
      </p>
      {auditors.map((auditor) => (
        <p key={auditor}>
          <code>{auditor}</code> may still read.
        </p>
      ))}
    </Notice>
  )
}
