/** A lying operator signs for thirteen key nodes at once, so each has a thread of its own. */

import { once } from 'node:events'
import { isMainThread, parentPort, Worker, workerData } from 'node:worker_threads'
import type { RunRecord } from '../record.ts'
import { must } from '../util.ts'
import type { Member } from './cluster.ts'
import { type Impostor, lyingOperator, type Manner, type Seat } from './impostors.ts'

const seatOf = ({ dir, host, port, url, index }: Member): Seat => ({ dir, host, port, url, index })

/** Returns once it is lying. */
export async function startLiar(
  { network }: RunRecord,
  seat: Member,
  source: Member,
  manner: Manner,
): Promise<Impostor> {
  const worker = new Worker(new URL(import.meta.url), {
    workerData: [network, seatOf(seat), seatOf(source), manner],
  })
  await once(worker, 'message')
  return {
    async stop() {
      worker.postMessage('stop')
      const [twisted] = await once(worker, 'message')
      await worker.terminate()
      return twisted
    },
  }
}

if (!isMainThread) {
  const port = must(parentPort)
  const liar = lyingOperator(...(workerData as Parameters<typeof lyingOperator>))
  port.on('message', async () => port.postMessage(await liar.stop()))
  port.postMessage('lying')
}
