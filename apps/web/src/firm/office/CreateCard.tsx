import { useState } from 'preact/hooks'
import { type Address, getAddress } from 'viem'
import { explain } from '../../explain.ts'
import { parseAddress, parseRecipient, parseYear } from '../../format.ts'
import { visitWith } from '../../session.ts'
import type { Site } from '../../site.ts'
import { useTask } from '../../ui/hooks.ts'
import { Failure } from '../../ui/parts.tsx'
import { TextField } from '../../ui/TextField.tsx'
import type { Wallet } from '../../wallets.ts'
import { asSigner, createFirm } from '../client.ts'
import { parsePayees } from '../payees.ts'
import { PayeeFields } from './Payees.tsx'
import { percentsOf, RateFields } from './RateFields.tsx'
import { checkSpare } from './SpareCards.tsx'

export type CreateProps = {
  site: Site
  wallets: Wallet[]
  onCreated: (firm: Address, wallet: Wallet) => void
}

export function CreateCard({ site, wallets, onCreated }: CreateProps) {
  const [name, setName] = useState('')
  const [year, setYear] = useState(`${new Date().getFullYear()}`)
  const [rates, setRates] = useState(['', '', '', ''])
  const [token, setToken] = useState<string>(site.network.token ?? '')
  const [payees, setPayees] = useState<string[]>([])
  const [typedSpare, setSpare] = useState('')
  const task = useTask<void>()
  const create = (wallet: Wallet) =>
    task.start(async () => {
      if (!name.trim()) throw new Error("Enter the firm's name.")
      const firm = { name: name.trim(), year: parseYear(year), rates: percentsOf(rates) }
      const visitor = await visitWith(site, wallet)
      const backing = token.trim()
        ? {
            token: parseAddress(token.trim(), "the token's address"),
            payees: parsePayees(visitor, payees),
          }
        : undefined
      const spare = typedSpare.trim() && parseRecipient(typedSpare.trim(), "the spare's address")
      if (spare) checkSpare(visitor, spare)
      const address = getAddress((await createFirm(visitor, { ...firm, backing })).address)
      if (spare) {
        const ask = asSigner({ ...visitor, firm: address })
        await ask('name_spare', { spare, tokens_follow: true }).catch((cause: unknown) => {
          const rest = 'The firm exists, but has no spare yet. Press again to finish.'
          throw new Error(`${explain(cause)} ${rest}`, { cause })
        })
      }
      onCreated(address, wallet)
    })
  if (wallets.length === 0) return null
  return (
    <details class="card">
      <summary>Create a firm</summary>
      <div class="stack">
        <div class="fields">
          <TextField label="The firm's name" value={name} onInput={setName} />
          <TextField label="Its first tax year" value={year} onInput={setYear} />
        </div>
        <p class="muted">These rates are public, and apply to all pay that is not itemised.</p>
        <RateFields rates={rates} onInput={setRates} />
        <TextField
          label="The token that it pays in, for good. Empty this to only keep books"
          placeholder="None: it only keeps books"
          value={token}
          onInput={setToken}
        />
        {token.trim() && <PayeeFields payees={payees} onInput={setPayees} />}
        <TextField
          label="A spare key of yours, which can take over the firm and your tokens"
          placeholder="None: if you lose your key, the firm can never pay again"
          value={typedSpare}
          onInput={setSpare}
        />
        {wallets.map((wallet) => (
          <button key={wallet.id} type="button" disabled={task.busy} onClick={() => create(wallet)}>
            Create with {wallet.name}
          </button>
        ))}
        {task.busy && <p class="muted">Confirm each step in your wallet. This takes a minute…</p>}
        <Failure error={task.error} />
      </div>
    </details>
  )
}
