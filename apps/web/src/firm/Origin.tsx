import type { AsOf } from '@veilpay/sdk'
import { getAddress } from 'viem'
import { Dated } from '../ui/Dated.tsx'
import { Notice } from '../ui/parts.tsx'
import type { Summary } from './types.ts'

/** Anyone can create a genuine firm and hire anyone, so every page says whose it is. */
export function Origin({
  summary: { employer, predecessor, is_moving, asOf },
}: {
  summary: Summary & { asOf: AsOf }
}) {
  return (
    <>
      <p class="muted">
        This is the payroll of the employer <code>{getAddress(employer)}</code>
        {predecessor && (
          <>
            {' '}
            Pay from before it moved is in{' '}
            <a href={`/?firm=${getAddress(predecessor)}${location.hash}`}>the old firm</a>.
          </>
        )}
      </p>
      <Dated asOf={asOf} />
      {is_moving && (
        <Notice tone="warn">This firm has not finished moving, and cannot pay yet.</Notice>
      )}
    </>
  )
}
