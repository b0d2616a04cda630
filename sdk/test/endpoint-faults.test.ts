/** The token's actions, through an endpoint that misbehaves in one way. */

import { createWalletClient, custom, keccak256, parseGwei, toFunctionSelector, toHex } from 'viem'
import { generatePrivateKey, privateKeyToAccount } from 'viem/accounts'
import { afterAll, beforeAll, expect, test } from 'vitest'
import {
  type AsOf,
  NoGasError,
  type Token,
  TransactionUnknownError,
  veilActions,
  WaitTimeoutError,
} from '../src/index.ts'
import type { Json } from './support/fronts.ts'
import { artifact, type Localnet, startLocalnet } from './support/localnet.ts'

let net: Localnet
let token: Token

type Endpoint = (call: Json, forward: () => Promise<Json>) => unknown

const honest = () => net.walletOf(net.sample.employer.key)
const wrap = (reference: string) => ({ token, kind: 'wrap', amount: 5n, reference }) as const

function through(endpoint: Endpoint = (_, forward) => forward(), key = net.sample.employer.key) {
  const { account, chain, request } = net.walletOf(key)
  const transport = custom({ request: async (call) => endpoint(call, () => request(call)) })
  const client = createWalletClient({ account, chain, transport, pollingInterval: 100 })
  return client.extend(veilActions({ network: net.network }))
}

beforeAll(async () => {
  net = await startLocalnet()
  const args = [net.network.contracts.decryption, honest().account.address]
  const { address: asset } = await through().deployApp({ ...artifact('TestDollar'), args })
  token = await through().createToken({ asset })
  await through().moveTokens(wrap('first'))
})

afterAll(() => net?.stop())

test('an endpoint that fails for a while ends no wait', async () => {
  // viem itself tries four times.
  const failures = new Map<string, number>()
  const client = through(({ method }, forward) => {
    failures.set(method, (failures.get(method) ?? 0) + 1)
    if ((failures.get(method) ?? 0) <= 6) throw { code: -32603, message: 'restarting' }
    return forward()
  })
  expect(await client.getTokenBalance({ token })).toBe(5n)

  const away = through(() => Promise.reject({ code: -32000, message: 'no upstream' }))
  const error = await away.getTokenBalance({ token, timeoutMs: 5000 }).catch((error) => error)
  expect(error).toBeInstanceOf(WaitTimeoutError)
  expect(error.cause.message).toContain('no upstream')
})

test("an endpoint's internal error is not taken for code that lacks a view", async () => {
  let failures = 0
  const selector = toFunctionSelector('creditsOf(address,uint256,uint256)')
  const client = through(({ params }, forward) => {
    if (params?.[0]?.data?.startsWith(selector) && ++failures <= 6)
      throw { code: -32603, message: 'restarting' }
    return forward()
  })
  expect(await client.getTokenBalance({ token })).toBe(5n)
})

test('a block whose state is gone is left for a newer one', async () => {
  let gone: string | undefined
  const client = through(({ method, params }, forward) => {
    const isOfToken = method === 'eth_call' && params[0].to === token.address
    if (isOfToken) gone ??= params[1].blockHash
    if (isOfToken && params[1].blockHash === gone) throw { code: -32000, message: 'pruned' }
    return forward()
  })
  expect(await client.getTokenBalance({ token })).toBe(5n)
  expect(gone).toBeDefined()
})

test('an endpoint that has stopped gives no balance, and an old block alone refuses none', async () => {
  const isFinal = ({ method, params }: Json) =>
    method === 'eth_getBlockByNumber' && params[0] === 'finalized'
  const aged = async (forward: () => Promise<Json>) => ({ ...(await forward()), timestamp: '0x1' })
  const idle = through((call, forward) => (isFinal(call) ? aged(forward) : forward()))
  expect(await idle.getTokenBalance({ token })).toBe(5n)

  const old = await aged(() =>
    honest().request({ method: 'eth_getBlockByNumber', params: ['finalized', false] } as Json),
  )
  await through().moveTokens(wrap('unseen'))
  const isHead = ({ method, params }: Json) =>
    method === 'eth_getBlockByNumber' && params[0] === 'latest'
  const stopped = through((call, forward) => (isFinal(call) || isHead(call) ? old : forward()))
  const outcome = () =>
    stopped.getTokenBalance({ token, timeoutMs: 5000 }).catch((it) => it.cause?.message)
  await expect.poll(outcome).toContain('is behind')

  // One that only hears late of finality gives a balance with its date, and none without.
  const late = through((call, forward) => {
    if (call.method === 'eth_call' || call.method === 'eth_getCode') call.params[1] = 'finalized'
    return isFinal(call) ? old : forward()
  })
  const dates: AsOf[] = []
  await late.getTokenBalance({ token, onAsOf: (it) => dates.push(it) })
  expect(dates).toMatchObject([{ block: BigInt(old.number), time: new Date(1000) }])
  expect(dates[0]?.finalElsewhere).toBeGreaterThan(BigInt(old.number))
  await expect(late.getTokenBalance({ token, timeoutMs: 3000 })).rejects.toThrow(WaitTimeoutError)
})

test('a tip that a stranger has driven up is not paid', async () => {
  const tips: unknown[] = []
  const client = through(async ({ method }, forward) => {
    if (method === 'eth_maxPriorityFeePerGas') return toHex(parseGwei('50'))
    const reply = await forward()
    if (method === 'eth_getTransactionReceipt' && reply) {
      const sent = await honest().getTransaction({ hash: reply.transactionHash })
      tips.push(sent.maxPriorityFeePerGas)
    }
    return reply
  })
  await client.moveTokens(wrap('tip'))
  expect(new Set(tips)).toEqual(new Set([parseGwei('10')]))
})

test('a transaction that the ledger dropped is sent again', async () => {
  const dropped = new Set<string>()
  const client = through(({ method, params }, forward) => {
    if (method !== 'eth_sendRawTransaction' || dropped.has(params[0])) return forward()
    dropped.add(params[0])
    return keccak256(params[0])
  })
  const moved = await client.moveTokens({ ...wrap('dropped'), timeoutMs: 120_000 })
  expect(moved).toEqual({ wasDoneBefore: false })
})

test('an account without gas is told so', async () => {
  const key = generatePrivateKey()
  const args = [privateKeyToAccount(key).address, 5n]
  const gift = { ...artifact('TestDollar'), address: token.asset, functionName: 'transfer', args }
  const { blockNumber } = await honest().waitForTransactionReceipt({
    hash: await honest().writeContract(gift),
  })
  const final = async () => (await honest().getBlock({ blockTag: 'finalized' })).number
  await expect.poll(final).toBeGreaterThan(blockNumber)
  await expect(through(undefined, key).moveTokens(wrap('gas'))).rejects.toThrow(NoGasError)
})

test('a movement ends by its time-out while the ledger stands still', async () => {
  const client = through(({ method }, forward) =>
    method === 'eth_getTransactionReceipt' ? new Promise(() => {}) : forward(),
  )
  const error = await client.moveTokens({ ...wrap('late'), timeoutMs: 5000 }).catch((it) => it)
  const cause = error instanceof TransactionUnknownError ? error.cause : error
  expect(cause).toBeInstanceOf(WaitTimeoutError)
}, 60_000)
