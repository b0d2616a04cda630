import { useMemo } from 'preact/hooks'
import type { Session } from '../session.ts'
import { dated } from '../ui/Dated.tsx'
import { usePoll } from '../ui/hooks.ts'
import { asAnyone } from './client.ts'

/** What is public about the firm in the latest final block, and the way to ask for more. */
export function useSummary(session: Session, everyMs: number) {
  const ask = useMemo(() => asAnyone(session), [session])
  const read = () => dated(session, () => ask('summary', null))
  const { data: summary, error } = usePoll(read, everyMs, [ask])
  return { ask, summary, error }
}
