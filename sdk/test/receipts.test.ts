/** What becomes of a transaction that its wallet replaces, on a real ledger. */

import { createClient, custom, type Hash } from 'viem'
import { afterAll, beforeAll, expect, test } from 'vitest'
import { TransactionUnknownError, veilActions, waitForReceipt } from '../src/index.ts'
import { type Localnet, startLocalnet } from './support/localnet.ts'

let net: Localnet

beforeAll(async () => {
  net = await startLocalnet()
})

afterAll(() => net?.stop())

/**
 * A wallet whose next transaction never reaches a block: once the ledger has shown it as pending, the
 * wallet sends the same call at a higher price, or a cancellation.
 */
function replacing(how: 'speeds up' | 'cancels') {
  const wallet = net.walletOf(net.sample.employer.key)
  const from = wallet.account.address.toLowerCase()
  const hash: Hash = `0x${'11'.repeat(32)}`
  let pending: { to: Hash; data: Hash } | undefined
  const request = async (call: { method: string; params: [never] }) => {
    if (call.method === 'eth_sendTransaction') {
      pending = call.params[0]
      return hash
    }
    if (call.method !== 'eth_getTransactionByHash' || !pending) return wallet.request(call as never)
    const { to, data } = pending
    const nonce = await wallet.getTransactionCount({ address: wallet.account.address })
    await wallet.sendTransaction(how === 'cancels' ? { to: wallet.account.address } : { to, data })
    return {
      hash,
      from,
      to: to.toLowerCase(),
      input: data,
      value: '0x0',
      nonce: `0x${nonce.toString(16)}`,
    }
  }
  return createClient({
    account: wallet.account.address,
    chain: wallet.chain,
    transport: custom({ request }),
    pollingInterval: 100,
  }).extend(veilActions({ network: net.network }))
}

test('a sponsorship that is sped up counts, and one that is cancelled does not', async () => {
  const app = { address: net.sample.payroll }
  await replacing('speeds up').sponsorApp(app)
  const cancelled = replacing('cancels').sponsorApp(app)
  await expect(cancelled).rejects.toThrow('another transaction took its place')
})

test('a transaction that the ledger does not know has an unknown outcome', async () => {
  const waiting = waitForReceipt(net.walletOf(net.sample.employer.key), `0x${'22'.repeat(32)}`, 500)
  await expect(waiting).rejects.toThrow(TransactionUnknownError)
})
