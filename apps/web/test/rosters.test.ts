/** Staff numbers, rosters, dates and history on the employer's page. */

import { expect, test } from 'vitest'
import { card, press, see } from './support/browser.ts'
import {
  apply,
  choosePay,
  createFirm,
  deposit,
  giveGas,
  outcomeOf,
  pageOf,
  pay,
  savedBy,
  send,
  somebody,
  turnTo,
} from './support/office.ts'
import { startForFile } from './support/stage.ts'

startForFile()

test('a roster gives staff numbers, and a pay file of those pays a raise from its date', async () => {
  const [boss, ann, bob] = [somebody(), somebody(), somebody()]
  await giveGas(boss)
  const { page } = await pageOf(boss)
  await createFirm(page)
  await deposit(page, '100000')
  const hires = [`E1,Ann Oak,${ann.address},4000`, `E2,Bob Elm,${bob.address},3000`]
  expect(await apply(page, 'Roster', ['Employee ID,Name,Wallet,Salary', ...hires])).toContain(
    'up to date',
  )
  await see(card(page, 'Staff'), 'E1 (Ann Oak)')
  const changes = [
    'Employee ID,Salary,Effective Date,Status',
    'E1,4400,2027-02-01,',
    'E2,,,Terminated',
  ]
  expect(await apply(page, 'Roster', changes)).toContain('up to date')
  await see(card(page, 'Staff'), 'Former staff: 1')
  expect(await savedBy(page, () => press(page, 'Export the staff'))).toContain(
    '4400.00 from 2027-02-01',
  )

  const file = ['Employee ID,Bonus', 'E1,0']
  expect(await pay(page, '2027-01', file)).toContain('final and due')
  await page.getByLabel('Pay date').fill('2027-04-02')
  await choosePay(page, '2027-02', file)
  await see(card(page, 'Pay run'), 'is paid on 2027-04-02')
  await see(card(page, 'Pay run'), 'gets $4,400.00, and got $4,000.00')
  await see(card(page, 'Pay run'), 'E1 (Ann Oak) goes from $4,000.00 to $4,400.00')
  await send(page, 'Pay run')
  expect(await outcomeOf(card(page, 'Pay run'))).toContain('final and due')
  await see(card(page, 'Totals'), '$4,400.00')
  await press(page, "Open the period's register")
  await see(card(page, 'Totals'), 'E1 (Ann Oak)')
  const register = await savedBy(page, () => press(page, 'Export the register'))
  expect(register).toMatch(/staff_number\s.*4400\.00.*E1/s)

  await turnTo(page, 'Reports')
  const history = card(page, 'History')
  await history.getByLabel('Days:').fill('2027-Q2')
  await press(history, 'Open the history')
  await see(history, '1 payment in 1 run')
  const journal = await savedBy(page, () => press(history, 'Export the journal'))
  expect(journal).toMatch(/2027-04-02.*Wages\W+4400\.00/)
})
