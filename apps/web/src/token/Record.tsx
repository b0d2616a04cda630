/** What an account has moved, and what it has begun to. All of it comes from the ledger, so a reload loses nothing. */

import { getNewestBlock, type Handle, readNewest, type Token } from '@veilpay/sdk'
import { useState } from 'preact/hooks'
import { getAddress } from 'viem'
import { formatMicros } from '../format.ts'
import type { Visitor } from '../session.ts'
import { useLoad } from '../ui/hooks.ts'
import { Failure } from '../ui/parts.tsx'
import { useOpener, useVault } from '../ui/vault.ts'
import { abi, movementOf } from './movements.ts'

type Movement = Awaited<ReturnType<typeof movementOf>>

/** By `Token.Kind`. */
const NOUNS = ['', 'Deposit', 'Payment', 'Withdrawal']
const TRANSFER = 2
const SPEND_LIFETIME_S = 3600n
const BLOCKS_PER_QUERY = 400n
const AT_ONCE = 5

/** The spends that were asked for, and that anyone could still finish. */
async function unfinished({ ledger, address: from }: Visitor, { address }: Token) {
  const head = await ledger.getBlock({ blockHash: (await getNewestBlock(ledger, 'latest')).hash })
  const checks: Handle[] = []
  for (let last = head; last.number > 0n && last.timestamp + SPEND_LIFETIME_S >= head.timestamp; ) {
    const before = last.number > BLOCKS_PER_QUERY ? last.number - BLOCKS_PER_QUERY : 0n
    const range = { fromBlock: before + 1n, toBlock: last.number }
    const logs = await ledger.getContractEvents({
      address,
      abi,
      eventName: 'SpendRequested',
      args: { from },
      strict: true,
      ...range,
    })
    checks.push(...logs.map((it) => it.args.check))
    last = await ledger.getBlock({ blockNumber: before })
  }
  return readNewest(ledger, 'latest', async (at) => {
    const token = { address, abi, ...at }
    const [balance, ...spends] = await Promise.all([
      ledger.readContract({ ...token, functionName: 'confidentialBalanceOf', args: [from] }),
      ...checks.map((it) =>
        ledger.readContract({ ...token, functionName: 'spendOf', args: [from, it] }),
      ),
    ])
    return spends.filter((it) => it.balance === balance && it.expiresAt >= head.timestamp)
  })
}

type Props = { holder: Visitor; token: Token; nextNumber: number }

export function Record({ holder, token, nextNumber }: Props) {
  const [count, setCount] = useState(AT_ONCE)
  const numbers = Array.from(
    { length: Math.min(count, nextNumber - 1) },
    (_, i) => nextNumber - 1 - i,
  )
  const past = useLoad(
    // The other numbers are those of a former key.
    async () =>
      (await Promise.all(numbers.map((it) => movementOf(holder, token, it)))).filter(
        (it) => it.kind !== 0,
      ),
    [nextNumber, count],
  )
  const open = useLoad(() => unfinished(holder, token), [nextNumber])
  const vault = useVault()
  const opener = useOpener(holder, vault)
  const [done = [], begun = []] = [past.result, open.result]
  const secret = [...done, ...begun.map((it) => it.movement)].flatMap((it) =>
    it.kind === TRANSFER ? [it.amount] : [],
  )
  const describe = ({ kind, to, shown, amount }: Movement) => {
    const micros = kind === TRANSFER ? vault.get(amount) : shown
    const words = [
      NOUNS[kind],
      micros !== undefined && `of ${formatMicros(micros)}`,
      kind === TRANSFER && `to ${getAddress(to)}`,
    ]
    return words.filter(Boolean).join(' ')
  }
  return (
    <>
      {begun.map(({ movement, rest, expiresAt }) => (
        <p key={rest} class="breakable">
          <strong>Not finished:</strong> {describe(movement)}. It can still go through until{' '}
          {new Date(Number(expiresAt) * 1000).toLocaleTimeString()}, unless you send or withdraw
          anything first. If you make it again now, it is made only once.
        </p>
      ))}
      {done.length > 0 && <p class="muted">What you have moved on this page, newest first:</p>}
      {done.map((it, i) => (
        <p key={numbers[i]} class="breakable">
          {describe(it)}
        </p>
      ))}
      {Boolean(past.error ?? open.error) && (
        <p class="muted">The ledger has not said what you have moved, or begun to.</p>
      )}
      <Failure error={opener.error} />
      <div class="row">
        {!vault.hasAll(secret) && (
          <button
            type="button"
            class="quiet"
            disabled={opener.busy}
            onClick={() => opener.open(secret)}
          >
            Open their amounts
          </button>
        )}
        {count < nextNumber - 1 && (
          <button type="button" class="quiet" onClick={() => setCount(4 * count)}>
            List more
          </button>
        )}
      </div>
    </>
  )
}
