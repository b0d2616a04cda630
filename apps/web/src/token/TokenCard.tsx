/** A confidential token: its balance, and sending, withdrawing and depositing. */

import type { Token } from '@veilpay/sdk'
import { useState } from 'preact/hooks'
import { type Address, isAddress } from 'viem'
import type { Employee } from '../firm/relayer.ts'
import { exactDollars, formatMicros, parseAddress, parseMicros } from '../format.ts'
import type { Session } from '../session.ts'
import { POLL_MS } from '../site.ts'
import { Amount } from '../ui/Amount.tsx'
import { useLoad, usePoll, useTask } from '../ui/hooks.ts'
import { Card, Failure, Notice } from '../ui/parts.tsx'
import { TextField } from '../ui/TextField.tsx'
import { useVault } from '../ui/vault.ts'
import { ClaimForm } from './ClaimForm.tsx'
import { EarlierTokensSearch } from './EarlierTokens.tsx'
import {
  type DoneLine,
  type Holdings,
  holdingsOf,
  isOutdated,
  latestLines,
  openableLines,
  secretAmountsOf,
} from './history.ts'
import { letReaderOpen, type Movement, move, nextNumber, plainBalance } from './movements.ts'
import { LINES_AT_ONCE, Record } from './Record.tsx'
import { confirmedPayout, confirmedRecipient } from './recipient.ts'

type Props = {
  visitor: Session
  /** The worker whose gas the relayer may pay. */
  payer?: Employee
  /** Without one, the visitor is asked for it. */
  address?: Address
}
type Seen = {
  token: Token
  number: number
  holdings: Holdings
  balance: bigint
  plain: bigint
  latest: DoneLine[]
}

const VERBS = {
  transfer: ['Send', 'sent'],
  unwrap: ['Withdraw', 'withdrawn'],
  wrap: ['Deposit', 'deposited'],
} as const

/** The balance just as it is shown has one meaning, even if it is `$1.125`. */
function amountOf(text: string, balance: bigint): bigint {
  const isAll = [formatMicros(balance), exactDollars(balance)].includes(text.trim())
  return isAll && balance > 0n ? balance : parseMicros(text)
}

export function TokenCard({ address, ...props }: Props) {
  const [typed, setTyped] = useState(
    new URLSearchParams(location.search).get('token') ?? props.visitor.network.token ?? '',
  )
  const token = address ?? typed.trim()
  return (
    <Card title="Your money">
      {!address && (
        <TextField
          label="The address of a confidential token"
          placeholder="0x…"
          value={typed}
          onInput={setTyped}
        />
      )}
      <Money key={token} {...props} typedToken={token} />
    </Card>
  )
}

