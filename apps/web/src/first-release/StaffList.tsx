import { useMemo } from 'preact/hooks'
import type { Session } from '../session.ts'
import { Account } from '../ui/Account.tsx'
import { Amount } from '../ui/Amount.tsx'
import { DecryptionSteps } from '../ui/DecryptionSteps.tsx'
import { Paged } from '../ui/Paged.tsx'
import { Failure } from '../ui/parts.tsx'
import { useOpener, type Vault } from '../ui/vault.ts'
import type { Firm } from './firm.ts'

type Props = { session: Session; salaries: Firm['salaries']; vault: Vault }

export function StaffList({ session, salaries, vault }: Props) {
  const opener = useOpener(session, vault)
  const workers = useMemo(() => [...salaries.keys()], [salaries])
  return (
    <>
      <Paged
        items={workers}
        textOf={(worker) => `${session.nameOf(worker)} ${worker}`}
        label="Search by any part of an address"
      >
        {(worker) => {
          const [name, salary = '0x'] = [session.nameOf(worker), salaries.get(worker)]
          return (
            <li key={worker}>
              <span class="grow">
                <Account name={name} address={worker} />
              </span>
              {vault.hasAll([salary]) ? (
                <Amount cents={vault.get(salary)} />
              ) : (
                <button
                  type="button"
                  class="quiet"
                  aria-label={`Show the salary of ${name}`}
                  onClick={() => opener.open([salary])}
                >
                  Show salary
                </button>
              )}
            </li>
          )
        }}
      </Paged>
      {opener.busy && <DecryptionSteps progress={opener.status} />}
      <Failure error={opener.error} />
    </>
  )
}
