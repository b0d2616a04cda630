/** No page can always tell an endpoint that has stopped from a ledger that is idle, so its figures have a date. */

import { type AsOf, getAsOf } from '@veilpay/sdk'
import type { Session } from '../session.ts'
import { Notice } from './parts.tsx'

/** Dates a read that a page polls. The date comes first, so that it is never the newer of the two. */
export async function dated<T>(
  { ledger, network }: Session,
  read: () => Promise<T>,
): Promise<T & { asOf: AsOf }> {
  const asOf = await getAsOf(ledger, network, { polls: true })
  return { ...(await read()), asOf }
}

export function Dated({ asOf: { block, time, finalElsewhere } }: { asOf: AsOf }) {
  return (
    <>
      <p class="muted">
        Figures as of <time dateTime={time.toISOString()}>{time.toLocaleString()}</time>, block{' '}
        {block.toLocaleString()}
      </p>
      {finalElsewhere !== undefined && (
        <Notice tone="warn">
          Later blocks are final, but the ledger's endpoint has not heard so yet. A change waits
          until it has.
        </Notice>
      )}
    </>
  )
}
