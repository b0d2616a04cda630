// The firm moves after January. The new firm grants Ann's taxes, and the authority reads them there.
import { bug, fine, isControl } from './app.mjs'
import { card, cli, file, open, people, press, see, textOf } from './page.mjs'

const [ann, tax] = await people('ann', 'tax')
process.env.VEILPAY_PAYROLL = (await cli('boss', 'payroll move --paid-until 2027-01-31 --name Acme')).payroll
const february = () => cli('boss', 'payroll pay pay.csv --period 2027-02 --yes')
if (isControl) await february()
await cli('boss', `payroll grant-tax ${tax} ${file('who.csv', 'address', ann)}`)
if (!isControl) await february()
console.log('The authority reads a gross of', (await cli('tax', `payroll taxes ${ann}`)).gross)
const readers = card(await open('ann', 'worker'), 'Who has asked to read my data')
await press(readers, 'Look up')
await see(readers, /No request is on record|As a tax authority: taxes of 2027$/)
const text = await textOf(readers)
console.log(text)
if (text.includes('No request is on record')) bug("the authority read Ann's year, and her page says that nobody has asked")
fine('the read is listed')
