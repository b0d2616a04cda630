import type { ComponentChildren } from 'preact'
import { type Address, getAddress } from 'viem'
import { shortHex } from '../../format.ts'
import { Account } from '../../ui/Account.tsx'
import { Paged } from '../../ui/Paged.tsx'

/** `index` tells two payments of one worker apart. */
type Person = { worker: Address; name: string; number?: string; index?: number }

export const nameOf = ({ worker, name, number }: Person): string =>
  (number && name ? `${number} (${name})` : number || name) || shortHex(getAddress(worker))

type Props<Each> = { people: Each[]; label: string; children?: (each: Each) => ComponentChildren }

/** Workers to search and page through, each with whatever `children` puts beside its name. */
export function People<Each extends Person>({ people, label, children }: Props<Each>) {
  return (
    <Paged
      items={people}
      textOf={({ name, number = '', worker }) => `${name} ${number} ${worker}`}
      label={label}
    >
      {(each) => (
        <li key={`${each.worker} ${each.index}`}>
          <span class="grow">
            <Account name={nameOf(each)} address={getAddress(each.worker)} />
          </span>
          {children?.(each)}
        </li>
      )}
    </Paged>
  )
}

type ActionProps = { verb: string; of: Person; disabled?: boolean; onClick: () => void }

export function Action({ verb, of, disabled, onClick }: ActionProps) {
  return (
    <button
      type="button"
      class="quiet"
      disabled={disabled}
      aria-label={`${verb}: ${nameOf(of)}`}
      onClick={onClick}
    >
      {verb}
    </button>
  )
}
