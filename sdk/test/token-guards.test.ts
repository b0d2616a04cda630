/** A token's client under mistakes, odd wallets and wrong clocks, on a real network. */

import {
  concat,
  createWalletClient,
  custom,
  decodeFunctionData,
  type Hex,
  hexToNumber,
  numberToHex,
  slice,
} from 'viem'
import { afterAll, afterEach, beforeAll, expect, test, vi } from 'vitest'
import { canReach } from '../src/actions/recipient.ts'
import { tokenAbi } from '../src/artifacts.ts'
import {
  ledgerTransport,
  RequestRejectedError,
  type Token,
  TokenRefusedError,
  veilActions,
} from '../src/index.ts'
import { at } from '../src/lists.ts'
import { artifact, type Localnet, type Person, startLocalnet } from './support/localnet.ts'

let net: Localnet
let token: Token

const clientOf = ({ key }: Person) =>
  net.walletOf(key).extend(veilActions({ network: net.network }))

beforeAll(async () => {
  net = await startLocalnet()
  const ann = clientOf(net.sample.employer)
  const args = [net.network.contracts.decryption, ann.account.address]
  const { address: asset } = await ann.deployApp({ ...artifact('TestDollar'), args })
  token = await ann.createToken({ asset })
  await ann.moveTokens({ token, kind: 'wrap', amount: 1000n, reference: 'first' })
})

afterEach(() => vi.restoreAllMocks())
afterAll(() => net?.stop())

/** A relayer, and the names of the calls that it has passed on. */
function relayer() {
  const calls: string[] = []
  const relay = (data: Hex) => {
    const call = decodeFunctionData({ abi: tokenAbi, data })
    const inner = call.functionName === 'relay' ? call.args[1] : data
    calls.push(decodeFunctionData({ abi: tokenAbi, data: inner }).functionName)
    const sender = net.walletOf(at(net.sample.workers, 0).key)
    return sender.sendTransaction({ to: token.address, data, gas: 2_000_000n })
  }
  return { calls, relay }
}

test('an unknown kind, or no reference, sends nothing', async () => {
  const ann = clientOf(net.sample.employer)
  const before = await ann.getTransactionCount(ann.account)
  const order = { token, kind: 'unwrap', amount: 400n, reference: 'out' } as const
  for (const slip of [{ kind: 'withdraw' }, { kind: 'toString' }, { reference: undefined }])
    await expect(ann.moveTokens({ ...order, ...slip } as never)).rejects.toThrow(TokenRefusedError)
  expect(await ann.getTransactionCount(ann.account)).toBe(before)
})

test('nothing is withdrawn to a contract that an upgraded network began with', async () => {
  const [ann, { contracts }] = [clientOf(net.sample.employer), net.network]
  const hash = await ann.deployContract({ ...artifact('Wallet'), args: [ann.account.address] })
  const to = (await ann.waitForTransactionReceipt({ hash })).contractAddress as Hex
  const reaches = (founding?: object) =>
    canReach({ ledger: ann, network: { contracts, founding } } as never, token, {
      to,
      isAsset: true,
    })
  expect(await reaches()).toBe(true)
  expect(await reaches({ appRegistry: contracts.appRegistry, decryption: to })).toBe(false)
})

test("an unfit asset, and a contract wallet's signature, give the SDK's own errors", async () => {
  const ann = clientOf(net.sample.employer)
  await expect(ann.createToken({ asset: net.sample.payroll })).rejects.toThrow(TokenRefusedError)
  const request = async (call: { method: string }) =>
    call.method === 'eth_signTypedData_v4' ? `0x${'ab'.repeat(200)}` : ann.request(call as never)
  const wallet = createWalletClient({
    account: ann.account.address,
    transport: custom({ request }),
  }).extend(veilActions({ network: net.network }))
  await expect(wallet.decrypt({ handles: [`0x${'11'.repeat(25)}040000000000ff`] })).rejects.toThrow(
    RequestRejectedError,
  )
})

