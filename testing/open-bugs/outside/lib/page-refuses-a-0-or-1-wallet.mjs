// The employer's wallet ends its signatures in 0 or 1, as some hardware wallets do. So does a worker's.
import { bug, fine, isControl } from './app.mjs'
import { act, card, cli, file, open, textOf, turnTo, usualFirm } from './page.mjs'

const { ann, bo } = await usualFirm()
await cli('boss', `payroll pay ${file('pay.csv', 'address,bonus', `${ann},0`, `${bo},0`)} --period 2027-01 --yes`)
const signature = (it) => (isControl ? it : `${it.slice(0, -2)}0${Number.parseInt(it.slice(-2), 16) - 27}`)
const page = await open('boss', 'employer', { signature })
let employer = await textOf(card(page, 'Pay run').or(page.getByRole('alert')).first())
if (employer.includes('Pay run')) {
  await turnTo(page, 'Settings')
  await page.getByLabel('Its name').fill('Crumb')
  employer = await act(card(page, 'The firm'), 'Rename')
}
const worker = await act(card(await open('ann', 'worker', { signature }), 'Pay to collect'), 'Collect my pay')
console.log(`The employer: ${employer}\nThe worker: ${worker}`)
if (!employer.includes('renamed') || !worker.includes('collected.')) bug('such a wallet signs in and reads, and the firm takes nothing that it signs')
fine('both went through')
