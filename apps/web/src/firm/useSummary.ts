import { useMemo } from 'preact/hooks'
import type { Session } from '../session.ts'
import { usePoll } from '../ui/hooks.ts'
import { asAnyone } from './client.ts'

/** What is public about the firm in the latest final block, and the way to ask for more. */
export function useSummary(session: Session, everyMs: number) {
  const ask = useMemo(() => asAnyone(session), [session])
  const { data: summary, error } = usePoll(() => ask('summary', null), everyMs, [ask])
  return { ask, summary, error }
}
