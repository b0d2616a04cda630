/** Asking before work that is being sent is left, since what was sent takes effect unseen. */

import { useEffect } from 'preact/hooks'

const QUESTION =
  'A file is still being sent. What was already sent will take effect, and the rest will not. Leave anyway?'

let sending = 0

export const mayLeave = () => sending === 0 || confirm(QUESTION)

export function useLeaveGuard(isSending: boolean) {
  useEffect(() => {
    if (!isSending) return
    const ask = (event: BeforeUnloadEvent) => event.preventDefault()
    sending++
    addEventListener('beforeunload', ask)
    return () => {
      sending--
      removeEventListener('beforeunload', ask)
    }
  }, [isSending])
}
