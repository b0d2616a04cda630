/** A server that keeps reading must keep nothing of a read that has ended. */

import { setFlagsFromString } from 'node:v8'
import { runInNewContext } from 'node:vm'
import { createWalletClient } from 'viem'
import { expect, onTestFinished, test } from 'vitest'
import { type Handle, ledgerTransport, veilActions } from '../src/index.ts'
import { artifact, startLocalnet } from './support/localnet.ts'

const READS = 20

setFlagsFromString('--expose-gc')
const collectGarbage = runInNewContext('gc')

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
  const net = await startLocalnet()
  onTestFinished(net.stop)
  const { network, sample } = net
  const { account, chain, readContract } = net.walletOf(sample.employer.key)
  const transport = ledgerTransport(network)
  const client = createWalletClient({ account, chain, transport }).extend(veilActions({ network }))
  const treasury = { ...artifact('Payroll'), address: sample.payroll, functionName: 'treasury' }
  const handle = (await readContract(treasury)) as Handle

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
