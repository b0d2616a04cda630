// Ann has gas for several collections, and the relayer is down.
import { bug, connect, fine, isControl } from './app.mjs'
import { act, card, cli, file, open, usualFirm } from './page.mjs'

const { ann, bo } = await usualFirm()
await cli('boss', `payroll pay ${file('pay.csv', 'address,bonus', `${ann},0`, `${bo},0`)} --period 2027-01 --yes`)
const wei = (await connect().getGasPrice()) * (isControl ? 4_100_000n : 3_900_000n)
await cli(null, `fund ${ann} --ether 0.${`${wei}`.padStart(18, '0')}`)
process.kill(Number(process.env.RELAYER), 'SIGKILL')
const said = await act(card(await open('ann', 'worker'), 'Pay to collect'), 'Collect my pay')
console.log('The page:', said)
if (said.includes('collected.')) fine('she paid for it herself')
console.log('The command line:', await cli('ann', 'collect'))
bug('her own gas pays for it, and the page says that she has none')
