import { readNewest } from '@veilpay/sdk'
import { parseAbi } from 'viem'
import { formatMicros, microsOf } from '../../format.ts'
import { POLL_MS } from '../../site.ts'
import { TokenCard } from '../../token/TokenCard.tsx'
import { usePoll, useTask } from '../../ui/hooks.ts'
import { Card, Failure, Notice } from '../../ui/parts.tsx'
import type { Account } from './account.ts'

const abi = parseAbi([
  'function uncollectedOf(address account) view returns (bytes32 funded, bytes32 collected, address to)',
])

/** In a firm with a token: the pay that waits in the firm, and the money that it becomes. */
export function MoneyCards({ session, ask, summary, record }: Account) {
  const { ledger, firm } = session
  const call = {
    address: firm,
    abi,
    functionName: 'uncollectedOf',
    args: [record.account],
  } as const
  const read = () =>
    readNewest(ledger, 'finalized', (at) => ledger.readContract({ ...call, ...at }))
  const { data, error, refresh } = usePoll(read, 2 * POLL_MS, [session])
  const collecting = useTask<string>()
  if (!data || !summary.token) return <Failure error={error} />
  const [funded, collected] = data
  const collect = () =>
    collecting.start(async (_, signal) => {
      const dollars = await ask('collect', null, { signal }).finally(refresh)
      const micros = microsOf(dollars)
      return micros > 0n
        ? `${formatMicros(micros)} collected.`
        : 'All your pay had been collected already. It went to “Your money”.'
    })
  return (
    <>
      <Card title="Pay to collect">
        {funded === collected && !collecting.busy ? (
          <p class="muted">None waits. Pay comes here once it is paid, and not while it is due.</p>
        ) : (
          <button type="button" class="primary" disabled={collecting.busy} onClick={collect}>
            {collecting.busy ? 'Waiting until it is final…' : 'Collect my pay'}
          </button>
        )}
        {collecting.result && <Notice tone="good">{collecting.result}</Notice>}
        <Failure error={collecting.error} />
      </Card>
      <TokenCard
        visitor={session}
        payer={{ firm, account: record.account }}
        address={summary.token}
      />
    </>
  )
}
