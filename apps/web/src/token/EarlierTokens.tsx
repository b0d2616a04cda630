/** Earlier releases kept a contract wallet's tokens with a key that followed from its signature. These move on a press. */

import { useState } from 'preact/hooks'
import { type Address, getAddress, type LocalAccount } from 'viem'
import { asWallet, deriveEarlierReaders } from '../firm/client.ts'
import { Sender } from '../firm/sender.ts'
import type { Left, WalletRole } from '../firm/types.ts'
import type { Session } from '../session.ts'
import { useTask } from '../ui/hooks.ts'
import { Failure, Notice } from '../ui/parts.tsx'

/** `earlier` is set once the wallet has signed for them. */
type Found = { left: Left[]; earlier?: LocalAccount[] }
type Props = Found & { session: Session; role: WalletRole }

async function search(session: Session, role: WalletRole, signal: AbortSignal): Promise<Found> {
  const earlier = await deriveEarlierReaders(session)
  const left = await asWallet(session, role, earlier).signIn({ signal })
  // An employer's reader sent its transactions. Most have no gas to return.
  await Promise.allSettled(earlier.map((it) => new Sender(session, it).returnGas(signal)))
  return { earlier, left }
}

function reasonOf({ why }: Left, hasSigned: boolean): string {
  if (why === 'needs_key' && hasSigned)
    return "This signature does not give that key. Have the owners sign who did then. If it is a signer's own key, sign in with that, and send them."
  if (why === 'needs_key') return 'Moving them takes the signature that made that key.'
  if (why === 'unchecked')
    return 'The ledger no longer shows whether some belong to another wallet with your signer.'
  const others = why.shared.map((it) => getAddress(it)).join(' and ') || 'another wallet'
  return `Some belong to ${others}, and nothing tells them apart. This wallet would get them all.`
}

export function EarlierTokens({ session, role, ...given }: Props) {
  const [{ left, earlier }, setFound] = useState<Found>(given)
  const task = useTask<void>()
  const move = ({ key, why }: Left) =>
    task.start(async (_, signal) => {
      if (why === 'needs_key') return setFound(await search(session, role, signal))
      await asWallet(session, role, earlier).fetch(key, { signal })
      setFound({ earlier, left: left.filter((it) => it.key !== key) })
    })
  if (given.left.length === 0) return null
  return (
    <div class="stack on-screen">
      {left.map((it) => (
        <div key={it.key} class="stack">
          <Notice tone="warn">
            An earlier version left tokens for your wallet with the key{' '}
            <code>{getAddress(it.key)}</code>. {reasonOf(it, Boolean(earlier))}
          </Notice>
          <div class="row">
            <button type="button" disabled={task.busy} onClick={() => move(it)}>
              {task.busy ? 'Waiting until it is final…' : 'Move them to this wallet'}
            </button>
          </div>
        </div>
      ))}
      {left.length === 0 && <Notice tone="good">Those tokens are now in your wallet.</Notice>}
      <Failure error={task.error} />
    </div>
  )
}

/** For those that no firm knows of, as of a wallet that no longer runs one. */
export function EarlierTokensSearch({ session, token }: { session: Session; token: Address }) {
  const task = useTask<Found>()
  const role = { holder: token }
  const start = () => task.start((_, signal) => search(session, role, signal))
  return (
    <details>
      <summary>Did an earlier version leave tokens or gas behind?</summary>
      <div class="stack">
        <div class="row">
          <button type="button" disabled={task.busy} onClick={start}>
            Look for them
          </button>
        </div>
        {task.result && <EarlierTokens session={session} role={role} {...task.result} />}
        {task.result?.left.length === 0 && (
          <Notice tone="good">Any that this signature reaches are now in your wallet.</Notice>
        )}
        <Failure error={task.error} />
      </div>
    </details>
  )
}
