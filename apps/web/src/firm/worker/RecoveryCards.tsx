import type { ComponentChildren } from 'preact'
import { useState } from 'preact/hooks'
import { type Address, getAddress, isAddressEqual } from 'viem'
import { parseRecipient } from '../../format.ts'
import { useTask } from '../../ui/hooks.ts'
import { Card, Failure, Notice } from '../../ui/parts.tsx'
import { TextField } from '../../ui/TextField.tsx'
import { hasCode, refuseSample } from '../accounts.ts'
import { asWorker, deriveReaderTwice } from '../client.ts'
import type { Account } from './account.ts'

type Props = {
  title: string
  label: string
  action: string
  /** Gives the words for its success. */
  act: (address: Address, signal: AbortSignal) => Promise<string>
  remove?: (signal: AbortSignal) => Promise<string>
  /** What to ask before the address. */
  question?: ComponentChildren
  children: ComponentChildren
}

function AddressCard({ title, label, action, act, remove, question, children }: Props) {
  const [typed, setTyped] = useState('')
  const task = useTask<string>()
  const send = () =>
    task.start(async (_, signal) => act(parseRecipient(typed.trim(), 'the address'), signal))
  return (
    <Card title={title}>
      <p class="muted">{children}</p>
      {question}
      <TextField label={label} placeholder="0x…" value={typed} onInput={setTyped} />
      <div class="row">
        <button type="button" disabled={task.busy} onClick={send}>
          {task.busy ? 'Waiting until it is final…' : action}
        </button>
        {remove && (
          <button
            type="button"
            class="quiet"
            disabled={task.busy}
            onClick={() => task.start((_, signal) => remove(signal))}
          >
            Remove it
          </button>
        )}
      </div>
      {task.result && <Notice tone="good">{task.result}</Notice>}
      <Failure error={task.error} />
    </Card>
  )
}

export function RecoveryAddressCard({ session, ask, summary, record }: Account) {
  const [isOwn, setIsOwn] = useState<boolean | null>(null)
  const wasHired = isAddressEqual(record.account, record.owner)
  // A wallet's reader holds only what is the wallet's.
  const ofHired = isAddressEqual(record.reader, record.owner) ? null : true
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
    const choice = { spare: recovery, tokens_follow: wasHired ? ofHired : isOwn }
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
      Whoever has its key can take over your pay, your money and your history at any time.
    </AddressCard>
  )
}

type RecoverProps = Pick<Account, 'session'> & {
  /** With the worker, unless that is the one which the wallet's own address stands for. */
  onRecovered: (colleague?: Address) => void
}

export function RecoverCard({ session, onRecovered }: RecoverProps) {
  const [left, setLeft] = useState<{ lost: Address; keys: string }>()
  const [areLost, setAreLost] = useState(false)
  const recover: Props['act'] = async (lost, signal) => {
    const reader = (await hasCode(session, session.address))
      ? await deriveReaderTwice(session)
      : undefined
    const fetches = areLost && lost === left?.lost
    const holding = await asWorker(session, reader)(
      'recover',
      { lost, reader: (reader ?? session).address, are_lost: fetches },
      { signal },
    )
    const accountOf = async (address: Address) =>
      (await asWorker(session, undefined, address)('record', null, { signal }))?.account
    const [own, taken] = await Promise.all([session.address, lost].map(accountOf))
    onRecovered(taken === own ? undefined : taken)
    const keys = holding.map((it) => getAddress(it)).join(' and ')
    setLeft(keys && !fetches ? { lost, keys } : undefined)
    setAreLost(false)
    const rest = fetches
      ? ` Nothing was fetched from ${keys}, which has not agreed to that, or may have been used since it was replaced.`
      : ` ${keys} may still hold tokens.`
    return `The pay of ${lost} is now yours.${keys && rest}`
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
      If you named this wallet as your recovery address, it can take over your pay, your money and
      your history. Do it again to fetch what the lost address has got since, or to open the pay of
      a colleague whom you took over from.
    </AddressCard>
  )
}
