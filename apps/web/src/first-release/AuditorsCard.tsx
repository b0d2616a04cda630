import { useState } from 'preact/hooks'
import { type Address, isAddressEqual } from 'viem'
import { parseAddress } from '../format.ts'
import type { Session } from '../session.ts'
import { Account } from '../ui/Account.tsx'
import { useTask } from '../ui/hooks.ts'
import { Avatar, Card, Failure, Notice } from '../ui/parts.tsx'
import { TextField } from '../ui/TextField.tsx'
import type { Firm } from './firm.ts'
import { revokeAll } from './revoke.ts'

type Props = { session: Session; firm: Firm; onChange: () => void }
type Revocation = { reader: Address; heldAny: boolean }

export function AuditorsCard({ session, firm: { auditors }, onChange }: Props) {
  const [typed, setTyped] = useState('')
  const change = useTask<Revocation>()
  const revoke = (auditor: string) =>
    change.start(async () => {
      const reader = parseAddress(auditor.trim(), "the auditor's address")
      return { reader, heldAny: await revokeAll(session, reader, onChange) }
    })

  return (
    <Card title="Auditors">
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
      <TextField label="Auditor's address" placeholder="0x…" value={typed} onInput={setTyped} />
      <p class="muted">
        A grant whose outcome is unknown may still land.{' '}
        <button type="button" class="quiet" disabled={change.busy} onClick={() => revoke(typed)}>
          Take back all from this address
        </button>
      </p>
      {change.result && <Outcome {...change.result} auditors={[...auditors.keys()]} />}
      {change.busy && <p class="muted">Waiting for the change to become final…</p>}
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
