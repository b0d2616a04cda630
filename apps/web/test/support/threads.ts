/** The SDK's cryptography on Node's threads, for a test that opens thousands of payslips. */

import { availableParallelism } from 'node:os'
import { MessageChannel, Worker as Thread } from 'node:worker_threads'
import { type Engine, workerEngine } from '@veilpay/sdk'
import { onTestFinished } from 'vitest'

const SCRIPT =
  "import('@veilpay/sdk').then((sdk) => sdk.serveEngine(require('node:worker_threads').workerData))"

export function threadEngine(): Engine {
  const threads: Thread[] = []
  onTestFinished(async () => void (await Promise.all(threads.map((it) => it.terminate()))))
  return workerEngine(() => {
    const { port1, port2 } = new MessageChannel()
    threads.push(new Thread(SCRIPT, { eval: true, workerData: port2, transferList: [port2] }))
    return port1 as unknown as Worker
  }, availableParallelism())
}
