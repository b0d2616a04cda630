/** A server that keeps reading must keep nothing of a read that has ended. */

import { expect, onTestFinished, test } from 'vitest'
import { collectGarbage, startReader } from './support/memory.ts'

const READS = 20

/** A spy would keep them alive. */
function watchSignals() {
  const [any, made] = [AbortSignal.any, [] as WeakRef<AbortSignal>[]]
  AbortSignal.any = (signals) => {
    const signal = any.call(AbortSignal, signals)
    made.push(new WeakRef(signal))
    return signal
  }
  onTestFinished(() => {
    AbortSignal.any = any
  })
  return made
}

test('the signals of a read, whose listeners hold all else, are collected after it', async () => {
  const { client, handle } = await startReader()

  const made = watchSignals()
  for (let read = 0; read < READS; read++) {
    await client.decrypt({ handles: [handle] })
    await client.getHandleStatus({ handle })
  }
  expect(made.length).toBeGreaterThan(READS)
  const alive = () => {
    collectGarbage()
    return made.filter((signal) => signal.deref()).length
  }
  // An open connection may hold its last call.
  await expect.poll(alive, { interval: 1000, timeout: 60_000 }).toBeLessThan(READS / 2)
})