test('a new token has a quota', async () => {
  expect((await clientOf(net.sample.employer).getQuota(token))?.capacityMs).toBeGreaterThan(0)
})

test("no ledger's password leaves this machine without TLS", () => {
  expect(() => ledgerTransport({ ledger: 'http://me:secret@ledger.example' })).toThrow(
    'unencrypted',
  )
  for (const ledger of [
    'https://me:secret@ledger.example',
    'http://me:secret@127.0.0.1:1',
    'http://ledger.example',
  ])
    expect(() => ledgerTransport({ ledger })).not.toThrow()
})

test('a spend is relayed although the clock is slow and signatures end in 0 or 1', async () => {
  const [ann, { relay }] = [clientOf(net.sample.employer), relayer()]
  const [sign, now] = [ann.account.signTypedData, Date.now]
  vi.spyOn(Date, 'now').mockImplementation(() => now() - 7_200_000)
  vi.spyOn(ann.account, 'signTypedData').mockImplementation(async (typed) => {
    const given = await sign(typed)
    return concat([
      slice(given, 0, 64),
      numberToHex(hexToNumber(slice(given, 64)) - 27, { size: 1 }),
    ])
  })
  const before = await ann.getTokenBalance({ token })
  await ann.moveTokens({ token, kind: 'unwrap', amount: 100n, reference: 'odd', relay })
  expect(await ann.getTokenBalance({ token })).toBe(before - 100n)
})

test('a spend makes the same calls whether or not it needs what is pending', async () => {
  const ann = clientOf(net.sample.employer)
  const to = clientOf(at(net.sample.workers, 1)).account.address
  await ann.moveTokens({ token, kind: 'unwrap', amount: 1n, reference: 'settle' })
  for (const needsIt of [false, true]) {
    await ann.moveTokens({ token, kind: 'wrap', amount: 5n, reference: `more ${needsIt}` })
    const [amount, { calls, relay }] = [
      needsIt ? await ann.getTokenBalance({ token }) : 1n,
      relayer(),
    ]
    await ann.moveTokens({ token, kind: 'transfer', to, amount, reference: `${needsIt}`, relay })
    expect(calls).toEqual(['applyPending', 'confidentialTransfer', 'finalize'])
  }
})

test("a deposit goes through although another of the owner's takes its allowance", async () => {
  const [ann, twin] = [clientOf(net.sample.employer), clientOf(net.sample.employer)]
  const [before, sign] = [await ann.getTokenBalance({ token }), ann.account.signTransaction]
  // The twin's whole deposit lands right behind the approval, and before that is seen to be in a block.
  vi.spyOn(ann.account, 'signTransaction').mockImplementationOnce(async (transaction) => {
    const serializedTransaction = await sign(transaction)
    await twin.waitForTransactionReceipt({
      hash: await twin.sendRawTransaction({ serializedTransaction }),
    })
    await twin.moveTokens({ token, kind: 'wrap', amount: 20n, reference: 'twin' })
    return serializedTransaction
  })
  await ann.moveTokens({ token, kind: 'wrap', amount: 30n, reference: 'raced' })
  expect(await ann.getTokenBalance({ token })).toBe(before + 50n)
})

test.each(['wrap', 'transfer', 'unwrap'] as const)(
  'an unused address without its checksum gets no new %s',
  async (kind) => {
    const ann = clientOf(net.sample.employer)
    await ann.moveTokens({ token, kind: 'wrap', amount: 1n, reference: `for ${kind}` })
    const to = '0x6813Eb9362372EEF6200f3b1dbC3f819671cBA69'
    const order = { token, kind, amount: 1n, reference: kind, to: to.toLowerCase() as Hex } as const
    await expect(ann.moveTokens(order)).rejects.toThrow('has no checksum')
    expect(await ann.moveTokens({ ...order, to })).toEqual({ wasDoneBefore: false })
    expect(await ann.moveTokens(order)).toEqual({ wasDoneBefore: true })
  },
)
