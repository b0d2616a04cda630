/** Year-end statements on a page whose firm goes on changing. */

import { expect, test } from 'vitest'
import { card, press, see } from './support/browser.ts'
import {
  apply,
  createFirm,
  deposit,
  giveGas,
  openOffice,
  pageOf,
  pay,
  savedBy,
  somebody,
  turnTo,
} from './support/office.ts'
import { startForFile } from './support/stage.ts'

const OUTDATED = 'may be out of date'

startForFile()

test('open statements stay when the books change, and they and their export say so', async () => {
  const [boss, ann] = [somebody(), somebody()]
  const file = ['address,bonus', `${ann.address},0`]
  await giveGas(boss)
  const { page } = await pageOf(boss)
  const firm = await createFirm(page)
  await deposit(page, '100000')
  await apply(page, 'Hire', ['name,address,salary', `Ann Lee,${ann.address},4000`])
  await pay(page, '2027-01', file)

  const statements = card(page, 'Year-end statements')
  const exported = () => savedBy(page, () => press(page, 'Export the statements'))
  await turnTo(page, 'Reports')
  await press(page, 'Open the statements')
  await see(statements, '$4,000.00')
  expect(await exported()).not.toContain(OUTDATED)

  await pay((await openOffice(boss, firm)).page, '2027-02', file)
  await see(statements, OUTDATED)
  await see(statements, '$4,000.00')
  expect(await exported()).toContain(OUTDATED)

  await press(page, 'Open them again')
  await see(statements, '$8,000.00')
  expect(await exported()).not.toContain(OUTDATED)
})
