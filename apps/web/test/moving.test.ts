/** A clerk moves a firm of the first release on the page, and then pays money from the new one. */

import { writeFileSync } from 'node:fs'
import { join } from 'node:path'
import { expect, test } from 'vitest'
import { card, press, see } from './support/browser.ts'
import {
  act,
  deposit,
  enter,
  expectOffice,
  giveGas,
  oldVeilpay,
  outcomeOf,
  pageOf,
  pay,
  savedBy,
  somebody,
  turnTo,
  veilpay,
} from './support/office.ts'
import { net, startForFile } from './support/stage.ts'

const MOVE = 'Move this firm'

startForFile()

test('an old firm moves once its debts are repaid, gets a token, and reports the whole year', async () => {
  const [boss, ann, bob, taxman] = [somebody(), somebody(), somebody(), somebody()]
  await giveGas(boss, ann)
  const bonuses = ['address,bonus', `${ann.address},100`, `${bob.address},0`]
  const staff = ['address,salary,limit', `${ann.address},5000,1000`, `${bob.address},3000,`]
  writeFileSync(join(net.dir, 'staff.csv'), staff.join('\n'))
  writeFileSync(join(net.dir, 'pay.csv'), bonuses.join('\n'))
  const rates = '--federal 20 --state 5 --social 10 --retirement 5'
  const { payroll: old } = await oldVeilpay(`payroll create --year 2027 ${rates}`, boss)
  const inOld = (line: string, who = boss) => veilpay(`${line} --payroll ${old}`, who)
  const before = (line: string, who = boss) => oldVeilpay(`${line} --payroll ${old}`, who)
  await before('payroll fund 100000')
  await before('payroll hire staff.csv')
  await before('payroll pay pay.csv --run 1 --period 2027-01')
  await before('advance 300', ann)

  const { page, prompts } = await pageOf(boss)
  const questions: string[] = []
  page.on('dialog', (dialog) => questions.push(dialog.message()))
  await enter(page, old)
  await page.getByLabel("The firm's name").fill('Crumb & Co')
  const paidUntil = (day: string) => page.getByLabel('Everyone is paid').fill(day)
  prompts.length = 0
  await paidUntil('2027-01-30')
  expect(await act(page, MOVE, 'Move')).toContain('has paid for days up to 2027-01-31')
  expect(prompts).toEqual([])
  await paidUntil('2027-02-10')
  expect(await act(page, MOVE, 'Move')).toContain('1 of the staff owe')
  expect(questions).toEqual([expect.stringContaining('periods end on 2027-01-31')])
  await expect(inOld('advance 1', ann)).rejects.toThrow('nothing can be drawn')
  await inOld('payroll pay pay.csv --run 2 --period 2027-02')

  await paidUntil('2027-02-28')
  await press(card(page, MOVE), 'Move')
  await see(page, 'Closing the old firm: confirm')
  await press(card(page, MOVE), 'Stop')
  expect(await outcomeOf(card(page, MOVE))).toContain('You stopped this')
  expect(await act(page, MOVE, 'Move')).toContain('has moved')

  const { payroll: firm } = await inOld('payroll move --paid-until 2027-02-28')
  const asAnn = (line: string) => veilpay(`${line} --payroll ${firm}`, ann)
  expect((await veilpay(`payroll treasury --payroll ${firm}`, boss)).treasury).toBe('83800.00')
  expect((await asAnn('advance')).headroom).toBe('1000.00')
  await page.getByRole('link', { name: 'Open the new firm' }).click()
  await press(page, /^Connect/)
  await expectOffice(page)
  expect(page.url().toLowerCase()).toContain(firm.toLowerCase())
  await see(page, 'Crumb & Co')

  await turnTo(page, 'Settings')
  expect(await act(page, 'Pay in a token', 'Use this token')).toContain('now pays money')
  await card(page, 'Your money').waitFor()
  expect(await deposit(page, '10000')).toContain('is final')
  expect(await pay(page, '2027-03', bonuses)).toContain('final and due')
  expect(await act(page, 'Treasury', 'Release what is due')).toContain('is paid')
  expect((await asAnn('payslip')).year_to_date.gross).toBe('15300.00')
  expect((await asAnn('collect')).collected).toBe('3060.00')

  await turnTo(page, 'Reports')
  await press(page, 'Open the statements')
  const statements = await savedBy(page, () => press(page, 'Export the statements'))
  expect(statements).toContain(
    `${ann.address},2027,15300.00,3060.00,765.00,1530.00,765.00,0.00,0.00,0.00,9180.00`,
  )
  await page.getByLabel("outsider's address").fill(taxman.address)
  const outsiders = 'Auditors and tax authorities'
  expect(await act(page, outsiders, "Grant each worker's taxes")).toContain('of 2 workers')
  const office = await enter((await pageOf(taxman)).page, firm)
  await office.getByLabel("The worker's address").fill(ann.address)
  await press(office, 'Open taxes')
  await see(office, '$15,300.00')
  const taxes = await veilpay(`payroll taxes ${bob.address} --payroll ${firm}`, taxman)
  expect(taxes.gross).toBe('9000.00')
})
