/** A confidential token: its balance, and sending, withdrawing and depositing. */

import type { Token } from '@veilpay/sdk'
import { useState } from 'preact/hooks'
import { type Address, getAddress, isAddressEqual } from 'viem'
import { hasCode, refuseSample } from '../firm/accounts.ts'
import { asAnyone } from '../firm/client.ts'
import { exactDollars, formatMicros, parseAddress, parseMicros } from '../format.ts'
import type { Session, Visitor } from '../session.ts'
import { Amount } from '../ui/Amount.tsx'
import { useTask } from '../ui/hooks.ts'
import { Card, Failure, Notice } from '../ui/parts.tsx'
import { TextField } from '../ui/TextField.tsx'
import { ClaimForm } from './ClaimForm.tsx'
import { type Movement, move, nextNumber, type Payer, plainBalance } from './movements.ts'
import { Record } from './Record.tsx'

type Props = {
  title?: string
  visitor: Session
  /** The key that holds the money, if the visitor's wallet is a contract. */
  holder?: Visitor
  payer?: Payer
  /** Without one, the visitor is asked for it. */
  address?: Address
  /** A balance is hidden again when this changes. */
  holdsFor?: string
}
type Seen = { token: Token; number: number; balance: bigint; plain: bigint; holdsFor?: string }

const VERBS = {
  transfer: ['Send', 'sent'],
  unwrap: ['Withdraw', 'withdrawn'],
  wrap: ['Deposit', 'deposited'],
} as const

async function confirmedRecipient(visitor: Session, text: string, amount: bigint) {
  const to = parseAddress(text.trim(), "the recipient's address")
  refuseSample(visitor, to)
  const keys = await asAnyone(visitor)('keys', to)
  if (keys && ![keys.owner, keys.reader].some((it) => isAddressEqual(it, to)))
    throw new Error(
      `That worker's key was replaced, and may be lost, so nothing was sent. ${getAddress(keys.owner)} has taken over.`,
    )
  if (await hasCode(visitor, to))
    throw new Error(
      'That address is a contract, which has no key to read or spend this money with.',
    )
  if (!confirm(`Send ${formatMicros(amount)} to ${to}? It cannot be taken back.`))
    throw new Error('Nothing was sent now.')
  return to
}

/** The balance just as it is shown has one meaning, even if it is `$1.125`. */
function amountOf(text: string, balance: bigint): bigint {
  const isAll = [formatMicros(balance), exactDollars(balance)].includes(text.trim())
  return isAll && balance > 0n ? balance : parseMicros(text)
}

export function TokenCard({
  title = 'Your money',
  visitor,
  holder = visitor,
  payer,
  address,
  holdsFor,
}: Props) {
  const [typedToken, setToken] = useState(
    new URLSearchParams(location.search).get('token') ?? visitor.network.token ?? '',
  )
  const [typedAmount, setAmount] = useState('')
  const [recipient, setRecipient] = useState('')
  const [looking, moving] = [useTask<Seen>(), useTask<string>()]
  const seen = looking.result?.holdsFor === holdsFor ? looking.result : undefined

  const find = () =>
    holder.wallet.verifyToken({
      address: address ?? parseAddress(typedToken.trim(), "the token's address"),
    })
  const look = () =>
    looking.start(async (_, signal) => {
      const token = await find()
      const number = await nextNumber(holder, token)
      const balance = await holder.wallet.getTokenBalance({ token, signal })
      return {
        token,
        number,
        balance,
        plain: await plainBalance(holder, token, visitor.address),
        holdsFor,
      }
    })
  const start = (kind: Movement['kind'], { token, number, balance, plain }: Seen) =>
    moving.start(async (_, signal) => {
      const amount = amountOf(typedAmount, kind === 'wrap' ? plain : balance)
      if (kind !== 'transfer' && recipient.trim())
        throw new Error(
          'That is only between your own balances. Empty the recipient, or press Send.',
        )
      const to =
        kind === 'transfer' ? await confirmedRecipient(visitor, recipient, amount) : visitor.address
      const { wasDoneBefore, fee } = await move(
        holder,
        { token, number, kind, amount, to, signal },
        payer,
      )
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
  const kinds = (['transfer', 'unwrap', 'wrap'] as const).filter(
    (kind) => kind !== 'wrap' || isAddressEqual(holder.address, visitor.address),
  )
  const show = () => {
    moving.reset()
    // Or a payment whose outcome was unknown would be one press away from being made again.
    setAmount('')
    look()
  }
  const choose = (text: string) => {
    setToken(text)
    looking.reset()
  }
  return (
    <Card title={title}>
      {!address && (
        <TextField
          label="The address of a confidential token"
          placeholder="0x…"
          value={typedToken}
          onInput={choose}
        />
      )}
      <div class="row apart">
        <div>
          <div class="figure">
            <Amount micros={seen?.balance} />
          </div>
          <div class="muted">encrypted</div>
        </div>
        <button type="button" disabled={looking.busy || moving.busy} onClick={show}>
          Show balance
        </button>
      </div>
      {moving.busy && (
        <p class="muted">Confirm each step in your wallet. This takes up to a minute…</p>
      )}
      {seen && !moving.busy && (
        <>
          <p class="muted">
            Your plain balance is {formatMicros(seen.plain)}. Both are in the ERC-20{' '}
            <code>{seen.token.asset}</code>, and worth what that is.
          </p>
          <TextField
            label="Amount, in dollars"
            inputMode="decimal"
            value={typedAmount}
            onInput={setAmount}
          />
          <TextField
            label="Recipient, only for sending"
            placeholder="0x…"
            value={recipient}
            onInput={setRecipient}
          />
          <div class="row">
            {kinds.map((kind) => (
              <button key={kind} type="button" onClick={() => start(kind, seen)}>
                {VERBS[kind][0]}
              </button>
            ))}
          </div>
          <p class="muted">
            Anyone can see whom you send to, but not how much. Withdrawing to your plain balance and
            depositing from it show their amounts.
          </p>
          <Record holder={holder} token={seen.token} nextNumber={seen.number} />
        </>
      )}
      {moving.result && <Notice tone="good">{moving.result}</Notice>}
      <Failure error={moving.error ?? looking.error} />
      <ClaimForm holder={holder} payer={payer} find={find} onClaimed={show} />
    </Card>
  )
}
