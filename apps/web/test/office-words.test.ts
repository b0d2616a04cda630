/** What the pages say of runs, registers and readers is true. The tests tell one story. */

import { executorAbi } from '@veilpay/sdk'
import type { Page } from 'playwright-core'
import { decodeFunctionData, type Hex } from 'viem'
import { expect, onTestFinished, test } from 'vitest'
import { tableOfRegister } from '../src/firm/figures.ts'
import type { RegisterLine } from '../src/firm/types.ts'
import { card, PHONE, press, see, upload } from './support/browser.ts'
import { type Clerk, foundFirm } from './support/clerk.ts'
import {
  act,
  askToCreate,
  createFirm,
  enter,
  openOffice,
  pageOf,
  type Somebody,
  savedBy,
  somebody,
  turnTo,
  veilpay,
} from './support/office.ts'
import { browser, net, startForFile } from './support/stage.ts'

const [boss, ann, bo, cy, auditor] = [somebody(), somebody(), somebody(), somebody(), somebody()]
let clerk: Clerk

const onPhone = async (who: Somebody, path?: string) =>
  enter((await pageOf(who, {}, PHONE)).page, clerk.firm, path)
const hold = (period: string, ...rows: string[]) =>
  clerk.run(`pay rows.csv --period ${period} --hold --yes`, ...rows)
const chooseRun = (page: Page, run: number) =>
  card(page, 'Totals').getByRole('combobox').selectOption(`${run}`)

startForFile()

test('an auditor is offered only what is granted, and its read is listed after a reversal in an earlier run', async () => {
  clerk = await foundFirm(boss, ' --books-only')
  await clerk.run(
    'hire rows.csv --yes',
    'name,address,salary,limit',
    `Ann,${ann.address},4000,500`,
    `Bo,${bo.address},4000,`,
  )
  await hold('2027-01', 'address,bonus', `${ann.address},0`, `${bo.address},0`)
  await hold('2027-01 --off-cycle spot', 'address,bonus', `${ann.address},777`)
  await clerk.run(`reverse ${ann.address} --period 2027-01`)
  await clerk.run('release')
  await clerk.run(`grant-auditor ${auditor.address} --period 2027-01`)
  await clerk.run(`revoke ${auditor.address}`)
  await clerk.run(`grant-auditor ${auditor.address} --off-cycle spot`)

  const page = await onPhone(auditor)
  await press(page, 'Open totals')
  await see(page, '$777.00')
  expect(await card(page, 'Totals').locator('option[value="1"]').count()).toBe(0)
  const readers = card(await onPhone(ann, 'worker'), 'Who has asked to read my data')
  await press(readers, 'Look up')
  const verdict = readers.getByRole('listitem').or(readers.getByText('No request is on record'))
  expect(await verdict.first().innerText()).toContain(
    'your pay in run 2, as the totals of you alone (2027-01-01 to 2027-01-31',
  )
})

test('an earlier run still says whom it left out', async () => {
  await hold(
    '2027-01 --off-cycle spot',
    'address,gross,net,reimbursement,payslip note',
    `${bo.address},1000,1000,45.10,Final warning`,
  )
  const { page } = await openOffice(boss, clerk.firm)
  await chooseRun(page, 1)
  await see(page, 'No pay for these days yet: 1 worker')
  await hold('2027-03 --off-cycle travel', 'address,bonus', `${ann.address},20`)
  await chooseRun(page, 4)
  await see(page, 'Not in this off-cycle pay: 1 worker')
})

test("each line of an exported register has its own run's days", () => {
  const days = ['2027-01-15', '2027-03-15']
  const runs = days.map((day) => ({
    period: { dates: { first: day, last: day }, off_cycle: 'spot' },
  }))
  const lines = [1, 2].map((run) => ({ worker: ann.address, run, lines: {} }) as RegisterLine)
  expect(tableOfRegister(lines, runs).map((row) => row[2])).toEqual(['first_day', ...days])
})

test("the employer's note is on a payslip for others only if the worker wants it", async () => {
  const page = await onPhone(bo, 'worker')
  const earlier = await page.getByRole('button', { name: 'List earlier' }).boundingBox()
  expect(earlier?.height).toBeGreaterThanOrEqual(44)
  await press(page, 'Open payslip')
  await see(page, 'Final warning')
  await press(page, 'Full payslip')
  expect(await savedBy(page, () => press(page, 'Save'))).not.toContain('Final warning')
  await page.getByLabel("my employer's note").check()
  expect(await savedBy(page, () => press(page, 'Save'))).toContain('Final warning')
})

