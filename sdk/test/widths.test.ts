/** An input of another width than the contract takes would count as zero, so it is never sent. */

import { readFileSync } from 'node:fs'
import {
  type Address,
  createClient,
  custom,
  encodeFunctionData,
  getContract,
  type Hex,
  http,
  walletActions,
} from 'viem'
import { privateKeyToAddress } from 'viem/accounts'
import { writeContract } from 'viem/actions'
import { afterAll, beforeAll, expect, test } from 'vitest'
import { veilActions, WrongWidthError } from '../src/index.ts'
import { artifact, inRepository, type Localnet, startLocalnet } from './support/localnet.ts'

const { abi, bytecode } = artifact('Tally')
let net: Localnet
let app: Address
/** Of the first release, which takes any bytes. */
let oldApp: Address

const wallet = () => net.walletOf(net.sample.employer.key)
const member = () => wallet().extend(veilActions({ network: net.network }))
const pledge = (input: Hex, address = app) => ({
  address,
  abi,
  functionName: 'contribute',
  args: [input],
})
const sent = () =>
  wallet().getTransactionCount({ address: wallet().account.address, blockTag: 'pending' })

/** A member whose ledger answers every simulation with this error. */
function memberWithoutSimulation(code: number) {
  const request = (call: { method: string }) =>
    call.method === 'eth_simulateV1'
      ? Promise.reject(Object.assign(new Error('no'), { code }))
      : wallet().request(call as never)
  const ledger = createClient({ transport: custom({ request }, { retryCount: 0 }) })
  return wallet().extend(veilActions({ network: net.network, ledger }))
}

beforeAll(async () => {
  net = await startLocalnet()
  const members = [net.sample.employer, ...net.sample.workers].map(({ key }) =>
    privateKeyToAddress(key),
  )
  const args = [net.network.contracts.decryption, members, 2n ** 63n]
  app = (await member().deployApp({ abi, bytecode, args })).address
  const old = readFileSync(inRepository('contracts/released/b170554/Tally.bin'), 'utf8').trim()
  oldApp = (await member().deployApp({ abi, bytecode: `0x${old.replace('0x', '')}`, args })).address
})
afterAll(() => net?.stop())

const cases = [1, 3, 8].flatMap((limbs) => ['new', 'old'].map((age) => [limbs, age] as const))

test.each(cases)('a pledge of %i limbs is refused however it is sent: %s', async (limbs, age) => {
  const [client, address] = [member(), age === 'old' ? oldApp : app]
  const { input } = await client.encryptInput({ app: address, value: 100n, limbs })
  await client.checkInputs({ app: address, limbs, inputs: [input] })
  const [call, before] = [pledge(input, address), await sent()]
  await expect(client.writeContract(call)).rejects.toEqual(new WrongWidthError(limbs, 4))

  const extendedLater = createClient({
    account: client.account,
    chain: client.chain,
    transport: http(),
  })
    .extend(veilActions({ network: net.network }))
    .extend(walletActions)
  const ways = [
    () => client.writeContract({ ...call, gas: 1_000_000n }),
    () => client.sendTransaction({ to: address, data: encodeFunctionData(call) }),
    () => writeContract(client, call),
    () => getContract({ address, abi, client }).write.contribute?.([input]),
    () => extendedLater.writeContract(call),
  ]
  for (const send of ways) await expect(send()).rejects.toThrow('the contract takes 4')
  expect(await sent()).toBe(before)
})

test('with no simulation, a new contract still takes no pledge of another width or sender', async () => {
  const client = memberWithoutSimulation(-32601)
  for (const [mistake, refusal] of [
    [{ limbs: 3 }, 'WrongWidth'],
    [{ limbs: 4, sender: app }, 'ForeignInput'],
  ] as const) {
    const { input } = await client.encryptInput({ app, value: 100n, ...mistake })
    await expect(client.writeContract(pledge(input))).rejects.toThrow(refusal)
    const hash = await client.writeContract({ ...pledge(input), gas: 1_000_000n })
    expect((await client.waitForTransactionReceipt({ hash })).status).toBe('reverted')
  }
})

test('a simulation that fails sends nothing, and a ledger that has none still takes a pledge', async () => {
  const { input } = await member().encryptInput({ app, value: 100n, limbs: 4 })
  const before = await sent()
  await expect(memberWithoutSimulation(-32005).writeContract(pledge(input))).rejects.toThrow(
    'limit',
  )
  expect(await sent()).toBe(before)

  const hash = await memberWithoutSimulation(-32601).writeContract(pledge(input))
  const verdicts = await member().judgeInputs(await member().waitForTransactionReceipt({ hash }))
  expect(verdicts).toMatchObject([{ rejected: false }])
  await expect(member().writeContract(pledge(input))).rejects.toThrow('NotInvited')
})

test.each([-32001, -32000])(
  'a simulation that is refused with %i is done without',
  async (code) => {
    const { input } = await member().encryptInput({ app, value: 100n, limbs: 4 })
    const hash = await memberWithoutSimulation(code).writeContract(
      pledge(input, wallet().account.address),
    )
    expect((await member().waitForTransactionReceipt({ hash })).status).toBe('success')
  },
)
