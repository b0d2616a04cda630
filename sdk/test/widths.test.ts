/** An input of another width than the contract takes would count as zero, so it is never sent. */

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
import { artifact, type Localnet, startLocalnet } from './support/localnet.ts'

const { abi, bytecode } = artifact('Tally')
let net: Localnet
let app: Address

const wallet = () => net.walletOf(net.sample.employer.key)
const member = () => wallet().extend(veilActions({ network: net.network }))
const pledge = (input: Hex) => ({ address: app, abi, functionName: 'contribute', args: [input] })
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
})
afterAll(() => net?.stop())

test.each([1, 3, 8])('a pledge of %i limbs is refused however it is sent', async (limbs) => {
  const client = member()
  const { input } = await client.encryptInput({ app, value: 100n, limbs })
  await client.checkInputs({ app, limbs, inputs: [input] })
  const [call, before] = [pledge(input), await sent()]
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
    () => client.sendTransaction({ to: app, data: encodeFunctionData(call) }),
    () => writeContract(client, call),
    () => getContract({ address: app, abi, client }).write.contribute?.([input]),
    () => extendedLater.writeContract(call),
  ]
  for (const send of ways) await expect(send()).rejects.toThrow('the contract takes 4')
  expect(await sent()).toBe(before)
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
