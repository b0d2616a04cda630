import { describeProgress, type Progress, type Stage } from '@veilpay/sdk'
import { Steps } from './parts.tsx'

/** True of a direct read, where key nodes look up a grant, and of a request on the ledger. */
const STEPS = [
  'Sign the request',
  'A final block confirms your access',
  'Operators agree on the result',
  'Key nodes send their shares',
  'Decrypt on this device',
]

const STEP_OF: Record<Stage, number> = {
  connecting: 0,
  signing: 0,
  searching: 1,
  queued: 1,
  rate_limited: 1,
  unreachable: 1,
  not_final: 1,
  computing: 2,
  checkpointing: 2,
  too_few_key_nodes: 3,
  opening: 4,
  attesting: 4,
}

/** Shows what a decryption is waiting for. */
export function DecryptionSteps({ progress = { stage: 'signing' } }: { progress?: Progress }) {
  return (
    <Steps steps={STEPS} current={STEP_OF[progress.stage]} detail={describeProgress(progress)} />
  )
}
