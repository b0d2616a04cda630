/** Money between a wallet, the treasury and its owner is shown, and moves only as it was shown. The tests tell one story. */

import { writeFileSync } from 'node:fs'
import { join } from 'node:path'
import type { Page } from 'playwright-core'
import type { Address } from 'viem'
import { expect, test } from 'vitest'
import { card, installWallet, press, see, upload } from './support/browser.ts'
import {
  act,
  deposit,
  enter,
  giveGas,
  openOffice,
  outcomeOf,
  pageOf,
  savedBy,
  somebody,
  veilpay,
} from './support/office.ts'
import { browser, net, startForFile } from './support/stage.ts'

const [boss, cfo, ann] = [somebody(), somebody(), somebody()]
const SECOND = 'Second approval'
let firm: Address

const run = (line: string, as = boss) => veilpay(`payroll ${line} --payroll ${firm}`, as)

async function takeBack(page: Page, dollars: string) {
  await page.getByLabel('Deposit, in dollars').fill(dollars)
  return act(page, 'Treasury', 'Take that much back')
}

startForFile()

test('a deposit that was interrupted is shown, and repeating it finishes it', async () => {
  const { token } = await veilpay(`fund --key funder.key ${boss.address} --dollars 90000`)
  const rates = '--federal 20 --state 0 --social 0 --retirement 0'
  firm = (await veilpay(`payroll create --token ${token} --year 2027 ${rates}`, boss)).payroll
  const { page } = await openOffice(boss, firm)
  await page.getByLabel('Its reference').fill('may')
  expect(await deposit(page, '50000')).toContain('is final')
  await veilpay(`token deposit 7000 --to ${firm} --token ${token} --reference half`, boss)
  await see(page, '$7,000.00 was sent to the firm')
  await page.getByLabel('Its reference').fill('may')
  expect(await deposit(page, '50000')).toContain('had left your wallet before')
  await see(card(page, 'Treasury'), '$57,000.00')
})

test('a withdrawal that waits is shown, and can be replaced or called off', async () => {
  const { page } = await openOffice(boss, firm)
  expect(await takeBack(page, '56000')).toContain('not paid yet')
  expect(await takeBack(page, '5600')).toContain('not paid yet')
  await see(page, 'A withdrawal of $5,600.00')
  expect(await act(page, 'Treasury', 'Call it off')).toContain('called off')
  expect((await run('treasury')).treasury).toBe('57000.00')
})

test('a question that was left open releases nothing that it did not name', async () => {
  writeFileSync(join(net.dir, 'ann.csv'), `address,salary,bonus\n${ann.address},4000,0\n`)
  await run('hire ann.csv --yes')
  await run('pay ann.csv --period 2027-01 --hold --yes')
  const page = await browser.newPage()
  await installWallet(page, net, boss.key)
  await enter(page, firm)
  const asked = page.waitForEvent('dialog')
  const pressed = press(page, 'Release what is due')
  const question = await asked
  expect(question.message()).toMatch(/^Release \$4,000\.00\?.*1 payment for 2027-01-01/s)
  await run('pay ann.csv --period 2027-02 --hold --yes')
  await question.accept()
  await pressed
  expect(await outcomeOf(card(page, 'Treasury'))).toContain('has changed meanwhile')
  expect((await run('register --period 2027-01'))[0].status).toBe('due')

  page.on('dialog', (dialog) => dialog.accept())
  await press(page, 'Release what is due')
  await see(page, 'All that was due is paid')
  await run('pay ann.csv --period 2027-03 --hold --yes')
  await see(page, '1 run due')
  expect(await page.getByText('All that was due is paid').count()).toBe(0)
})

test('an approved withdrawal is not called done while it waits, and its approver can cancel it', async () => {
  await giveGas(cfo)
  const officers = `--employer ${boss.address} --approver ${cfo.address}`
  await run(`officers ${officers} --consent ${await run(`consent ${officers}`, cfo)}`)
  const { page } = await openOffice(boss, firm)
  const second = await enter((await pageOf(cfo)).page, firm)
  const request = await savedBy(page, () => takeBack(page, '700'))
  await upload(card(second, SECOND), 'request.json', request)
  const approved = await savedBy(second, () => press(second, 'Check and approve'))
  const drop = async (at: Page, button: string) => {
    await upload(card(at, SECOND), 'approved.json', approved)
    return act(at, SECOND, button)
  }
  expect(await drop(page, 'Approve and send')).toContain('not paid yet')
  expect(await drop(second, 'Stop what is not paid out yet')).toContain('called off')
  await see(card(page, SECOND), 'has since been paid out, or called off')
  await upload(card(page, SECOND), 'approved.json', approved)
  await see(page, 'was cancelled afterwards')
  expect(await page.getByRole('button', { name: 'Approve and send' }).count()).toBe(0)
  expect((await run('treasury')).treasury).toBe('45000.00')

  await upload(
    card(second, SECOND),
    'request.json',
    await savedBy(page, () => takeBack(page, '800')),
  )
  await upload(
    card(page, SECOND),
    'approved.json',
    await savedBy(second, () => press(second, 'Check and approve')),
  )
  expect(await act(page, SECOND, 'Approve and send')).toContain('not paid yet')
  expect(await act(page, 'Treasury', 'Call it off')).toContain('called off')
  await run('release', cfo)
  expect((await run('register --period 2027-03'))[0].status).toBe('paid')
})

test('a tab that is closed after each transaction of a deposit loses nothing, and doubles nothing', async () => {
  const clerk = somebody()
  const { token } = await veilpay(`fund --key funder.key ${clerk.address} --dollars 90000`)
  const rates = '--federal 20 --state 0 --social 0 --retirement 0'
  firm = (await veilpay(`payroll create --token ${token} --year 2027 ${rates}`, clerk)).payroll
  // The allowance, and then the deposit.
  for (let tab = 0; tab < 2; tab++) {
    let hasSent = false
    const afterSending = () => {
      hasSent = true
      return new Promise<void>(() => {})
    }
    const { page } = await openOffice(clerk, firm, { afterSending })
    await page.getByLabel('Deposit, in dollars').fill('30000')
    await press(card(page, 'Treasury'), 'Deposit')
    await expect.poll(() => hasSent).toBe(true)
    await page.goto('about:blank')
  }
  const { page } = await openOffice(clerk, firm)
  expect(await deposit(page, '30000')).toContain('is final')
  expect((await run('treasury', clerk)).treasury).toBe('30000.00')
  expect(JSON.stringify(await veilpay(`token balance --token ${token}`, clerk))).toContain(
    '"60000.00"',
  )
})
