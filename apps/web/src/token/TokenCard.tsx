/** A confidential token: its balance, and sending, withdrawing and depositing. */

import type { Token } from '@veilpay/sdk'
import { useState } from 'preact/hooks'
import { type Address, isAddressEqual } from 'viem'
import type { Employee } from '../firm/relayer.ts'
import { formatMicros, parseAddress, parseMicros } from '../format.ts'
import { isContract } from '../payroll/rules.ts'
import type { Visitor } from '../session.ts'
import { Amount } from '../ui/Amount.tsx'
import { useTask } from '../ui/hooks.ts'
import { Card, Failure, Notice } from '../ui/parts.tsx'
import { TextField } from '../ui/TextField.tsx'
import { type Movement, move, nextNumber, plainBalance } from './movements.ts'

type Props = {
  visitor: Visitor
  /** The key that holds the money, if the visitor's wallet is a contract. */
  holder?: Visitor
  /** Who the visitor is at a firm that pays in this token. It then needs no gas to spend. */
  worker?: Employee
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

async function confirmedRecipient(visitor: Visitor, text: string, amount: bigint) {
  const to = parseAddress(text.trim(), "the recipient's address")
  if (visitor.isSample(to) && !visitor.isSample(visitor.address))
    throw new Error('That is a sample account, and anyone can get its key.')
  if (await isContract((await visitor.ledger.getCode({ address: to })) ?? '0x'))
    throw new Error(
      'That address is a contract, which has no key to read or spend this money with.',
    )
  if (!confirm(`Send ${formatMicros(amount)} to ${to}? It cannot be taken back.`))
    throw new Error('Nothing was sent now.')
  return to
}

export function TokenCard({ visitor, holder = visitor, worker, address, holdsFor }: Props) {
  const [typedToken, setToken] = useState(
    new URLSearchParams(location.search).get('token') ?? visitor.network.token ?? '',
  )
  const [typedAmount, setAmount] = useState('')
  const [recipient, setRecipient] = useState('')
  const [looking, moving] = [useTask<Seen>(), useTask<string>()]
  const seen = looking.result?.holdsFor === holdsFor ? looking.result : undefined

  const look = () =>
    looking.start(async (_, signal) => {
      const token = await holder.wallet.verifyToken({
        address: address ?? parseAddress(typedToken.trim(), "the token's address"),
      })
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
  const start = (kind: Movement['kind'], { token, number }: Seen) =>
    moving.start(async (_, signal) => {
      const amount = parseMicros(typedAmount)
      if (kind !== 'transfer' && recipient.trim())
        throw new Error(
          'That is only between your own balances. Empty the recipient, or press Send.',
        )
      const to =
        kind === 'transfer' ? await confirmedRecipient(visitor, recipient, amount) : visitor.address
      const isNew = await move(holder, { token, number, kind, amount, to, signal }, worker)
      setAmount('')
      setRecipient('')
      look()
      const [dollars, [, done]] = [formatMicros(amount), VERBS[kind]]
      return isNew
        ? `${dollars} ${done}.`
        : `${dollars} had been ${done} already, and nothing more was.`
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
    <Card title="Your money">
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
          <TextField label="Amount, in dollars" value={typedAmount} onInput={setAmount} />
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
        </>
      )}
      {moving.result && <Notice tone="good">{moving.result}</Notice>}
      <Failure error={moving.error ?? looking.error} />
    </Card>
  )
}
