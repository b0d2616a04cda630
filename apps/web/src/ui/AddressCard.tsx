import type { ComponentChildren } from 'preact'
import { useState } from 'preact/hooks'
import type { Address } from 'viem'
import { parseRecipient } from '../format.ts'
import { useTask } from './hooks.ts'
import { Card, Failure, Notice } from './parts.tsx'
import { TextField } from './TextField.tsx'

export type AddressCardProps = {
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

/** Asks for one address, and does one thing with it. */
export function AddressCard(props: AddressCardProps) {
  const { title, label, action, act, remove, question, children } = props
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
