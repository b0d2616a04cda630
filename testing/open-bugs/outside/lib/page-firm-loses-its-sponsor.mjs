// While the wallet asks about the creation, a reorganization drops the sponsorship that came before it.
import { bug, connect, fine, isControl, network, outcome } from './app.mjs'
import { card, cli, file, open, people, press, textOf } from './page.mjs'

const [boss, ann] = await people('boss', 'ann')
const { token } = await cli(null, `fund ${boss} --dollars 100000`)
const ledger = connect()
const anvil = (method, ...params) => ledger.request({ method, params })
// Blocks are made by hand for a moment, so that the sponsorship is in the newest one.
let isSponsored = false
const before = async (method, [{ to }]) => {
  if (method !== 'eth_sendTransaction') return
  if (to.toLowerCase() === network.contracts.executor.toLowerCase() && !isSponsored) {
    isSponsored = true
    await new Promise((resolve) => setTimeout(resolve, 2000))
    await anvil('evm_setIntervalMining', 0)
    const nonce = await ledger.getTransactionCount({ address: boss })
    void (async () => {
      while ((await ledger.getTransactionCount({ address: boss, blockTag: 'pending' })) === nonce);
      await anvil('evm_mine')
      timer = setTimeout(goOn, 10_000)
    })()
  } else if (timer) await goOn()
}
let timer
async function goOn() {
  timer = clearTimeout(timer)
  if (!isControl) await anvil('anvil_reorg', 1, [])
  setInterval(() => anvil('evm_mine').catch(() => {}), 250)
}
const page = await open('boss', 'employer', { before })
await page.getByText('Create a firm').click()
await page.getByLabel('The token').clear()
for (const [label, value] of Object.entries({ name: 'Acme', 'tax year': '2027', Federal: '20', State: '5', Social: '6', Retirement: '4', 'The token': token }))
  await page.getByLabel(label).fill(value)
await press(page, /^Create with/)
const shown = await textOf(card(page, 'Pay run').or(page.getByRole('alert')).first())
if (!shown.includes('Pay run')) fine(`the page does not call it created: ${shown}`)
const address = (process.env.VEILPAY_PAYROLL = new URL(page.url()).searchParams.get('firm'))
const [own, its] = [await ledger.getQuota({ address: boss }), await ledger.getQuota({ address })]
console.log(`The firm is created. Its employer's quota is ${own.capacityMs} ms, and the firm's ${its.capacityMs} ms`)
if (its.sponsor === boss) fine('the employer sponsors it')
await cli('boss', 'payroll fund 10000')
await cli('boss', `payroll hire ${file('staff.csv', 'address,salary', `${ann},4000`)} --yes`)
await cli('boss', `payroll pay ${file('pay.csv', 'address,bonus', `${ann},0`)} --period 2027-01 --yes`)
const { value, error } = await outcome(cli('ann', 'collect'))
console.log('Ann, who has no gas, collects:', value ?? error.stderr)
bug('the firm has no sponsor')
