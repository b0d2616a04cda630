/** What an approver, a worker and an outsider are shown is what the ledger has. The tests tell one story. */

import { writeFileSync } from 'node:fs'
import { join } from 'node:path'
import type { Address } from 'viem'
import { expect, test } from 'vitest'
import { card, installWallet, press, see, upload } from './support/browser.ts'
import {
  act,
  choosePay,
  enter,
  giveGas,
  openOffice,
  outcomeOf,
  pageOf,
  type Somebody,
  savedBy,
  send,
  somebody,
  veilpay,
} from './support/office.ts'
import { edited } from './support/secrets.ts'
import { browser, net, startForFile } from './support/stage.ts'

const [boss, cfo, ann, irs] = [somebody(), somebody(), somebody(), somebody()]
const SECOND = 'Second approval'
let firm: Address

const run = (line: string, as = boss) => veilpay(`payroll ${line} --payroll ${firm}`, as)
const visit = async (who: Somebody, path?: string) => enter((await pageOf(who)).page, firm, path)
const write = (name: string, ...lines: string[]) =>
  writeFileSync(join(net.dir, name), lines.join('\n'))

async function hold(period: string, bonus: number) {
  write('bonus.csv', 'address,bonus', `${ann.address},${bonus}`, '')
  await run(`pay bonus.csv --period ${period} --hold --yes`)
}

startForFile()

test("an outsider's copy says that it is due or out of date, on the screen and in its export", async () => {
  await giveGas(boss)
  const create = 'create --books-only --year 2027 --federal 20 --state 0 --social 0 --retirement 0'
  firm = (await veilpay(`payroll ${create}`, boss)).payroll
  write('ann.csv', 'name,address,salary', `Ann Lee,${ann.address},8000`, '')
  await run('fund 100000')
  await run('hire ann.csv')
  await hold('2027-01', 1000)
  await run(`grant-tax ${irs.address} ann.csv`)
  await run(`grant-auditor ${irs.address} --period 2027-01`)

  const page = await visit(irs)
  await press(page, 'Open totals')
  await see(card(page, 'Totals'), '$9,000.00')
  await page.getByLabel("The worker's address").fill(ann.address)
  await press(page, 'Open taxes')
  await see(page, 'includes pay that is due')
  expect(await page.getByText('has changed since').count()).toBe(0)

  await hold('2027-02', 500)
  await run(`reverse ${ann.address} --period 2027-01`)
  await see(page, "This worker's year has changed")
  await see(page, 'This run has changed')
  expect(await savedBy(page, () => press(page, 'Export the totals'))).toContain('due and outdated')
})

test('a year to date leaves out an earlier payment that was reversed since', async () => {
  const page = await visit(ann, 'worker')
  await see(card(page, 'Payslip'), '2027-02-01 to 2027-02-28')
  await press(page, 'List earlier payslips')
  await page.getByRole('option', { name: 'taken back' }).waitFor({ state: 'attached' })
  expect(await page.getByLabel('Pay run').innerText()).toContain('2027-01-01 · run 1 · taken back')
  await press(page, 'Open payslip')
  const gross = await page.getByRole('row', { name: 'Gross pay' }).innerText()
  expect(gross.match(/\$[\d,.]+/g)).toEqual(['$8,500.00', '$8,500.00'])
})

test('a month that is paid anew is announced, and counts before the later one, which stays the newest', async () => {
  const page = await visit(ann, 'worker')
  const grossIn = async () => {
    await press(page, 'Open payslip')
    return (await page.getByRole('row', { name: 'Gross pay' }).innerText()).match(/\$[\d,.]+/g)
  }
  await see(card(page, 'Payslip'), '2027-02-01 to 2027-02-28')
  await hold('2027-01', 100)
  await see(page, 'You have a new payslip for 2027-01-01')
  expect(await grossIn()).toEqual(['$8,500.00', '$16,600.00'])
  await press(page, 'Show it')
  expect(await grossIn()).toEqual(['$8,100.00', '$8,100.00'])
  expect(await page.getByText('You have a new payslip').count()).toBe(0)
})

