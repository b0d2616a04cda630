/** What the pages of a firm that has moved still need of the old one. The tests tell one story. */

import { writeFileSync } from 'node:fs'
import { join } from 'node:path'
import type { Page } from 'playwright-core'
import type { Address } from 'viem'
import { expect, test } from 'vitest'
import { card, press, see, upload } from './support/browser.ts'
import {
  act,
  deposit,
  enter,
  giveGas,
  oldVeilpay,
  openOffice,
  pageOf,
  type Somebody,
  savedBy,
  somebody,
  turnTo,
  veilpay,
} from './support/office.ts'
import { net, startForFile } from './support/stage.ts'

const [boss, heir, approver] = [somebody(), somebody(), somebody()]
const [ann, taxman] = [somebody(), somebody()]
const SECOND = 'Second approval'
let firm: Address

const run = (line: string, who = boss) => veilpay(`${line} --payroll ${firm}`, who)
const visit = async (who: Somebody, path?: string) => enter((await pageOf(who)).page, firm, path)

async function changeKeys(page: Page, next: Somebody, button: string) {
  const theirs = await visit(next)
  await press(theirs, button)
  const code = await card(theirs, 'Take office').getByRole('status').innerText()
  await turnTo(page, 'Settings')
  await page.getByLabel('Their code').fill(code)
  await press(page, 'Change the keys')
}

async function approveAndSend(page: Page, request: string) {
  const theirs = await visit(approver)
  await upload(card(theirs, SECOND), 'request.json', request)
  const approved = await savedBy(theirs, () => press(theirs, 'Check and approve'))
  await turnTo(page, 'Pay')
  await upload(card(page, SECOND), 'approved.json', approved)
  await press(page, 'Approve and send')
}

startForFile()

test('a move on the page carries a deficit, and a deposit from before it is not made again', async () => {
  await giveGas(boss, heir)
  writeFileSync(join(net.dir, 'staff.csv'), `address,salary\n${ann.address},5000`)
  writeFileSync(join(net.dir, 'pay.csv'), `address,bonus\n${ann.address},100`)
  const rates = '--federal 20 --state 5 --social 10 --retirement 5'
  firm = (await oldVeilpay(`payroll create --year 2027 ${rates}`, boss)).payroll
  const before = (line: string) => oldVeilpay(`payroll ${line} --payroll ${firm}`, boss)
  await before('fund 10000 --reference first')
  await before('hire staff.csv')
  await before('pay pay.csv --run 1 --period 2027-12')
  await run('payroll year 2028 --yes')
  await before(`rates ${rates.replace('retirement 5', 'retirement 6')}`)
  await before('pay pay.csv --run 2 --period 2028-01')

  const old = await visit(boss)
  await old.getByLabel("The firm's name").fill('Crumb & Co')
  await old.getByLabel('Everyone is paid').fill('2082-01-31')
  expect(await act(old, 'Move this firm', 'Move')).toContain('tax year 2028')
  await old.getByLabel('Everyone is paid').fill('2028-01-31')
  expect(await act(old, 'Move this firm', 'Move')).toContain('has moved')
  firm = (await run('payroll move --paid-until 2028-01-31')).payroll

  const { page } = await openOffice(boss, firm)
  await turnTo(page, 'Pay')
  await card(page, 'Treasury').getByLabel('Its reference').fill('first')
  expect(await deposit(page, '10000')).toContain('was made before')
  expect((await run('payroll treasury')).treasury).toBe('-200.00')
})

test('a year from before the move has whole statements, and is granted only with the approver', async () => {
  const { page } = await openOffice(boss, firm)
  await turnTo(page, 'Reports')
  await card(page, 'Year-end statements').getByLabel('Tax year').selectOption('2027')
  await press(page, 'Open the statements')
  expect(await savedBy(page, () => press(page, 'Export the statements'))).toContain(
    ',5100.00,1020.00,255.00,510.00,255.00,0.00,0.00,0.00,3060.00',
  )

  await changeKeys(page, approver, 'Become the second approver')
  await see(page, 'Every change also needs the approval')
  await turnTo(page, 'Reports')
  await card(page, 'Auditors and tax authorities').getByLabel('Tax year').selectOption('2027')
  await page.getByLabel("outsider's address").fill(taxman.address)
  const request = await savedBy(page, () => press(page, "Grant each worker's taxes"))
  const taxes = () => run(`payroll taxes ${ann.address} --year 2027`, taxman)
  await expect(taxes()).rejects.toThrow('has not granted')
  await approveAndSend(page, request)
  await see(page, 'It is done, and final')
  expect((await taxes()).gross).toBe('5100.00')
})

test('the worker is told of a read of its pay from before the move', async () => {
  const page = await visit(ann, 'worker')
  await press(page, 'Look up')
  await see(card(page, 'Who has asked to read my data').getByRole('list'), 'taxes of 2027')
})

test('after a handover the new key has the statements from before the move', async () => {
  const { page } = await openOffice(boss, firm)
  await turnTo(page, 'Settings')
  await approveAndSend(page, await savedBy(page, () => press(page, 'Do without a second approver')))
  await card(page, SECOND).waitFor({ state: 'detached' })
  await changeKeys(page, heir, "employer's new key")
  await see(page, "You are not this firm's employer")

  const { page: next } = await openOffice(heir, firm)
  await turnTo(next, 'Reports')
  await press(next, 'Open the statements')
  await see(card(next, 'Year-end statements'), '$5,100.00')
})

test('after a recovery the year to date still has the pay from before the move', async () => {
  const spare = somebody()
  await run('payroll fund 10000 --reference second', heir)
  await run('payroll pay pay.csv --period 2028-02', heir)
  const own = await visit(ann, 'worker')
  await own.getByLabel('Recovery address').fill(spare.address)
  expect(await act(own, 'In case you lose your key', 'Name it')).toContain('is now your')
  await run(`recovery use ${ann.address}`, spare)

  const page = await visit(spare, 'worker')
  await press(page, 'Open payslip')
  await see(card(page, 'Payslip'), '$10,200.00')
})
