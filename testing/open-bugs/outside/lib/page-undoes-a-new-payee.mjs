// A tab changes one payee, the command line changes another, and the same tab then changes a third.
import { bug, fine, isControl, sleep } from './app.mjs'
import { act, card, cli, file, open, people, turnTo, usualFirm } from './page.mjs'

const [oldTax, newTax, state, fund] = await people('old-tax', 'new-tax', 'state', 'fund')
const { ann, bo } = await usualFirm(` --federal-to ${oldTax}`)
const page = await open('boss', 'employer')
await turnTo(page, 'Settings')
const [payees, firm] = [card(page, 'Who gets what is withheld'), card(page, 'The firm')]
await payees.getByLabel('Payee of state').fill(state)
console.log(await act(payees, 'Change the payees'))
await firm.getByLabel('State tax').fill('6')
console.log(await act(firm, 'Change the rates'))

console.log(await cli('boss', `payroll payees --federal-to ${newTax}`))
console.log(await cli('boss', 'payroll rates --federal 24 --state 6 --social 6 --retirement 4'))
await sleep(4000)
if (isControl) await page.reload().then(() => turnTo(page, 'Settings'))
const shown = await payees.getByLabel('Payee of federal').inputValue()
console.log(`The tab shows the ${shown === newTax ? 'new' : 'OLD'} federal payee, and a federal rate of ${await firm.getByLabel('Federal tax').inputValue()}`)
await payees.getByLabel('Payee of retirement').fill(fund)
console.log(await act(payees, 'Change the payees'))
await firm.getByLabel('Retirement').fill('5')
console.log(await act(firm, 'Change the rates'))

await cli('boss', `payroll pay ${file('pay.csv', 'address,bonus', `${ann},0`, `${bo},0`)} --period 2027-01 --yes`)
const [before, now] = await Promise.all(['old-tax', 'new-tax'].map(async (it) => Number((await cli(it, 'token balance')).balance)))
console.log(`Of $1,920 of federal tax, the replaced payee has $${before} and the new one $${now}`)
if (before !== 0 || now !== 1920) bug('a change of another field undid a payee or a rate that was final')
fine('both changes stand')
