/** What becomes of a transaction that its wallet replaces, on a real ledger. */

import {
  type Address,
  concat,
  createClient,
  custom,
  type Hash,
  parseAbi,
  toEventSelector,
  toHex,
  zeroHash,
} from 'viem'
import { generatePrivateKey, privateKeyToAccount } from 'viem/accounts'
import { afterAll, beforeAll, expect, test } from 'vitest'
import { TransactionUnknownError, veilActions, waitForReceipt } from '../src/index.ts'
import type { Json } from './support/fronts.ts'
import { artifact, type Localnet, startLocalnet } from './support/localnet.ts'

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

test('a sponsorship that was withdrawn is not renewed by the receipt of the first', async () => {
  const wallet = net.walletOf(net.sample.employer.key)
  const app = privateKeyToAccount(generatePrivateKey()).address
  // A stale backend gives both tries the same nonce, and the same fees.
  const heard = new Map<string, unknown>()
  const request = async (call: Json) => {
    if (!/Count$|FeePerGas$|estimateGas$|ByNumber$/.test(call.method)) return wallet.request(call)
    if (!heard.has(call.method)) heard.set(call.method, await wallet.request(call))
    return heard.get(call.method)
  }
  const { account, chain } = wallet
  const client = createClient({ account, chain, transport: custom({ request }) }).extend(
    veilActions({ network: net.network, ledger: wallet }),
  )
  await client.sponsorApp({ address: app })
  const withdrawal = await wallet.writeContract({
    address: net.network.contracts.executor,
    abi: parseAbi(['function setSponsorship(address, bool)']),
    functionName: 'setSponsorship',
    args: [app, false],
  })
  await waitForReceipt(wallet, withdrawal)
  await expect(client.sponsorApp({ address: app })).rejects.toThrow('nonce too low')
})

/** Each member makes another app. */
const tallyOf = (member: Address) => ({
  ...artifact('Tally'),
  args: [
    net.network.contracts.decryption,
    [member, net.sample.payroll, net.network.contracts.executor],
    0n,
  ],
})

/** Its balance pays for gas, but not for the tip that the ledger suggests. */
async function poorClient() {
  const rich = net.walletOf(net.sample.employer.key)
  const account = privateKeyToAccount(generatePrivateKey())
  await waitForReceipt(rich, await rich.sendTransaction({ to: account.address, value: 1n << 40n }))
  const request = async (call: { method: string }) =>
    call.method === 'eth_maxPriorityFeePerGas' ? '0x3b9aca00' : rich.request(call as never)
  const transport = custom({ request })
  return createClient({ account, chain: rich.chain, transport, pollingInterval: 100 }).extend(
    veilActions({ network: net.network }),
  )
}

test('an account that cannot afford the suggested tip sends without it', async () => {
  await (await poorClient()).sponsorApp({ address: net.sample.payroll })
})

test('an account that cannot afford the suggested tip deploys an app without it', async () => {
  const client = await poorClient()
  const { address } = client.account
  expect(await client.deployApp(tallyOf(address))).toMatchObject({ creator: address })
})

/** After a receipt, calls for the newest block go to a backend that is one behind it, while `isStale`. */
function withStaleBackend(isStale: () => boolean) {
  const wallet = net.walletOf(net.sample.employer.key)
  let behind: Json
  const request = async ({ method, params }: Json) => {
    if (method === 'eth_getTransactionByHash') return null
    const stale = behind && params?.includes('latest') && isStale()
    // The real ledger soon forgets a block's state. Only the blocks after that one have the app.
    if (behind && method === 'eth_call') {
      const { blockHash } = params[1]
      const block: Json = await wallet.request({
        method: blockHash ? 'eth_getBlockByHash' : 'eth_getBlockByNumber',
        params: [blockHash ?? params[1], false],
      } as Json)
      return stale || BigInt(block.number) <= BigInt(behind.number)
        ? toHex(0, { size: 64 })
        : wallet.request({ method, params: [params[0], 'latest'] })
    }
    if (stale) return behind
    const result: Json = await wallet.request({ method, params })
    if (method === 'eth_getTransactionReceipt' && result)
      behind = await wallet.request({
        method: 'eth_getBlockByNumber',
        params: [toHex(result.blockNumber - 1), false],
      } as Json)
    return result
  }
  const ledger = createClient({ transport: custom({ request }), pollingInterval: 100 })
  return wallet.extend(veilActions({ network: net.network, ledger }))
}

test('a backend that is one block behind does not disown an app that was just deployed', async () => {
  // It gets the two calls that follow the receipt.
  let calls = 0
  const client = withStaleBackend(() => ++calls <= 2)
  const { address } = client.account
  expect(await client.deployApp(tallyOf(address))).toMatchObject({ creator: address })
  expect(calls).toBeGreaterThan(2)
})

test('nor does one that stays behind, however often it is asked', async () => {
  const client = withStaleBackend(() => true)
  const app = await client.deployApp(tallyOf(privateKeyToAccount(generatePrivateKey()).address))
  expect(app.creator).toBe(client.account.address)
})

test('a wallet that never answers does not outlast the wait for a receipt', async () => {
  const ledger = createClient({ transport: custom({ request: () => new Promise(() => {}) }) })
  const waiting = waitForReceipt(ledger, `0x${'44'.repeat(32)}`, 50)
  await expect(waiting).rejects.toThrow(TransactionUnknownError)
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

test.for([true, false])(
  "of the calls that a Safe executes at once, each has its own outcome, if its events' hashes are indexed: %s",
  async (isIndexed) => {
    const address = `0x${'5a'.repeat(20)}` as const
    const [good, bad, transactionHash] = [1, 2, 3].map((it) => toHex(it, { size: 32 })) as [
      Hash,
      Hash,
      Hash,
    ]
    const logOf = (event: string, hash: Hash) => ({
      address,
      transactionHash,
      topics: [toEventSelector(`${event}(bytes32,uint256)`), ...(isIndexed ? [hash] : [])],
      data: isIndexed ? zeroHash : concat([hash, zeroHash]),
    })
    const logs = [logOf('ExecutionSuccess', good), logOf('ExecutionFailure', bad)]
    const receipt = { status: '0x1', transactionHash, logs }
    const wallet = createClient({
      account: address,
      transport: custom({ request: async () => receipt }),
    })
    const request = async ({ method, params }: Json) =>
      method === 'eth_getCode' ? '0x60' : params[0] === transactionHash ? receipt : null
    const ledger = createClient({ transport: custom({ request }), pollingInterval: 10 })
    expect((await waitForReceipt(ledger, { hash: good, wallet })).status).toBe('success')
    expect((await waitForReceipt(ledger, { hash: bad, wallet })).status).toBe('reverted')
  },
)