test('an open register follows a rename, and a reversal names all that it takes from a leaver', async () => {
  const page = await onPhone(boss)
  await chooseRun(page, 3)
  await press(page, "Open the period's register")
  await page.getByRole('button', { name: 'Reverse: Bo' }).waitFor()
  await clerk.run(
    'terms rows.csv --yes',
    'name,address',
    `Bo Bartholomew Featherstonehaugh,${bo.address}`,
  )
  await page.getByRole('button', { name: 'Reverse: Bo Bartholomew' }).waitFor()
  const nets = card(page, 'Totals').getByText('net', { exact: true })
  const [first, second] = await nets.evaluateAll((all) =>
    all.map((it) => it.getBoundingClientRect().x),
  )
  expect(first).toBeGreaterThan(0)
  expect(second).toBe(first)

  await clerk.run('dismiss-file rows.csv --yes', 'address', bo.address)
  const office = (await openOffice(boss, clerk.firm)).page
  await chooseRun(office, 3)
  await press(office, "Open the period's register")
  const asked = office.waitForEvent('dialog')
  expect(await act(office, 'Totals', 'Reverse: Bo')).toContain('$1,045.10')
  expect((await asked).message()).toMatch(/\$1,045\.10.*cannot be paid again/)
})

test('no advance is offered on a headroom that a pay has changed, and the worker is told why it must wait', async () => {
  await clerk.run('release')
  const page = await onPhone(ann, 'worker')
  await press(page, 'Show headroom')
  await page.getByLabel('Amount of the advance').fill('100')
  expect(await act(page, 'Advance', 'Take advance')).toContain('$100.00 advanced')
  await press(page, 'Show headroom')
  await see(card(page, 'Advance'), '$400.00')
  await hold('2027-02', 'address,bonus', `${ann.address},0`)
  await card(page, 'Advance').getByRole('img', { name: 'encrypted' }).waitFor()
  expect(await page.getByRole('button', { name: 'Take advance' }).count()).toBe(0)
  expect(await act(page, 'Advance', 'Show headroom')).toContain('once your employer has released')

  await clerk.run('hire rows.csv --yes', 'name,address,salary', `Cy,${cy.address},4000`)
  const afterHire = JSON.stringify(await clerk.run('totals --period 2027-02'))
  expect(afterHire).toContain('"workers_unpaid":0')
  expect(afterHire).toContain('"workers_hired_since":1')
})

test('an approver sees all of an address on a phone', async () => {
  const cfo = somebody()
  const officers = `--employer ${boss.address} --approver ${cfo.address}`
  const consent = await veilpay(`payroll consent ${officers} --payroll ${clerk.firm}`, cfo)
  await clerk.run(`officers ${officers} --consent ${consent}`)
  const { page } = await openOffice(boss, clerk.firm)
  await turnTo(page, 'Settings')
  await page.getByLabel('Its name').fill(cy.address)
  const request = await savedBy(page, () => press(page, 'Rename'))
  const second = card(await onPhone(cfo), 'Second approval')
  await upload(second, 'request.json', request)
  const right = await second
    .getByText(cy.address)
    .evaluate((it) => it.getBoundingClientRect().right)
  expect(right).toBeLessThan(PHONE.viewport.width)
})

test('creating a firm names an empty rate, and a lack of gas', async () => {
  const { page } = await pageOf(somebody())
  await askToCreate(page, { State: '' })
  await see(page, 'State tax needs a rate')
  await page.getByLabel('State').fill('5')
  await press(page, /^Create with/)
  await see(page, "cannot pay the ledger's fee")
})

test('a firm is not called created while the ledger lacks its sponsorship', async () => {
  const { page } = await pageOf(boss)
  const wallet = net.walletOf(boss.key)
  const executor = { address: net.network.contracts.executor, abi: executorAbi }
  const sent: Hex[] = []
  // Before the creation, the ledger is put back as a reorganization would leave it.
  await page.exposeFunction('beforeSending', async (data: Hex) => {
    if (sent.push(data) !== 2) return
    const [firm] = decodeFunctionData({ ...executor, data: sent[0] as Hex }).args
    const hash = await wallet.writeContract({
      ...executor,
      functionName: 'setSponsorship',
      args: [firm as Hex, false],
    })
    await wallet.waitForTransactionReceipt({ hash })
  })
  await page.addInitScript(`window.ethereum = { request: async (call) => {
    if (call.method === 'eth_sendTransaction') await window.beforeSending(call.params[0].data)
    return window.askWallet(call)
  } }`)
  const args = [await createFirm(page)] as const
  expect(await wallet.readContract({ ...executor, functionName: 'sponsorOf', args })).toBe(
    boss.address,
  )
  expect(sent.length).toBeGreaterThan(2)
})

test('the network is not called all up while its registrar is silent', async () => {
  const page = await browser.newPage()
  await page.goto('/#/network')
  await see(page, 'nodes are up')
  onTestFinished(net.pause('registrar'))
  await see(page, 'The registrar is silent')
})
