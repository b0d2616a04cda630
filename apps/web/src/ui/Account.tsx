import { useState } from 'preact/hooks'
import type { Address } from 'viem'

/** A name or a short address. Pressing it shows the whole address, and copies it where that is allowed. */
export function Account({ name, address }: { name: string; address: Address }) {
  const [state, setState] = useState<'short' | 'whole' | 'copied'>('short')
  const toggle = async () => {
    if (state !== 'short') return setState('short')
    setState('whole')
    // A page that is served without TLS has no clipboard.
    await navigator.clipboard?.writeText(address).then(
      () => setState('copied'),
      () => {},
    )
  }
  return (
    <span class="account">
      <button
        type="button"
        title="Show and copy the address"
        aria-expanded={state !== 'short'}
        onClick={toggle}
      >
        {name}
      </button>
      {state === 'copied' && (
        <span class="muted" role="status">
          {' '}
          Copied
        </span>
      )}
      {state !== 'short' && <code>{address}</code>}
    </span>
  )
}
