import { setFlagsFromString } from 'node:v8'
import { runInNewContext } from 'node:vm'
import { createWalletClient } from 'viem'
import { onTestFinished } from 'vitest'
import { type Handle, ledgerTransport, veilActions } from '../../src/index.ts'
import { artifact, startLocalnet } from './localnet.ts'

setFlagsFromString('--expose-gc')
export const collectGarbage = runInNewContext('gc')

/** An employer and its treasury, on a network that lasts as long as the test. */
export async function startReader() {
  const net = await startLocalnet()
  onTestFinished(net.stop)
  const { network, sample } = net
  const { account, chain, readContract } = net.walletOf(sample.employer.key)
  const transport = ledgerTransport(network)
  const client = createWalletClient({ account, chain, transport }).extend(veilActions({ network }))
  const treasury = { ...artifact('Payroll'), address: sample.payroll, functionName: 'treasury' }
  const handle = (await readContract(treasury)) as Handle
  return { client, handle }
}