test('a worker who was sent one wei is still relayed', async () => {
  const wallet = net.walletOf(boss.key)
  const hash = await wallet.sendTransaction({ to: ann.address, value: 1n })
  await wallet.waitForTransactionReceipt({ hash })
  const page = await visit(ann, 'worker')
  await page.getByLabel('Recovery address').fill(firm)
  expect(await act(page, 'In case you lose your key', 'Name it')).toContain('has no key')
  await page.getByLabel('Recovery address').fill(somebody().address)
  await press(page, 'Name it')
  await see(page, 'is now your recovery address')
})

test('a question that was left open reverses no payment but the one that it named', async () => {
  const page = await browser.newPage()
  await installWallet(page, net, boss.key)
  await enter(page, firm)
  await press(page, "Open the period's register")
  const asked = page.waitForEvent('dialog')
  const pressed = press(page, /^Reverse/)
  const question = await asked
  expect(question.message()).toContain('for 2027-02-01 to 2027-02-28')
  await run(`reverse ${ann.address} --period 2027-02`)
  await hold('2027-02', 50)
  await question.accept('Too much')
  await pressed
  expect(await outcomeOf(card(page, 'Totals'))).toContain('reversed meanwhile')
  expect((await run('register'))[0].gross).toBe('8050.00')
  await see(card(page, 'Totals'), /run 2, taken back \$8,500\.00/)

  await page.getByLabel('Run', { exact: true }).selectOption('1')
  await hold('2027-03', 0)
  await see(card(page, 'Totals'), '1 payment for 2027-03-01')
})

test('an approver is shown the sums that it signs, and a file with more in it is refused', async () => {
  const officers = `--employer ${boss.address} --approver ${cfo.address}`
  await run(`officers ${officers} --consent ${await run(`consent ${officers}`, cfo)}`)
  const { page } = await openOffice(boss, firm)
  await choosePay(page, '2027-02', ['address,net,bonus', `${ann.address},2500,25`], 'spot')
  const request = await savedBy(page, () => send(page, 'Pay run'))

  const second = await visit(cfo)
  const padded = await edited(cfo, request, '"bonus_cents"', '"note":"-2475.00","bonus_cents"')
  await upload(card(second, SECOND), 'request.json', padded)
  await see(second, 'is not a request')
  await upload(card(second, SECOND), 'request.json', request)
  await see(second, 'Itemised pay takes $2,500.00')
  await see(second, 'net $2,500.00 · bonus $25.00')
})

test("an approver sees a run's cost and Checks, and both officers see what became of its request", async () => {
  const [{ page }, second] = [await openOffice(boss, firm), await visit(cfo)]
  await choosePay(page, '2027-06', ['address,bonus', `${ann.address},20`])
  const request = await savedBy(page, () => send(page, 'Pay run'))
  await see(page, 'Nothing was sent yet')
  await upload(card(second, SECOND), 'request.json', request)
  await see(second, 'Pay $8,020.00 to 1 worker')
  await see(second, /Ann Lee.*gross \$8,020\.00 · salary \$8,000\.00/s)
  await see(second, /The employer says.*The period before ended/s)
  const approved = await savedBy(second, () => press(second, 'Check and approve'))
  await upload(card(page, SECOND), 'approved.json', approved)
  expect(await act(page, SECOND, 'Approve and send')).toContain('due until you release them')
  await see(card(page, 'Pay run'), 'has been carried out')
  await see(second, 'has been carried out')

  await press(page, 'Release what is due')
  await see(page, 'All that was due is paid')
  await page.getByText('due until you release them').waitFor({ state: 'detached' })
  await upload(card(second, SECOND), 'request.json', request)
  await see(card(second, SECOND).locator('.notice.warn'), 'has been carried out')
  expect(await second.getByRole('button', { name: 'Check and approve' }).count()).toBe(0)
})
