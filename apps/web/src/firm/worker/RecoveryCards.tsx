import { useState } from 'preact/hooks'
import { type Address, getAddress, isAddressEqual } from 'viem'
import { withdrawnBy } from '../../token/withdrawn.ts'
import { AddressCard, type AddressCardProps as Props } from '../../ui/AddressCard.tsx'
import { refuseSample } from '../accounts.ts'
import { asWorker } from '../client.ts'
import type { Account } from './account.ts'

export function RecoveryAddressCard({ session, ask, summary, record }: Account) {
  const [isOwn, setIsOwn] = useState<boolean | null>(null)
  const wasHired = isAddressEqual(record.account, record.owner)
  const name: Props['act'] = async (recovery, signal) => {
    if (isAddressEqual(recovery, session.address))
      throw new Error('That is the address that you use now. Name one with another key.')
    refuseSample(session, recovery)
    const officers = [summary.employer, summary.approver, summary.reader]
    if (
      officers.some((it) => it && isAddressEqual(it, recovery)) &&
      !confirm("That key is your employer's, who could then take all your money. Name it anyway?")
    )
      throw new Error('Nothing was changed.')
    const choice = { spare: recovery, tokens_follow: wasHired ? null : isOwn }
    await ask('name_spare', choice, { signal })
    return `${recovery} is now your recovery address.`
  }
  const remove = async (signal: AbortSignal) => {
    await ask('name_spare', { spare: null, tokens_follow: null }, { signal })
    return 'You have no recovery address now.'
  }
  return (
    <AddressCard
      title="In case you lose your key"
      label="Recovery address"
      action="Name it"
      act={name}
      question={
        !wasHired &&
        [true, false].map((it) => (
          <label class="choice" key={String(it)}>
            <input type="radio" checked={isOwn === it} onChange={() => setIsOwn(it)} />
            {it
              ? 'I am this worker. That address gets all my tokens too.'
              : 'I only stand in for this worker, and keep my tokens.'}
          </label>
        ))
      }
      remove={record.recovery ? remove : undefined}
    >
      {record.recovery ? (
        <>
          You have named <code>{getAddress(record.recovery)}</code>.
        </>
      ) : (
        'Name another address of yours.'
      )}{' '}
      Whoever has its key can take over your pay, your encrypted balance and your history at any
      time. What you have withdrawn stays with this key, and is lost with it.
    </AddressCard>
  )
}

type RecoverProps = Pick<Account, 'session'> & {
  token: Address | null
  /** With the worker, unless that is the one which the wallet's own address stands for. */
  onRecovered: (colleague?: Address) => void
}

export function RecoverCard({ session, token, onRecovered }: RecoverProps) {
  const [left, setLeft] = useState<{ lost: Address; keys: string }>()
  const [areLost, setAreLost] = useState(false)
  const recover: Props['act'] = async (lost, signal) => {
    const fetches = areLost && lost === left?.lost
    const holding = await asWorker(session)(
      'recover',
      { lost, reader: (session.reader ?? session).address, are_lost: fetches },
      { signal },
    )
    const accountOf = async (address: Address) =>
      (await asWorker(session, address)('record', null, { signal }))?.account
    const [own, taken] = await Promise.all([session.address, lost].map(accountOf))
    onRecovered(taken === own ? undefined : taken)
    const keys = holding.map((it) => getAddress(it)).join(' and ')
    setLeft(keys && !fetches ? { lost, keys } : undefined)
    setAreLost(false)
    const rest = fetches
      ? ` Nothing was fetched from ${keys}, which has not agreed to that, or may have been used since it was replaced.`
      : ` ${keys} may still hold tokens.`
    return `The pay of ${lost} is now yours.${keys && rest}${await withdrawnBy(session, token, lost)}`
  }
  return (
    <AddressCard
      title="Have you lost a key?"
      label="The lost address"
      action="Take over"
      act={recover}
      question={
        left && (
          <label class="choice">
            <input type="checkbox" checked={areLost} onChange={() => setAreLost(!areLost)} />
            Nobody uses {left.keys}. Fetch those tokens too.
          </label>
        )
      }
    >
      If you named this wallet as your recovery address, it can take over your pay, your encrypted
      balance and your history. What was withdrawn stays with the lost key. Do it again to fetch
      what the lost address has got since, or to open the pay of a colleague whom you took over
      from.
    </AddressCard>
  )
}
