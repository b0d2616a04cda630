import { type Address, isAddressEqual } from 'viem'
import { shortHex } from '../../format.ts'
import type { Session } from '../../session.ts'
import { POLL_MS } from '../../site.ts'
import { usePoll } from '../../ui/hooks.ts'

type Props = { session: Session; payer?: Address; onChoose: (payer?: Address) => void }

/** For a worker without gas: any other account that the wallet offers to this page can pay the fees. */
export function PayerChooser({ session, payer, onChoose }: Props) {
  const { data: offered = [] } = usePoll(() => session.wallet.getAddresses(), POLL_MS, [session])
  const others = offered.filter((it) => !isAddressEqual(it, session.address))
  return (
    <details open={payer !== undefined || undefined}>
      <summary>No gas?</summary>
      <p class="muted">
        In your wallet, also connect an account that has gas, and choose it here. It sends what you
        sign, and can read nothing.
      </p>
      <label class="stack tight muted">
        The fees are paid by
        <select
          value={payer ?? ''}
          onChange={({ currentTarget }) =>
            onChoose(others.find((it) => it === currentTarget.value))
          }
        >
          <option value="">My own account</option>
          {others.map((it) => (
            <option key={it} value={it}>
              {shortHex(it)}
            </option>
          ))}
        </select>
      </label>
    </details>
  )
}
