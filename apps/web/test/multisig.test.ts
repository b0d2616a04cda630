/** A firm that a Safe runs, with two of three owners. The tests tell one story. */

import { ledgerChain, veilActions, waitForReceipt } from '@veilpay/sdk'
import { type Address, concat, createWalletClient, custom, type Hex, keccak256, slice } from 'viem'
import { generatePrivateKey, privateKeyToAccount, privateKeyToAddress } from 'viem/accounts'
import { beforeAll, expect, test } from 'vitest'
import { card, press, see } from './support/browser.ts'
import {
  act,
  apply,
  createFirm,
  deposit,
  enter,
  firmAbi,
  giveGas,
  pay,
  type Somebody,
  signIn,
  somebody,
  turnTo,
  veilpay,
} from './support/office.ts'
import { deploySafe, pageOfSafe, providerOf } from './support/safe.ts'
import { net, startForFile } from './support/stage.ts'
import { balancesOn, move } from './support/token.ts'

const [one, two, three, ann] = [somebody(), somebody(), somebody(), somebody()]
let safe: Address
let token: Address
let firm: Address

const asSafe = (signers: [Somebody, Somebody] = [one, two]) =>
  createWalletClient({
    account: safe,
    chain: ledgerChain(net.network),
    transport: custom(providerOf(safe, signers)),
  })

async function readerOfFirm() {
  const call = { address: firm, abi: firmAbi, functionName: 'summary' }
  const summary = await net.walletOf(one.key).readContract(call)
  return (summary as { officers: { reader: Address } }).officers.reader
}

startForFile()

beforeAll(async () => {
  await giveGas(one, two)
  safe = await deploySafe([one, two, three])
  token = (await veilpay(`fund --key funder.key ${safe} --dollars 90000`)).token
})

test("the SDK follows a Safe's transaction to the ledger, and sees that its call failed", async () => {
  const [{ network }, ledger] = [net, net.walletOf(one.key)]
  const wallet = asSafe().extend(veilActions({ network, ledger }))
  const { asset } = await wallet.verifyToken({ address: token })
  expect((await wallet.createToken({ asset })).creator).toBe(safe)
  const hash = await wallet.sendTransaction({ to: token, data: '0x12345678', gas: 100_000n })
  expect((await waitForReceipt(ledger, { hash, wallet })).status).toBe('reverted')
})

test('a Safe creates a firm and pays, and no signature that its service lists gives its reader', async () => {
  const { page, signatures } = await pageOfSafe(safe, [one, two])
  firm = await createFirm(page, { 'The token': token })
  expect(await deposit(page, '50000')).toContain('is final')
  expect(await apply(page, 'Hire', ['name,address,salary', `Ann,${ann.address},4000`])).toContain(
    'is hired',
  )
  expect(await pay(page, '2027-01', ['address,bonus', `${ann.address},0`])).toContain(
    'final and due',
  )
  expect(await act(page, 'Treasury', 'Release what is due')).toContain('is paid')
  expect((await veilpay(`payslip --payroll ${firm}`, ann)).amounts.net).toBe('2512.00')

  // As earlier releases derived it.
  const secretsOf = (it: Hex) => [keccak256(concat([safe, it])), keccak256(slice(it, 0, 64))]
  const listed = [...signatures, await asSafe().signTypedData(signIn())]
  expect(listed.flatMap(secretsOf).map(privateKeyToAddress)).not.toContain(await readerOfFirm())
})

test('two other owners open its books in another browser, pay, and withdraw what it withheld', async () => {
  const [{ page }, before] = [await pageOfSafe(safe, [one, three]), await readerOfFirm()]
  await press(card(await enter(page, firm), 'Open the books'), 'Sign')
  expect(await pay(page, '2027-02', ['name,address,bonus', `Ann,${ann.address},0`])).toContain(
    'final and due',
  )
  expect(await readerOfFirm()).not.toBe(before)
  expect(await act(page, 'Treasury', 'Release what is due')).toContain('is paid')
  await see(card(page, 'Treasury'), '$42,000.00')
  await turnTo(page, 'Settings')
  await press(page, 'Show balance')
  expect(await move(page, 'Withdraw', '976')).toBe('$976.00 withdrawn.')
  expect(await balancesOn(page)).toEqual(['$2,000.00', '$999,950,976.00'])
})

test('the SDK spends for a Safe, and a reference counts after a change of its reader', async () => {
  const ledger = net.walletOf(one.key)
  const wallet = asSafe().extend(veilActions({ network: net.network, ledger }))
  const at = { token: await wallet.verifyToken({ address: token }) }
  const rent = { ...at, kind: 'transfer', to: ann.address, amount: 5n, reference: 'rent' } as const
  await expect(wallet.moveTokens(rent)).rejects.toThrow('needs a `reader`')
  for (const wasDoneBefore of [false, true]) {
    const reader = privateKeyToAccount(generatePrivateKey())
    await expect(wallet.getTokenBalance({ ...at, reader })).rejects.toThrow('does not read')
    await wallet.setTokenReader({ ...at, reader })
    expect(await wallet.moveTokens({ ...rent, reader })).toEqual({ wasDoneBefore })
    expect(await wallet.getTokenBalance({ ...at, reader })).toBe(2_000_000_000n - 5n)
  }
})
