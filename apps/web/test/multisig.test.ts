/** A firm that a Safe runs, with two of three owners. The tests tell one story. */

import { ledgerChain, veilActions, waitForReceipt } from '@veilpay/sdk'
import type { Page } from 'playwright-core'
import {
  type Address,
  concat,
  createWalletClient,
  custom,
  keccak256,
  slice,
  zeroAddress,
} from 'viem'
import { privateKeyToAccount } from 'viem/accounts'
import { beforeAll, expect, test } from 'vitest'
import { card, press, see } from './support/browser.ts'
import { foundFirm } from './support/clerk.ts'
import {
  act,
  apply,
  askToCreate,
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
import { deploySafe, installSafe, providerOf } from './support/safe.ts'
import { browser, net, startForFile } from './support/stage.ts'
import { balancesOn } from './support/token.ts'

// In this order, the signature of each pair that has the first begins alike.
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

async function takeOffice(page: Page) {
  await press(page, "employer's new key")
  await page
    .getByLabel('Their code')
    .fill(await card(page, 'Take office').getByRole('status').innerText())
  await press(page, 'Change the keys')
  await card(page, 'Pay run').waitFor()
}

const asSafe = () =>
  createWalletClient({
    account: safe,
    chain: ledgerChain(net.network),
    transport: custom(providerOf(safe, [one, two])),
  })

const domainOf = (verifyingContract: Address) => ({
  name: 'Veilpay',
  version: '1',
  chainId: net.network.chainId,
  verifyingContract,
})

/** As 0.2.0 derived it: from the first owner's signature alone. */
async function earlierReader() {
  const signature = await asSafe().signTypedData(signIn())
  return privateKeyToAccount(keccak256(slice(signature, 0, 64)))
}

async function balanceOn(page: Page) {
  await press(page, 'Show balance')
  return (await balancesOn(page))[0]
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

test('a Safe that signs on the chain gets no reader, since anybody could derive it', async () => {
  const page = await browser.newPage()
  await installSafe(page, safe, [one, two], true)
  await askToCreate(page)
  await see(page.getByRole('alert'), 'signs on the chain')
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

test('another pair of owners, whose signature begins alike, takes its books over and pays', async () => {
  const page = await enter(await pageWith(one, three), firm)
  await see(page, 'does not give the key that reads for this firm')
  await takeOffice(page)
  expect(await pay(page, '2027-02', ['name,address,bonus', `Ann,${ann.address},0`])).toContain(
    'final and due',
  )
  expect(await act(page, 'Treasury', 'Release what is due')).toContain('is paid')
  await see(card(page, 'Treasury'), '$42,000.00')
})

const read = (address: Address, functionName: string, ...args: unknown[]) =>
  net.walletOf(one.key).readContract({ address, abi: firmAbi, functionName, args })

test("a new reader says that its tokens are the Safe's before it pays anything", async () => {
  const page = await enter(await pageWith(two, three), firm)
  await takeOffice(page)
  await expect
    .poll(async () => ((await read(firm, 'purses')) as [boolean])[0], { timeout: 30_000 })
    .toBe(true)
})

test('a reader of 0.2.0, which one owner can derive, still opens the books, and is replaced with its money', async () => {
  const [clerk, reader] = [await foundFirm(somebody()), (await earlierReader()).address]
  await clerk.run(`withdraw 300 --reference out --to ${reader}`)
  const { termsVersion } = (await read(clerk.firm, 'summary')) as { termsVersion: bigint }
  const consent = await asSafe().signTypedData({
    domain: domainOf(clerk.firm),
    types: {
      PayrollOffice: [
        { name: 'employer', type: 'address' },
        { name: 'approver', type: 'address' },
        { name: 'reader', type: 'address' },
        { name: 'termsVersion', type: 'uint64' },
      ],
    },
    primaryType: 'PayrollOffice',
    message: { employer: safe, approver: zeroAddress, reader, termsVersion },
  })
  await clerk.run(`officers --employer ${safe} --consent ${concat([safe, reader, consent])}`)

  const page = await enter(await pageWith(one, two), clerk.firm)
  await see(card(page, 'Treasury'), '$99,700.00')
  await see(page, 'others may have it')
  await press(page, 'Replace that key')
  await takeOffice(page)
  await turnTo(page, 'Settings')
  expect(await balanceOn(page)).toBe('$300.00')
  expect(await page.getByText('others may have it').count()).toBe(0)
})

test("a worker's reader of 0.2.0 is declared at its next visit, and replaced with its money", async () => {
  const [clerk, reader] = [await foundFirm(somebody()), await earlierReader()]
  await clerk.run('hire rows.csv --yes', 'address,salary', `${safe},1000`)
  const consent = await reader.signTypedData({
    domain: domainOf(clerk.firm),
    types: { PayrollReader: ['account', 'owner'].map((name) => ({ name, type: 'address' })) },
    primaryType: 'PayrollReader',
    message: { account: safe, owner: safe },
  })
  const args = [safe, reader.address, zeroAddress, consent]
  await asSafe().writeContract({ address: clerk.firm, abi: firmAbi, functionName: 'setKeys', args })
  await clerk.run('pay rows.csv --period 2027-01 --yes', 'address,bonus', `${safe},0`)

  const page = await enter(await pageWith(one, two), clerk.firm, 'worker')
  await press(card(page, 'Open your pay'), 'Sign')
  expect(await act(page, 'Pay to collect', 'Collect my pay')).toBe('$650.00 collected.')
  const [, declared] = (await read(clerk.firm, 'keysOf', safe)) as [Address, Address[]]
  expect(declared).toContain(reader.address)
  const more = card(page, "More, with your wallet's new key")
  await press(more, 'Show balance')
  await see(more, '$300.00')
  await press(page, 'Replace that key')
  await page.getByText('others may have it').waitFor({ state: 'detached' })
  // With the $300.00 that its own firm has.
  expect(await balanceOn(page)).toBe('$950.00')
})
