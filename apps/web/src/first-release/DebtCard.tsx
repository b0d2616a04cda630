import type { Session } from '../session.ts'
import { Amount } from '../ui/Amount.tsx'
import { DecryptionSteps } from '../ui/DecryptionSteps.tsx'
import { Card, Failure, Notice } from '../ui/parts.tsx'
import { useOpener, type Vault } from '../ui/vault.ts'
import type { WorkerRecord } from './worker.ts'

type Props = { session: Session; worker: WorkerRecord; vault: Vault }

export function DebtCard({
  session,
  worker: { hasDebt, employed, owed, shareOwed },
  vault,
}: Props) {
  const opener = useOpener(session, vault)
  const whole = vault.get(owed)
  return (
    <Card title="Advance">
      {hasDebt && whole !== undefined && (
        <p>
          You owe <Amount micros={(whole * BigInt(shareOwed)) / 10_000n} />.
        </p>
      )}
      {hasDebt && whole === undefined && (
        <div class="row">
          <button type="button" disabled={opener.busy} onClick={() => opener.open([owed])}>
            Show what I owe
          </button>
        </div>
      )}
      {opener.busy && <DecryptionSteps progress={opener.status} />}
      <Failure error={opener.error} />
      {hasDebt && !employed && (
        <Notice tone="info">
          You left before your advances were repaid in full, so you owe all of them. Any instalments
          on them that your payslips show went back to you.
        </Notice>
      )}
      <p class="muted">
        {employed
          ? 'This is a firm of the first release. You can take an advance on this page once your employer has moved it.'
          : 'You no longer work for this firm. If it has moved, ask your employer for the new link.'}
      </p>
    </Card>
  )
}
