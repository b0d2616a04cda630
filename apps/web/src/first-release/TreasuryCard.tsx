import type { Session } from '../session.ts'
import { Amount } from '../ui/Amount.tsx'
import { DecryptionSteps } from '../ui/DecryptionSteps.tsx'
import { Card, Failure } from '../ui/parts.tsx'
import { useOpener, type Vault } from '../ui/vault.ts'
import type { Firm } from './firm.ts'

type Props = { session: Session; firm: Firm; vault: Vault }

export function TreasuryCard({ session, firm: { treasury, treasuryGrants }, vault }: Props) {
  const opener = useOpener(session, vault)
  const open = !vault.hasAll([treasury]) && (
    <button
      type="button"
      disabled={opener.busy}
      onClick={() => opener.open([treasury], { grants: treasuryGrants })}
    >
      Open treasury
    </button>
  )
  return (
    <Card title="Treasury" aside={open}>
      <div class="figure">
        <Amount micros={vault.get(treasury)} />
      </div>
      <p class="muted">As it stands now: deposits, less gross pay and what former staff owed.</p>
      {opener.busy && <DecryptionSteps progress={opener.status} />}
      <Failure error={opener.error} />
    </Card>
  )
}
