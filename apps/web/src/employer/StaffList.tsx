import { useMemo, useState } from 'preact/hooks'
import type { Address } from 'viem'
import { formatCount } from '../format.ts'
import type { Firm } from '../payroll/firm.ts'
import type { Session } from '../session.ts'
import { Account } from '../ui/Account.tsx'
import { Amount } from '../ui/Amount.tsx'
import { DecryptionSteps } from '../ui/DecryptionSteps.tsx'
import { Failure } from '../ui/parts.tsx'
import { useOpener, type Vault } from '../ui/vault.ts'

const PAGE_SIZE = 10

type Props = { session: Session; salaries: Firm['salaries']; vault: Vault }

/** Finds any part of a name or an address, and a short form such as `0x12ab…cd34`. */
function search(session: Session, workers: Address[], query: string): Address[] {
  const parts = query
    .toLowerCase()
    .split(/[\s….]+/)
    .filter(Boolean)
  if (parts.length === 0) return workers
  return workers.filter((worker) => {
    const text = `${session.nameOf(worker)} ${worker}`.toLowerCase()
    return parts.every((part) => text.includes(part))
  })
}

export function StaffList({ session, salaries, vault }: Props) {
  const opener = useOpener(session, vault)
  const [{ query, page }, setView] = useState({ query: '', page: 0 })
  const found = useMemo(
    () => search(session, [...salaries.keys()], query),
    [session, salaries, query],
  )
  const lastPage = Math.max(Math.ceil(found.length / PAGE_SIZE) - 1, 0)
  const current = Math.min(page, lastPage)
  const first = current * PAGE_SIZE
  const shown = found.slice(first, first + PAGE_SIZE)
  const turn = (label: string, sign: string, page: number) => (
    <button
      type="button"
      aria-label={label}
      disabled={page < 0 || page > lastPage || page === current}
      onClick={() => setView({ query, page })}
    >
      {sign}
    </button>
  )

  return (
    <>
      {(salaries.size > PAGE_SIZE || query) && (
        <input
          type="search"
          aria-label="Search the staff"
          placeholder="Search by any part of an address"
          spellcheck={false}
          value={query}
          onInput={(event) => setView({ query: event.currentTarget.value, page: 0 })}
        />
      )}
      <ul class="list compact">
        {shown.map((worker) => {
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
        })}
      </ul>
      {query && found.length === 0 && <p class="muted">Nobody who works here matches that.</p>}
      {lastPage > 0 && (
        <div class="row apart">
          <span class="muted" role="status">
            {formatCount(first + 1)}–{formatCount(first + shown.length)} of{' '}
            {formatCount(found.length)}
          </span>
          <div class="row tight">
            {turn('First page', '«', 0)}
            {turn('Previous page', '‹', current - 1)}
            {turn('Next page', '›', current + 1)}
            {turn('Last page', '»', lastPage)}
          </div>
        </div>
      )}
      {opener.busy && <DecryptionSteps progress={opener.status} />}
      <Failure error={opener.error} />
    </>
  )
}
