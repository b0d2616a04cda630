/** Serves an engine with the audit's own cipher, which shares no code with the nodes or the SDK. */

import { type MessagePort, workerData } from 'node:worker_threads'
import { decodeLimbs } from '../cipher/decode.ts'
import { openShares } from '../cipher/share.ts'

const JOBS = { openShares, decodeLimbs }
const port: MessagePort = workerData.port

port.on(
  'message',
  ({ id, name, argument }: { id: number; name: keyof typeof JOBS; argument: never }) => {
    try {
      port.postMessage({ id, result: JOBS[name](argument) })
    } catch (error) {
      port.postMessage({ id, error })
    }
  },
)
