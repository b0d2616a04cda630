/** What an account has moved, and what it has begun to. It needs no signature, but for the amounts of payments. */

import type { Token } from '@veilpay/sdk'
import { useState } from 'preact/hooks'
import { getAddress, isAddressEqual } from 'viem'
import type { Employee } from '../firm/relayer.ts'
import { formatMicros } from '../format.ts'
import type { Visitor } from '../session.ts'
import { useLoad, useTask } from '../ui/hooks.ts'
import { Failure } from '../ui/parts.tsx'
import type { Vault } from '../ui/vault.ts'
import { type Line, latestLines, secretAmountsOf, TRANSFER, unfinished } from './history.ts'
import { letReaderOpen, nextNumber } from './movements.ts'

/** By `Token.Kind`. */
const NOUNS = ['', 'Deposit', 'Payment', 'Withdrawal']
export const LINES_AT_ONCE = 5

export const formatTime = (time: Date) =>
  time.toLocaleString(undefined, { dateStyle: 'medium', timeStyle: 'short' })

type Props = {
  visitor: Visitor
  token: Token
  payer?: Employee
  vault: Vault
  /** The lists are read again when this changes. */
  version?: string
}

export function Record({ visitor, token, payer, vault, version }: Props) {
  const [count, setCount] = useState(LINES_AT_ONCE)
  const past = useLoad(async () => {
    const next = await nextNumber(visitor, token)
    return { lines: await latestLines(visitor, token, next, count), hasMore: count < next - 1 }
  }, [version, count])
  const open = useLoad(() => unfinished(visitor, token), [version])
  const opening = useTask<void>()
  const [done, begun] = [past.result?.lines ?? [], open.result ?? []]
  const closed = secretAmountsOf([...done, ...begun.map((it) => it.movement)]).filter(
    (it) => vault.get(it) === undefined,
  )
  const openAmounts = () =>
    opening.start(async (_, signal) => {
      const keys = done.map((it) => it.key)
      await letReaderOpen(visitor, { token, keys, signal }, payer)
      const request = { account: visitor.reader, handles: closed, grants: [], signal }
      await visitor.wallet.decrypt({ ...request, onValues: vault.put })
    })
  const describe = ({ kind, to, shown, amount }: Line) => {
    const micros = kind === TRANSFER ? vault.get(amount) : shown
    const words = [
      NOUNS[kind],
      micros !== undefined && `of ${formatMicros(micros)}`,
      (kind === TRANSFER || !isAddressEqual(to, visitor.address)) && `to ${getAddress(to)}`,
    ]
    return words.filter(Boolean).join(' ')
  }
  return (
    <>
      {begun.map(({ movement, rest, expiresAt }) => (
        <p key={rest} class="breakable">
          <strong>Not finished:</strong> {describe(movement)}. It can still go through until{' '}
          {formatTime(new Date(Number(expiresAt) * 1000))}, unless you send or withdraw anything
          first. If you make it again now, it is made only once.
        </p>
      ))}
      {done.length > 0 && (
        <>
          <p class="muted">What you have moved on this page, newest first:</p>
          <ul class="list">
            {done.map((it) => (
              <li key={it.key}>
                <span class="grow breakable">
                  {describe(it)}
                  <div class="muted">Went through{it.time && ` on ${formatTime(it.time)}`}</div>
                </span>
              </li>
            ))}
          </ul>
        </>
      )}
      {Boolean(past.error ?? open.error) && (
        <p class="muted">The ledger has not said what you have moved, or begun to.</p>
      )}
      <Failure error={opening.error} />
      {(closed.length > 0 || past.result?.hasMore) && (
        <div class="row">
          {closed.length > 0 && (
            <button type="button" class="quiet" disabled={opening.busy} onClick={openAmounts}>
              Open their amounts
            </button>
          )}
          {past.result?.hasMore && (
            <button type="button" class="quiet" onClick={() => setCount(4 * count)}>
              List more
            </button>
          )}
        </div>
      )}
    </>
  )
}
