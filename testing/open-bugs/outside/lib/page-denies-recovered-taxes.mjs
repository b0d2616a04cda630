// Ann has recovered to a spare key. Her taxes are granted, and the authority enters her present address.
import { bug, fine, isControl } from './app.mjs'
import { card, cli, file, open, people, press, textOf, usualFirm } from './page.mjs'

const { ann, bo } = await usualFirm(' --books-only')
const [spare, tax] = await people('spare', 'tax')
await cli('boss', `payroll pay ${file('pay.csv', 'address,bonus', `${ann},0`, `${bo},0`)} --period 2027-01 --yes`)
if (!isControl) await cli('ann', `recovery set ${spare}`).then(() => cli('spare', `recovery use ${ann}`))
const present = isControl ? ann : spare
await cli('boss', `payroll grant-tax ${tax} ${file('who.csv', 'address', present)}`)
console.log('The command line gives a gross of', (await cli('tax', `payroll taxes ${present}`)).gross)
const taxes = card(await open('tax', 'employer'), "A worker's taxes")
await taxes.getByLabel("The worker's address").fill(present)
await press(taxes, 'Open taxes')
await taxes.locator('table').or(taxes.getByRole('alert')).first().waitFor()
const text = await textOf(taxes)
console.log('The page:', text)
if (!text.includes('$4,000.00')) bug('the page denies what was granted')
fine('it opens')
