/** Who can act for a new firm and for its workers, and with which wallets. The tests tell one story. */

import type { Page } from 'playwright-core'
import { type Address, toFunctionSelector } from 'viem'
import { privateKeyToAddress } from 'viem/accounts'
import { expect, test } from 'vitest'
import { artifact, type Person } from '../../../sdk/test/support/localnet.ts'
import { formatMicros, microsOf } from '../src/format.ts'
import { card, press, see, upload } from './support/browser.ts'
import { deployWallet } from './support/contract-wallet.ts'
import { installMetaMask } from './support/metamask.ts'
import {
  act,
  apply,
  askToCreate,
  choosePay,
  createFirm,
  deposit,
  enter,
  expectOffice,
  giveGas,
  openOffice,
  outcomeOf,
  pageOf,
  pay,
  type Somebody,
  savedBy,
  send,
  somebody,
  turnTo,
  veilpay,
} from './support/office.ts'
import { edited } from './support/secrets.ts'
import { browser, net, startForFile } from './support/stage.ts'

const [boss, heir, approver] = [somebody(), somebody(), somebody()]
const [ann, annsSpare, bob] = [somebody(), somebody(), somebody()]
const SECOND = 'Second approval'
let firm: Address
const AGREE = toFunctionSelector('setSponsorship(address,bool)')
let bobsWallet: Address

const file = (bonus: string) => ['address,bonus', `${ann.address},${bonus}`, `${bobsWallet},`]
const visit = async (who: Somebody, path?: string) => enter((await pageOf(who)).page, firm, path)

async function codeFrom(page: Page, button: string) {
  await press(page, button)
  return card(page, 'Take office').getByRole('status').innerText()
}

async function countersign(page: Page, request: string) {
  await upload(card(page, SECOND), 'request.json', request)
  return savedBy(page, () => press(page, 'Check and approve'))
}

async function finish(page: Page, approved: string) {
  await turnTo(page, 'Pay')
  await upload(card(page, SECOND), 'approved.json', approved)
  await press(page, 'Approve and send')
}

startForFile()

test('a wallet that signs differently each time creates no firm, since it could not open it again', async () => {
  await giveGas(boss, heir, ann, annsSpare, bob)
  const { page, prompts } = await pageOf(boss, { signsAtRandom: true })
  await askToCreate(page)
  await see(page, 'signs differently each time')
  expect(prompts).not.toContain('eth_sendTransaction')
})

test('a second try to create a firm does not ask again for the agreement that the first gave', async () => {
  const { page } = await pageOf(annsSpare)
  await page.goto('/#/employer')
  await page.evaluate(`{
    const ask = window.askWallet
    window.agreements = 0
    window.askWallet = async (call) => {
      const result = await ask(call)
      const agrees = call.method === 'eth_sendTransaction' && call.params[0].data?.startsWith('${AGREE}')
      if (agrees && ++window.agreements === 1) throw { code: -32603, message: 'no answer' }
      return result
    }
  }`)
  await askToCreate(page)
  await page.getByRole('alert').waitFor()
  // Once this later transaction is in a block, so is the agreement.
  await giveGas(somebody())
  await press(page, /^Create with/)
  await card(page, 'Pay run').waitFor()
  expect(await page.evaluate('window.agreements')).toBe(1)
})

test('a clerk with MetaMask creates a firm, hires and pays', async () => {
  bobsWallet = await deployWallet(bob)
  await giveGas({ address: bobsWallet })
  const page = await browser.newPage()
  page.on('dialog', (dialog) => dialog.accept())
  const prompts = await installMetaMask(page, boss.key, async () => {})
  firm = await createFirm(page)
  expect(await deposit(page, '100000')).toContain('final')
  const staff = [
    'name,address,salary,limit',
    `Ann,${ann.address},4000,500`,
    `Bob,${bobsWallet},3000,`,
  ]
  expect(await apply(page, 'Hire', staff)).toContain('is hired')
  prompts.length = 0
  expect(await pay(page, '2027-01', file('100'))).toContain('final and due')
  expect(prompts.length).toBeLessThanOrEqual(2)
  expect(await act(page, 'Treasury', 'Release what is due')).toContain('is paid')
})

test('a worker whose wallet is a contract opens its payslip', async () => {
  const { page } = await pageOf(bob, { contract: bobsWallet })
  await enter(page, firm, 'worker')
  await see(page, 'Your wallet is a contract')
  await press(card(page, 'Open your pay'), 'Sign')
  await press(page, 'Open payslip')
  await see(page, '$1,884.00')
  await see(page, 'Crumb & Co · Bob')
})

test('a worker who has lost her key moves to the address that she named, with her payslips and her debt', async () => {
  const page = await visit(ann, 'worker')
  await press(page, 'Show headroom')
  await page.getByLabel('Amount of the advance').fill('80')
  expect(await act(page, 'Advance', 'Take advance')).toContain('advanced')
  const later = await visit(annsSpare, 'worker')
  await later.getByLabel('The lost address').fill(ann.address)
  expect(await act(later, 'Have you lost a key?', 'Take over')).toContain('does not act for')
  await page.getByLabel('Recovery address').fill(annsSpare.address)
  expect(await act(page, 'In case you lose your key', 'Name it')).toContain('is now your')

  await press(later, 'Take over')
  await press(later, 'Open payslip')
  await see(later, '$2,574.80')
  await press(later, 'Show what I owe')
  await see(later, 'You owe $80.00')
  await see(page, 'has taken over')
})

