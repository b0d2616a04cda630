// Ann has a held salary and a held bonus. The salary is reversed, and an auditor reads the bonus run, which is hers alone.
import { bug, fine, isControl } from './app.mjs'
import { card, cli, file, open, people, press, see, textOf, usualFirm } from './page.mjs'

const { ann, bo } = await usualFirm(' --books-only')
const [auditor] = await people('auditor')
await cli('boss', `payroll pay ${file('pay.csv', 'address,bonus', `${ann},0`, `${bo},0`)} --period 2027-01 --yes --hold`)
await cli('boss', `payroll pay ${file('spot.csv', 'address,bonus', `${ann},777`)} --period 2027-01 --off-cycle spot --yes --hold`)
if (!isControl) await cli('boss', `payroll reverse ${ann} --period 2027-01 --note Wrong`)
await cli('boss', 'payroll release')
await cli('boss', `payroll grant-auditor ${auditor} --off-cycle spot`)
console.log('The auditor reads a gross of', (await cli('auditor', 'payroll totals --off-cycle spot')).amounts.gross)
const readers = card(await open('ann', 'worker'), 'Who has asked to read my data')
await press(readers, 'Look up')
await see(readers, /No request is on record|As an auditor: [^;]*[^.]$/)
const text = await textOf(readers)
console.log(text.slice(0, 170))
if (text.includes('No request is on record')) bug("the auditor read Ann's bonus, and her page says that nobody has asked")
fine('the read is listed')
