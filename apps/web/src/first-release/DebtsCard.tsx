import type { Session } from '../session.ts'
import { Account } from '../ui/Account.tsx'
import { Amount } from '../ui/Amount.tsx'
import { DecryptionSteps } from '../ui/DecryptionSteps.tsx'
import { Card, Failure } from '../ui/parts.tsx'
import { useOpener, type Vault } from '../ui/vault.ts'
import type { Firm } from './firm.ts'

type Props = { session: Session; firm: Firm; vault: Vault }

export function DebtsCard({ session, firm: { debts }, vault }: Props) {
  const opener = useOpener(session, vault)
  if (debts.size === 0) return null

  const handles = [...debts.values()]
  const open = !vault.hasAll(handles) && (
    <button type="button" disabled={opener.busy} onClick={() => opener.open(handles)}>
      Open debts
    </button>
  )

  return (
    <Card title="Owed by former staff" aside={open}>
      <p class="muted">
        These advances are charged to the treasury in full, and any instalments on them went back to
        the worker.
      </p>
      {opener.busy && <DecryptionSteps progress={opener.status} />}
      <Failure error={opener.error} />
      <ul class="list scroll compact">
        {[...debts].map(([worker, owed]) => (
          <li key={worker}>
            <span class="grow">
              <Account name={session.nameOf(worker)} address={worker} />
            </span>
            <Amount micros={vault.get(owed)} />
          </li>
        ))}
      </ul>
    </Card>
  )
}
