import { getAddress } from 'viem'
import { useLoad } from '../../ui/hooks.ts'
import { Failure, Notice } from '../../ui/parts.tsx'
import type { Books } from './books.ts'

/** What was withheld, and is set aside until its payee cannot tell one worker's pay from it. */
export function WaitingTaxes({ ask, summary }: Books) {
  const { result, error } = useLoad(
    () => ask('waiting_taxes', null),
    [summary.treasury, summary.funded_runs],
  )
  return (
    <>
      <Failure error={error} />
      {result?.map(({ line, payee, until }) => (
        <Notice key={line} tone="warn">
          <span class="breakable">
            Any {line} that was withheld from a single worker is waiting, and {getAddress(payee)}{' '}
            does not have it yet. It goes with the next payday at which several workers have some.
            From {until} on, the payee can fetch it.
          </span>
        </Notice>
      ))}
    </>
  )
}
