import { useState } from 'preact/hooks'
import { decodeFunctionData, type Hex, parseAbi, toFunctionSelector } from 'viem'
import { explain } from '../../explain.ts'
import { formatMicros, microsOf, parseDollars } from '../../format.ts'
import { Amount } from '../../ui/Amount.tsx'
import { useTask } from '../../ui/hooks.ts'
import { Card, Failure, Notice } from '../../ui/parts.tsx'
import { TextField } from '../../ui/TextField.tsx'
import type { Watch } from '../host.ts'
import type { Account } from './account.ts'

const WHOLE = 10_000n
const abi = parseAbi([
  'function requestAdvance((address account, bytes32 key, uint48 version, bytes32 headroom, bytes draw, bytes remainder))',
  'function relay(address signer, bytes call, uint64 expiresAt, bytes signature)',
])

function isRequest(data: Hex): boolean {
  if (!abi.some((it) => data.startsWith(toFunctionSelector(it)))) return false
  const call = decodeFunctionData({ abi, data })
  return call.functionName !== 'relay' || isRequest(call.args[1])
}

export function AdvanceCard(account: Account) {
  const { record } = account
  const hasCredit = record.is_employed && record.has_limit
  return (
    <Card title="Advance">
      {hasCredit ? (
        <Drawing {...account} />
      ) : (
        <p class="muted">
          {record.is_employed
            ? 'Your employer has not given you a credit limit.'
            : 'You no longer work for this firm. Your payslips stay here.'}
        </p>
      )}
      {record.has_debt && record.is_employed && (
        <p class="muted">What you owe is repaid from your next pay.</p>
      )}
      {record.has_debt && (
        <Debt key={`${record.credit_version} ${record.share_owed}`} {...account} />
      )}
    </Card>
  )
}

/** Draws once for the credit that the worker was shown, which has this `version`. */
async function draw(ask: Account['ask'], dollars: string, version: number, how: Watch) {
  let isRequested = false
  const watch: Watch = {
    ...how,
    onSent(data) {
      isRequested ||= isRequest(data)
    },
  }
  return ask('advance', [dollars, `page-${version}`], watch).catch((cause: unknown) => {
    if (!isRequested) throw cause
    const words =
      'Your request is on the ledger, and anyone can still settle it within an hour. Press again to finish: it is drawn only once.'
    throw new Error(`${explain(cause)} ${words}`, { cause })
  })
}

function Drawing({ session, ask, record }: Account) {
  const credit = useTask<{ dollars: string; version: number }>()
  const advance = useTask<string>()
  const [text, setText] = useState('')
  const seen = credit.result
  const show = () => {
    setText('')
    advance.reset()
    credit.start((_, signal) => ask('headroom', null, { signal }))
  }
  const take = () =>
    advance.start(async (_, signal) => {
      const dollars = parseDollars(text)
      const amount = formatMicros(microsOf(dollars))
      // The client refuses this too, but only after the wallet's prompts.
      const most = microsOf(seen?.dollars ?? '0')
      if (isCurrent && microsOf(dollars) > most)
        throw new Error(
          `${amount} is more than the ${formatMicros(most > 0n ? most : 0n)} that can still be drawn.`,
        )
      // Whoever is unsure of an earlier advance must not take a second by mistake.
      const now = await ask('record', null, { signal })
      const earlier = now?.has_debt
        ? 'An earlier advance is not repaid yet.'
        : now?.has_repaid && 'Your last advance went through, and your pay has repaid it.'
      if (earlier && !confirm(`${earlier} Take another ${amount}?`))
        throw new Error('Nothing more was drawn.')
      const isNew = await draw(ask, dollars, seen?.version ?? -1, { signal })
      setText('')
      credit.reset()
      return isNew
        ? `${amount} advanced.`
        : `${amount} had been advanced already, and nothing more was drawn.`
    })
  const isCurrent = seen !== undefined && seen.version >= record.credit_version
  // After a failure, pressing again is how the worker learns what became of it.
  const isOffered = isCurrent || Boolean(seen && advance.error)
  return (
    <>
      <div class="row apart">
        <div>
          <div class="figure">
            <Amount micros={isCurrent ? microsOf(seen.dollars) : undefined} />
          </div>
          <div class="muted">available</div>
        </div>
        <button type="button" disabled={credit.busy || advance.busy} onClick={show}>
          Show headroom
        </button>
      </div>
      <p class="muted">Anyone can see that you took an advance, but not how much.</p>
      {advance.busy && (
        <p class="muted">
          {!session.ownKey && 'Confirm each step in your wallet. '}This takes up to a minute…
        </p>
      )}
      {isOffered && !advance.busy && (
        <>
          <TextField
            label="Amount of the advance"
            inputMode="decimal"
            value={text}
            onInput={setText}
          />
          <button type="button" class="primary" onClick={take}>
            Take advance
          </button>
        </>
      )}
      {advance.result && <Notice tone="good">{advance.result}</Notice>}
      <Failure error={credit.error ?? advance.error} />
    </>
  )
}

function Debt({ ask, record }: Account) {
  const { result, error, busy, start } = useTask<bigint>()
  const show = () =>
    start(async (_, signal) => {
      const drawn = microsOf((await ask('owed', null, { signal })) ?? '0')
      // A dismissal hands back any instalments.
      return record.is_employed ? (drawn * BigInt(record.share_owed)) / WHOLE : drawn
    })
  if (result !== undefined) return <p>You owe {formatMicros(result)}.</p>
  return (
    <>
      <Failure error={error} />
      <div class="row">
        <button type="button" class="quiet" disabled={busy} onClick={show}>
          Show what I owe
        </button>
      </div>
    </>
  )
}
