import type { ComponentChildren } from 'preact'
import { useState } from 'preact/hooks'
import { type Address, getAddress, isAddressEqual } from 'viem'
import { parseRecipient } from '../../format.ts'
import { useTask } from '../../ui/hooks.ts'
import { Card, Failure, Notice } from '../../ui/parts.tsx'
import { TextField } from '../../ui/TextField.tsx'
import type { Account } from './account.ts'

type Props = {
  title: string
  label: string
  action: string
  /** Gives the words for its success. */
  act: (address: Address, signal: AbortSignal) => Promise<string>
  children: ComponentChildren
}

function AddressCard({ title, label, action, act, children }: Props) {
  const [typed, setTyped] = useState('')
  const task = useTask<string>()
  const send = () =>
    task.start(async (_, signal) => act(parseRecipient(typed.trim(), 'the address'), signal))
  return (
    <Card title={title}>
      <p class="muted">{children}</p>
      <TextField label={label} placeholder="0x…" value={typed} onInput={setTyped} />
      <div class="row">
        <button type="button" disabled={task.busy} onClick={send}>
          {task.busy ? 'Waiting until it is final…' : action}
        </button>
      </div>
      {task.result && <Notice tone="good">{task.result}</Notice>}
      <Failure error={task.error} />
    </Card>
  )
}

export function RecoveryAddressCard({ session, ask, record }: Account) {
  const name: Props['act'] = async (recovery, signal) => {
    if (isAddressEqual(recovery, session.address))
      throw new Error('That is the address that you use now. Name one with another key.')
    if (session.isSample(recovery) && !session.isSample(session.address))
      throw new Error('That is a sample account, and anyone can get its key.')
    await ask('set_keys', { reader: record.reader, recovery }, { signal })
    return `${recovery} is now your recovery address.`
  }
  return (
    <AddressCard
      title="In case you lose your key"
      label="Recovery address"
      action="Name it"
      act={name}
    >
      {record.recovery ? (
        <>
          You have named <code>{getAddress(record.recovery)}</code>.
        </>
      ) : (
        'Name another address of yours.'
      )}{' '}
      Whoever has its key can take over your pay and your history at any time.
    </AddressCard>
  )
}

export function RecoverCard({ ask }: Pick<Account, 'ask'>) {
  const recover: Props['act'] = (lost, signal) =>
    ask('recover', lost, { signal }).then(() => `The pay of ${lost} is now yours.`)
  return (
    <AddressCard
      title="Have you lost a key?"
      label="The lost address"
      action="Take over"
      act={recover}
    >
      If you named this wallet as your recovery address, it can take over your pay and your history.
    </AddressCard>
  )
}
