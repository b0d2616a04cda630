/** The reader that 0.2.0 derived for a contract wallet, where a firm still names it. */

import { isAddressEqual, type LocalAccount } from 'viem'
import { Notice } from '../ui/parts.tsx'
import type { Readers } from './client.ts'

type Props = { readers: Readers; reader: LocalAccount; onReplace: () => void }

export function EarlierReader({ readers, reader, onReplace }: Props) {
  if (isAddressEqual(reader.address, readers.present.address)) return null
  return (
    <div class="stack on-screen">
      <Notice tone="warn">
        An earlier version made the key that reads for your wallet and holds its money.{' '}
        {readers.isExposed
          ? "A part of the wallet's signature gives that key, so others may have it."
          : 'Any other wallet with your signer has that key too, and their money is mixed.'}
      </Notice>
      <button type="button" onClick={onReplace}>
        Replace that key
      </button>
    </div>
  )
}
