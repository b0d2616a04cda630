/** The firm's quota, and the warning before a file that it would not cover. */

import { type Quota, shortfallOf, type Work } from '@veilpay/sdk'
import { formatCount, formatDuration, plural } from '../../format.ts'
import { Card, Meter, Notice } from '../../ui/parts.tsx'

/** Regular pay, as in `Recipe.sol`. */
const PAYMENT: Work = { adds: 21, muls: 5, inputs: 1 }

const seconds = (ms: number) => (ms / 1000).toLocaleString('en-US')

/** A network without a registrar has no quotas, and nothing is shown. */
export function QuotaCard({ quota }: { quota?: Quota }) {
  if (!quota) return null
  const { capacityMs, availableMs, refillMsPerSecond } = quota
  const paymentMs = shortfallOf({ ...quota, availableMs: 0 }, PAYMENT)?.costMs ?? 1
  return (
    <Card title="Quota">
      {capacityMs === 0 ? (
        <Notice tone="warn">
          This firm has no quota, so its payslips wait behind those of every firm that has one. Ask
          the network's registrar to give one to <code>{quota.sponsor}</code>.
        </Notice>
      ) : (
        <div class="stack tight">
          <span>Covers {plural(Math.floor(availableMs / paymentMs), 'payment')} now.</span>
          <Meter total={capacityMs} parts={[['good', availableMs]]} />
          <span class="muted">
            {seconds(availableMs)} of {seconds(capacityMs)} core-seconds.{' '}
            {refillMsPerSecond === 0
              ? 'It does not refill.'
              : `It gains ${formatCount((3600 * refillMsPerSecond) / paymentMs)} payments an hour.`}
          </span>
        </div>
      )}
    </Card>
  )
}

export function QuotaWarning({ quota, work }: { quota?: Quota; work: Work }) {
  const shortfall = quota && shortfallOf(quota, work)
  if (!shortfall) return null
  return (
    <Notice tone="warn">
      This takes {seconds(shortfall.costMs)} core-seconds, and the quota has{' '}
      {seconds(quota.availableMs)}. Nothing is refused, but what the quota does not cover waits
      behind all covered work, which on a busy network can take long.{' '}
      {shortfall.fitsInSeconds === undefined
        ? 'Waiting will not make it fit: ask the registrar for more.'
        : `All of it would fit in ${formatDuration(shortfall.fitsInSeconds)}.`}
    </Notice>
  )
}
