import type { Address } from 'viem'
import { finalized, included, payrollOf } from '../payroll/contract.ts'
import type { Firm } from '../payroll/firm.ts'
import type { Session } from '../session.ts'
import { Account } from '../ui/Account.tsx'
import { Amount } from '../ui/Amount.tsx'
import { DecryptionSteps } from '../ui/DecryptionSteps.tsx'
import { useTask } from '../ui/hooks.ts'
import { Card, Failure } from '../ui/parts.tsx'
import { useOpener, type Vault } from '../ui/vault.ts'

type Props = { session: Session; firm: Firm; vault: Vault }

export function DebtsCard({ session, firm: { debts }, vault }: Props) {
  const opener = useOpener(session, vault)
  const closing = useTask<unknown>()
  // A debt leaves the list with the block that closes it, which may not last.
  if (debts.size === 0 && !closing.busy && !closing.error) return null

  const handles = [...debts.values()]
  const close = (worker: Address) => {
    const question = `Close the debt of ${session.nameOf(worker)}? This cannot be undone.`
    if (!confirm(question)) return
    closing.start(async () =>
      finalized(
        session,
        await included(session, () => payrollOf(session).write.closeDebt([worker])),
      ),
    )
  }
  const open = !vault.hasAll(handles) && (
    <button type="button" disabled={opener.busy} onClick={() => opener.open(handles)}>
      Open debts
    </button>
  )

  return (
    <Card title="Owed by former staff" aside={open}>
      <p class="muted">
        These advances are charged to the treasury in full, and any instalments on them went back to
        the worker. Close a debt when it is handed back or written off. Until then its worker cannot
        be hired again.
      </p>
      {opener.busy && <DecryptionSteps progress={opener.status} />}
      {closing.busy && <p class="muted">Waiting for the change to become final…</p>}
      <Failure error={opener.error ?? closing.error} />
      <ul class="list scroll compact">
        {[...debts].map(([worker, owed]) => (
          <li key={worker}>
            <span class="grow">
              <Account name={session.nameOf(worker)} address={worker} />
            </span>
            <Amount micros={vault.get(owed)} />
            <button
              type="button"
              class="quiet"
              disabled={closing.busy}
              onClick={() => close(worker)}
            >
              Close debt
            </button>
          </li>
        ))}
      </ul>
    </Card>
  )
}
