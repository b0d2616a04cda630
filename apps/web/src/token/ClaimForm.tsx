/** Fetching tokens that went to the holder's address mistyped. */

import type { Token } from '@veilpay/sdk'
import { useState } from 'preact/hooks'
import type { Employee } from '../firm/relayer.ts'
import { parseAddress } from '../format.ts'
import type { Visitor } from '../session.ts'
import { useTask } from '../ui/hooks.ts'
import { Failure, Notice } from '../ui/parts.tsx'
import { TextField } from '../ui/TextField.tsx'
import { relayFor } from './movements.ts'

type Props = {
  holder: Visitor
  payer?: Employee
  find: () => Promise<Token>
  onClaimed: () => void
}

export function ClaimForm({ holder, payer, find, onClaimed }: Props) {
  const [text, setText] = useState('')
  const task = useTask<string>()
  const claim = () =>
    task.start(async (_, signal) => {
      const [typed, token] = [parseAddress(text.trim(), 'the mistyped address'), await find()]
      const relay = await relayFor(holder, token, payer)
      const wasAny = await holder.wallet.claimTokens({ token, typed, relay, signal })
      onClaimed()
      return wasAny ? `What ${typed} held is now yours.` : `${typed} holds nothing.`
    })
  return (
    <details>
      <summary>Did somebody mistype your address?</summary>
      <TextField label="What they typed" placeholder="0x…" value={text} onInput={setText} />
      <button type="button" disabled={task.busy} onClick={claim}>
        Claim
      </button>
      {task.result && <Notice tone="good">{task.result}</Notice>}
      <Failure error={task.error} />
    </details>
  )
}
