/** A firm that a Safe runs, with two of three owners. The tests tell one story. */

import { ledgerChain, veilActions, waitForReceipt } from '@veilpay/sdk'
import { type Address, createWalletClient, custom } from 'viem'
import { beforeAll, expect, test } from 'vitest'
import { card, press, see } from './support/browser.ts'
import {
  act,
  apply,
  createFirm,
  deposit,
  enter,
  giveGas,
  pay,
  type Somebody,
  somebody,
  veilpay,
} from './support/office.ts'
import { deploySafe, installSafe, providerOf } from './support/safe.ts'
import { browser, net, startForFile } from './support/stage.ts'

// In this order, each pair's signature begins with another owner's.
const [one, two, three] = [somebody(), somebody(), somebody()].sort((a, b) =>
  BigInt(a.address) < BigInt(b.address) ? -1 : 1,
) as [Somebody, Somebody, Somebody]
const ann = somebody()
let safe: Address
let token: Address
let firm: Address

async function pageWith(...signers: [Somebody, Somebody]) {
  const page = await browser.newPage()
  page.on('dialog', (dialog) => dialog.accept())
  await installSafe(page, safe, signers)
  return page
}

startForFile()

beforeAll(async () => {
  await giveGas(one, two)
  safe = await deploySafe([one, two, three])
  token = (await veilpay(`fund --key funder.key ${safe} --dollars 90000`)).token
})

test("the SDK follows a Safe's transaction to the ledger, and sees that its call failed", async () => {
  const [{ network }, ledger] = [net, net.walletOf(one.key)]
  const transport = custom(providerOf(safe, [one, two]))
  const wallet = createWalletClient({
    account: safe,
    chain: ledgerChain(network),
    transport,
  }).extend(veilActions({ network, ledger }))
  const { asset } = await wallet.verifyToken({ address: token })
  expect((await wallet.createToken({ asset })).creator).toBe(safe)
  const hash = await wallet.sendTransaction({ to: token, data: '0x12345678', gas: 100_000n })
  expect((await waitForReceipt(ledger, { hash, wallet })).status).toBe('reverted')
})

test('a Safe creates a firm, deposits, hires and pays', async () => {
  const page = await pageWith(one, two)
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
})

test('two other owners, whose signature is another, take its books over and pay', async () => {
  const page = await enter(await pageWith(two, three), firm)
  await see(page, 'does not give the key that reads for this firm')
  await press(page, "employer's new key")
  await page
    .getByLabel('Their code')
    .fill(await card(page, 'Take office').getByRole('status').innerText())
  await press(page, 'Change the keys')
  await card(page, 'Pay run').waitFor()
  expect(await pay(page, '2027-02', ['name,address,bonus', `Ann,${ann.address},0`])).toContain(
    'final and due',
  )
  expect(await act(page, 'Treasury', 'Release what is due')).toContain('is paid')
  await see(card(page, 'Treasury'), '$42,000.00')
})