test('with a second approver, only what that approver was shown can be sent', async () => {
  const second = await visit(approver)
  const code = await codeFrom(second, 'Become the second approver')
  const { page } = await openOffice(boss, firm)
  await turnTo(page, 'Settings')
  const [employer, , reader, ...rest] = code.split('-')
  await page
    .getByLabel('Their code')
    .fill([employer, approver.address, bob.address, ...rest].join('-'))
  expect(await act(page, 'Keys', 'Change the keys')).toContain('to another key')
  expect(reader).not.toBe(bob.address)
  await page.getByLabel('Their code').fill(code)
  expect(await act(page, 'Keys', 'Change the keys')).toContain('are changed')
  await see(page, 'also needs the approval of')

  await choosePay(page, '2027-02', file('777.77'))
  const request = await savedBy(page, () => send(page, 'Pay run'))
  expect(await outcomeOf(card(page, 'Pay run'))).toContain('Nothing was sent yet')
  expect(request).not.toContain('777.77')
  await finish(page, request)
  expect(await outcomeOf(card(page, SECOND))).toContain('has not signed')

  await upload(card(second, SECOND), 'pay.csv', 'address,bonus')
  await see(second, 'is not a request')
  await upload(
    card(second, SECOND),
    'request.json',
    await edited(approver, request, '777.77', '7.77'),
  )
  await see(second, 'does not do what it says')
  expect(await second.getByText('7.77').count()).toBe(0)
  const approved = await countersign(second, request)
  await upload(
    card(page, SECOND),
    'approved.json',
    await edited(approver, approved, '777.77', '7.77'),
  )
  await see(page, 'does not do what it says')
  expect(await page.getByRole('button', { name: 'Approve and send' }).count()).toBe(0)
  await finish(page, approved)
  expect(await outcomeOf(card(page, SECOND))).toContain('It is done')
  await see(card(page, 'Totals'), '$7,777.77')

  const worker = await visit(annsSpare, 'worker')
  await press(worker, 'Open payslip')
  await see(worker, '$8,877.77')
  await see(worker, '-$80.00')
})

test('the firm moves to a new key, a contract wallet, which opens its names and books', async () => {
  const contract = await deployWallet(heir)
  await giveGas({ address: contract })
  const next = await enter((await pageOf(heir, { contract })).page, firm)
  const second = await visit(approver)
  await second.getByLabel("new employer's code").fill(await codeFrom(next, "employer's new key"))
  const code = await codeFrom(second, 'Agree to the new employer')
  const { page } = await openOffice(boss, firm)
  await turnTo(page, 'Settings')
  await page.getByLabel('Their code').fill(code)
  const request = await savedBy(page, () => press(page, 'Change the keys'))
  await finish(page, await countersign(second, request))
  await see(page, "You are not this firm's employer")

  await expectOffice(next)
  await see(card(next, 'Totals'), '$7,777.77')
  await turnTo(next, 'Settings')
  const alone = await savedBy(next, () => press(next, 'Do without a second approver'))
  await finish(next, await countersign(second, alone))
  await card(next, SECOND).waitFor({ state: 'detached' })
  expect(await pay(next, '2027-03', file('1'))).toContain('final and due')
  await press(next, "Open the period's register")
  await see(card(next, 'Totals'), 'Ann')
})

test("after a move the year to date includes the old firm's, and a revocation reaches both", async () => {
  const [employer, ada] = [net.sample.employer, net.sample.workers[0] as Person].map(({ key }) => ({
    key,
    address: privateKeyToAddress(key),
  })) as [Somebody, Somebody]
  const old = net.sample.payroll
  const run = (line: string, as = employer) => veilpay(`${line} --payroll ${old}`, as)
  await run(`payroll grant-auditor ${approver.address} --run 1`)
  const before = (await run('payslip', ada)).year_to_date.gross
  firm = (await run('payroll move --paid-until 2027-01-31 --name Acme')).payroll

  const { page } = await openOffice(employer, firm)
  const february = ['address,gross,net', `${ada.address},1000,1000`]
  expect(await pay(page, '2027-02', february)).toContain('final and due')
  await turnTo(page, 'Reports')
  await press(page, 'Open the statements')
  await see(card(page, 'Year-end statements'), formatMicros(microsOf(before) + microsOf('1000')))
  await page.getByLabel("outsider's address").fill(approver.address)
  const outsiders = 'Auditors and tax authorities'
  expect(await act(page, outsiders, 'Take back all')).toContain('may no longer read')
  const held = { address: old, functionName: 'disclosedTo', args: [approver.address] }
  expect(await net.walletOf(ada.key).readContract({ ...artifact('Payroll'), ...held })).toBe(0n)

  const worker = await visit(ada, 'worker')
  await press(worker, 'Open payslip')
  await see(worker, formatMicros(microsOf(before) + microsOf('1000')))
  await worker.getByRole('link', { name: 'the old firm' }).click()
  await press(worker, /^Connect/)
  await press(worker, 'Open payslip')
  await see(worker, formatMicros(microsOf(before)))
})