function Money({ visitor, payer, typedToken }: Omit<Props, 'address'> & { typedToken: string }) {
  const [typedAmount, setAmount] = useState('')
  const [recipient, setRecipient] = useState('')
  const [looking, moving, vault] = [useTask<Seen>(), useTask<string>(), useVault()]
  const find = () =>
    visitor.wallet.verifyToken({ address: parseAddress(typedToken, "the token's address") })
  // Whatever fails here fails again, and is shown, when the balance is asked for.
  const { result: token } = useLoad(async () => (isAddress(typedToken) ? find() : undefined), [])
  const { data: now } = usePoll(async () => token && holdingsOf(visitor, token), 4 * POLL_MS, [
    token,
  ])
  const seen = looking.result
  // Only a wallet with gas could move a plain balance on.
  const paysOut = Boolean(visitor.ownKey)
  const hasChanged = seen && isOutdated(seen.holdings, now)

  const look = () =>
    looking.start(async (_, signal) => {
      const token = await find()
      await letReaderOpen(visitor, { token, signal }, payer)
      const number = await nextNumber(visitor, token)
      const [holdings, latest, plain] = await Promise.all([
        holdingsOf(visitor, token),
        latestLines(visitor, token, number, LINES_AT_ONCE),
        plainBalance(visitor, token, visitor.address),
      ])
      const balance = await visitor.wallet.getTokenBalance({
        token,
        reader: visitor.reader,
        alongside: secretAmountsOf(await openableLines(visitor, latest)),
        onValues: vault.put,
        signal,
      })
      return { token, number, holdings, balance, plain, latest }
    })
  const start = (kind: Movement['kind'], { token, number, balance, plain, latest }: Seen) =>
    moving.start(async (_, signal) => {
      const most = kind === 'wrap' ? await plainBalance(visitor, token, visitor.address) : balance
      const amount = amountOf(typedAmount, kind === 'wrap' ? plain : balance)
      if (kind !== 'transfer' && recipient.trim() && !(kind === 'unwrap' && paysOut))
        throw new Error(
          'That is only between your own balances. Empty the recipient, or press Send.',
        )
      if (amount > most && !hasChanged)
        throw new Error(
          `Your ${kind === 'wrap' ? 'plain ' : ''}balance is too small: it is ${formatMicros(most)}.`,
        )
      const to =
        kind === 'transfer'
          ? await confirmedRecipient(visitor, { token, typed: recipient, amount, latest, vault })
          : kind === 'unwrap' && paysOut
            ? confirmedPayout(visitor, recipient, amount)
            : visitor.address
      const movement = { token, number, kind, amount, to, signal }
      const { wasDoneBefore, fee } = await move(visitor, movement, payer)
      setAmount('')
      setRecipient('')
      look()
      const [dollars, [, done]] = [formatMicros(amount), VERBS[kind]]
      const words = wasDoneBefore
        ? `${dollars} had been ${done} already, and nothing more was.`
        : `${dollars} ${done}.`
      return fee
        ? `${words} Only ${formatMicros(amount - fee)} arrived: the ERC-20 took a fee of ${formatMicros(fee)}.`
        : words
    })
  const show = () => {
    moving.reset()
    // Or a payment whose outcome was unknown would be one press away from being made again.
    setAmount('')
    look()
  }
  return (
    <>
      <div class="row apart">
        <div>
          <div class="figure">
            <Amount micros={hasChanged ? undefined : seen?.balance} />
          </div>
          <div class="muted">{hasChanged ? 'It has changed. Show it again.' : 'encrypted'}</div>
        </div>
        <button type="button" disabled={looking.busy || moving.busy} onClick={show}>
          Show balance
        </button>
      </div>
      {moving.busy && (
        <p class="muted">
          {!visitor.ownKey && 'Confirm each step in your wallet. '}This takes up to a minute…
        </p>
      )}
      {seen && !moving.busy && (
        <>
          <p class="muted">
            {!hasChanged && `Your plain balance is ${formatMicros(seen.plain)}. `}Both balances are
            in the ERC-20 <code>{seen.token.asset}</code>, and worth what that is.
          </p>
          <TextField
            label="Amount, in dollars"
            inputMode="decimal"
            value={typedAmount}
            onInput={setAmount}
          />
          <TextField
            label={paysOut ? 'Recipient' : 'Recipient, only for sending'}
            placeholder="0x…"
            value={recipient}
            onInput={setRecipient}
          />
          <div class="row">
            {(['transfer', 'unwrap', 'wrap'] as const)
              .filter((kind) => kind !== 'wrap' || !paysOut || seen.plain > 0n)
              .map((kind) => (
                <button key={kind} type="button" onClick={() => start(kind, seen)}>
                  {VERBS[kind][0]}
                </button>
              ))}
          </div>
          <p class="muted">
            Anyone can see whom you send to, but not how much.{' '}
            {paysOut
              ? 'Withdraw pays the plain ERC-20 to a wallet or an exchange, and shows the amount.'
              : 'Withdrawing to your plain balance and depositing from it show their amounts.'}
          </p>
        </>
      )}
      {moving.result && <Notice tone="good">{moving.result}</Notice>}
      <Failure error={moving.error ?? looking.error} />
      {token && !moving.busy && (
        <Record visitor={visitor} token={token} payer={payer} vault={vault} version={now?.mark} />
      )}
      <ClaimForm holder={visitor} payer={payer} find={find} onClaimed={show} />
      {token && visitor.reader && <EarlierTokensSearch session={visitor} token={token.address} />}
    </>
  )
}
