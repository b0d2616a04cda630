/** Tells an owner of a spare that a restore of the ledger may have brought back. */

import type { Address } from 'viem'
import type { Session } from '../session.ts'
import { POLL_MS } from '../site.ts'
import { usePoll } from '../ui/hooks.ts'
import { Notice } from '../ui/parts.tsx'
import { asAnyone } from './client.ts'

type Props = { session: Session; of: 'officers' | 'workers'; party: Address }

export function Revival({ session, of, party }: Props) {
  const read = () => asAnyone(session)(`${of}_revival`, party)
  const { data: words } = usePoll(read, 10 * POLL_MS, [session, party])
  return words ? <Notice tone="warn">{words}</Notice> : null
}
