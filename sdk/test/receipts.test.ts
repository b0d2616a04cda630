/** What becomes of a transaction that its wallet replaces, on a real ledger. */

import { createClient, custom, type Hash } from 'viem'
import { generatePrivateKey, privateKeyToAccount } from 'viem/accounts'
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
 * wallet sends the same call at a higher price, or a cancellation. Whoever waits may be asleep meanwhile.
 */
function replacing(how: 'speeds up' | 'cancels', asleepForBlocks = 0n) {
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
    const head = () => wallet.getBlockNumber({ cacheTime: 0 })
    const wakesAt = (await head()) + asleepForBlocks
    await expect.poll(head).toBeGreaterThanOrEqual(wakesAt)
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

test('a transaction that was sped up is found after the ledger has dropped the state of that time', async () => {
  await replacing('speeds up', 24n).sponsorApp({ address: net.sample.payroll })
})

test('an account that cannot afford the suggested tip sends without it', async () => {
  const rich = net.walletOf(net.sample.employer.key)
  const account = privateKeyToAccount(generatePrivateKey())
  await waitForReceipt(rich, await rich.sendTransaction({ to: account.address, value: 1n << 40n }))
  const request = async (call: { method: string }) =>
    call.method === 'eth_maxPriorityFeePerGas' ? '0x3b9aca00' : rich.request(call as never)
  const transport = custom({ request })
  await createClient({ account, chain: rich.chain, transport, pollingInterval: 100 })
    .extend(veilActions({ network: net.network }))
    .sponsorApp({ address: net.sample.payroll })
})

test('no block is fetched whole while a transaction is pending', async () => {
  const wallet = net.walletOf(net.sample.employer.key)
  const hash: Hash = `0x${'33'.repeat(32)}`
  let [polls, wholeBlocks] = [0, 0]
  const request = async (call: { method: string; params?: unknown[] }) => {
    if (call.method === 'eth_getTransactionByHash')
      return { hash, from: wallet.account.address, nonce: '0xffff' }
    if (call.method === 'eth_getTransactionReceipt' && ++polls > 8) return { status: '0x1' }
    if (call.params?.[1] === true) wholeBlocks++
    return wallet.request(call as never)
  }
  await waitForReceipt(createClient({ transport: custom({ request }), pollingInterval: 100 }), hash)
  expect(wholeBlocks).toBe(0)
})

test('a transaction that the ledger does not know has an unknown outcome', async () => {
  const waiting = waitForReceipt(net.walletOf(net.sample.employer.key), `0x${'22'.repeat(32)}`, 500)
  await expect(waiting).rejects.toThrow(TransactionUnknownError)
})
