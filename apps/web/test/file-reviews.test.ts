/** The page gives every kind of file the command line's review. */

import { expect, test } from 'vitest'
import { card, press, see } from './support/browser.ts'
import {
  choosePay,
  createFirm,
  deposit,
  drop,
  giveGas,
  outcomeOf,
  pageOf,
  savedBy,
  send,
  somebody,
  turnTo,
} from './support/office.ts'
import { startForFile } from './support/stage.ts'

startForFile()

test('hires, terms, dismissals and off-cycle pay are held against the staff', async () => {
  const [boss, ann, ines, stranger] = [somebody(), somebody(), somebody(), somebody()]
  await giveGas(boss)
  const { page } = await pageOf(boss)
  await createFirm(page)
  await deposit(page, '100000')
  await turnTo(page, 'Staff')
  const staff = `name,address,salary\nAnn;=6*7,${ann.address},4000\nInés Peña,${ines.address},3000`
  const file = { name: 'staff.csv', mimeType: 'text/csv', buffer: Buffer.from(staff, 'latin1') }
  await card(page, 'Hire').locator('input[type=file]').setInputFiles(file)
  await see(page, 'say which encoding')
  await page.getByLabel('Encoding').selectOption('windows-1252')
  await see(page, 'has 2 workers')
  await send(page, 'Hire')
  expect(await outcomeOf(card(page, 'Hire'))).toContain('is hired')
  await see(card(page, 'Staff'), 'Inés Peña')
  expect(await savedBy(page, () => press(page, 'Export the staff'))).toContain(`"Ann;'=6*7"`)

  const expectStop = async (title: string, words: string) => {
    await see(card(page, title), words)
    const approve = card(page, title).getByRole('button', { name: /^Approve/ })
    expect(await approve.isDisabled()).toBe(true)
    await press(card(page, title), 'Cancel')
  }
  for (const [title, line, words] of [
    ['Hire', `Cy Fir,${stranger.address},420000`, "the staff's median is $3,000.00"],
    ['Raises and other changes', `Inés Peña,${ann.address},5000`, 'will be called "Inés Peña"'],
    ['Dismissals', `Cy Fir,${stranger.address},`, 'was never hired'],
    ['Dismissals', `Inés Peña,${ann.address},`, 'but is called "Inés Peña" there'],
  ] as const) {
    await drop(page, title, ['name,address,salary', line])
    await expectStop(title, words)
  }
  await choosePay(page, '2027-01', ['address,bonus', `${ann.address},50000`], 'spot')
  await expectStop('Pay run', 'These amounts are unusually large')
  await choosePay(page, '2027-01', ['address,net,reimbursement', `${ines.address},0,45100`], 'trip')
  await see(card(page, 'Pay run'), 'Net pay and reimbursements in the file')
  await expectStop('Pay run', 'gets $45,100.00')
})

test('an unread column stops a file until it is ignored, and the firm remembers that', async () => {
  const [boss, ann] = [somebody(), somebody()]
  await giveGas(boss)
  const { page } = await pageOf(boss)
  await createFirm(page)
  await turnTo(page, 'Staff')
  const hire = card(page, 'Hire')
  const box = hire.getByLabel('Ignore the column “Desk”')
  const approve = hire.getByRole('button', { name: /^Approve/ })
  const file = (address: string) => ['address,salary,Desk', `${address},4000,By the window`]

  await drop(page, 'Hire', file(ann.address))
  await see(hire, 'These columns are not read')
  expect(await approve.isDisabled()).toBe(true)
  await box.click()
  await see(hire, 'Ignored, as a clerk has said')
  await send(page, 'Hire')
  expect(await outcomeOf(hire)).toContain('is hired')

  await drop(page, 'Hire', file(somebody().address))
  await see(hire, '"By the window" under "Desk"')
  expect(await approve.isDisabled()).toBe(false)
  await box.click()
  await see(hire, 'These columns are not read')
})
