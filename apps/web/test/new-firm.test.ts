/** A firm on the new contract, run wholly through the pages. The tests tell one story. */

import { writeFileSync } from 'node:fs'
import { join } from 'node:path'
import type { Page } from 'playwright-core'
import type { Address } from 'viem'
import { privateKeyToAddress } from 'viem/accounts'
import { expect, test } from 'vitest'
import { card, PHONE, press, see, tableOf } from './support/browser.ts'
import { findLeaks } from './support/leaks.ts'
import {
  act,
  apply,
  choosePay,
  createFirm,
  deposit,
  drop,
  enter,
  giveGas,
  openOffice,
  outcomeOf,
  pageOf,
  pay,
  savedBy,
  send,
  somebody,
  turnTo,
  veilpay,
} from './support/office.ts'
import { browser, net, startForFile } from './support/stage.ts'

const [boss, zoe, auditor, taxman] = [somebody(), somebody(), somebody(), somebody()]
/** With Zoë, they take two batches. */
const OTHERS = Array.from({ length: 32 }, somebody)
const january = (bonus: string) => [
  'address,bonus',
  `${zoe.address},${bonus}`,
  ...OTHERS.map((it) => `${it.address},`),
]
let firm: Address

const office = () => openOffice(boss, firm)
async function phone() {
  const { page, prompts } = await pageOf(zoe, {}, PHONE)
  await card(await enter(page, firm, 'worker'), 'Payslip').waitFor()
  prompts.length = 0
  return { page, prompts }
}
async function openPayslip(page: Page, heading: string) {
  await see(card(page, 'Payslip'), heading)
  await press(page, 'Open payslip')
  await card(page, 'Payslip').getByRole('table').waitFor()
  return tableOf(card(page, 'Payslip'))
}
const overflow = (page: Page) =>
  page.evaluate(() => document.documentElement.scrollWidth - screen.width)

startForFile()

test('an employer creates a firm, deposits once, hires by name with one approval and gives a raise', async () => {
  await giveGas(boss, zoe)
  const { page, prompts } = await pageOf(boss)
  firm = await createFirm(page)
  await see(card(page, 'Quota'), /Covers .* payments now/)
  expect(await deposit(page, '$100,000')).toContain('final')
  expect(await deposit(page, '100000')).toContain('give it a new reference')
  prompts.length = 0
  const staff = [
    'name,address,salary,limit',
    `Zoë Müller,${zoe.address},4000,800`,
    ...OTHERS.map((it, i) => `"=1+${i}, <b>Baker</b>",${it.address},1000,`),
  ]
  expect(await apply(page, 'Hire', staff)).toContain('is hired')
  expect(prompts.filter((it) => it !== 'eth_sendTransaction')).toEqual(['eth_signTypedData_v4'])
  expect(await apply(page, 'Hire', staff)).toContain('Nothing was sent')
  const raise = ['address,salary', `${zoe.address},5000`]
  await drop(page, 'Raises and other changes', raise)
  await see(page, /Zoë Müller .* has \$4,000.00, and will have \$5,000.00/)
  await send(page, 'Raises and other changes')
  expect(await outcomeOf(card(page, 'Raises and other changes'))).toContain('are changed')
  expect(page.workers().length).toBeGreaterThan(0)
  await see(card(page, 'Staff'), '=1+0, <b>Baker</b>')
  await page.getByRole('searchbox').fill('muller')
  await press(page, 'Show salary: Zoë Müller')
  await see(card(page, 'Staff'), '$5,000.00, limit $800.00')
  const saved = await savedBy(page, () => press(page, 'Export the staff'))
  expect(saved.split('\n')[1]).toBe(`Zoë Müller,${zoe.address},5000.00,800.00`)
})

test('a file is refused by its lines, and other columns can be chosen', async () => {
  const { page, prompts } = await office()
  await drop(page, 'Pay run', january('1'))
  await see(page, 'Enter the period first')
  await page.getByLabel('Period:').fill('2027-01')
  await press(page, 'Review file.csv again')
  await see(page, 'Bonuses in the file')
  expect(await card(page, 'Pay run').getByRole('listitem').innerText()).toMatch(
    /^Zoë Müller\s+\$1.00$/,
  )
  await press(page, 'Cancel')
  await drop(page, 'Pay run', ['name,address,bonus', `"MÜLLER, Zoë",${OTHERS[0]?.address},1`])
  await see(page, 'is called "Zoë Müller" there')
  await press(page, 'Cancel')
  await choosePay(page, '2027-01', [...january('€300').slice(0, 2), `${boss.address},(300.00)`])
  await see(page, 'Line 2: The bonus "€300" is not in dollars')
  await see(page, /Line 3: .*cannot be negative/)
  await choosePay(page, '2027-01', ['address,bonus', `${boss.address},1`])
  await see(page, 'does not work for this firm')
  await choosePay(page, '2027-01', ['Receiver;Extra', `${zoe.address};1.250,50`])
  await page.getByLabel('Address is in').selectOption({ label: 'Receiver' })
  await page.getByLabel('Bonus is in').selectOption({ label: 'Extra' })
  await see(card(page, 'Pay run'), '$6,250.50')
  // 32 staff are left out.
  expect(await page.getByRole('button', { name: 'Approve and pay' }).isDisabled()).toBe(true)
  expect(prompts).toEqual([])
})

test('a run takes one approval, is not paid twice, and can be corrected until it is released', async () => {
  const { page, prompts } = await office()
  expect(await pay(page, '2027-01', january('9137.21'))).toContain('final and due')
  expect(prompts.filter((it) => it !== 'eth_sendTransaction')).toEqual(['eth_signTypedData_v4'])
  expect(prompts.length).toBeLessThanOrEqual(2)
  expect(await pay(page, 'Jan 2027', january('9137.21'))).toContain('Nothing was sent')
  await choosePay(page, '2027-01', january('900'))
  await see(page, /Zoë Müller \(0x.*\) was paid other amounts in run 1/)
  expect(await page.getByLabel('Address is in').isVisible()).toBe(false)
  await choosePay(page, '2027-01', january('9137.21'))
  await see(page, 'nobody will be paid now')
  await press(page, 'Cancel')
  await choosePay(page, '2027-01-15..2027-02-14', january('900'))
  await see(page, 'was paid for 17 of these days')

  await press(page, "Open the period's register")
  expect(await act(page, 'Totals', 'Reverse: Zoë')).toContain('is reversed')
  await see(card(page, 'Totals'), 'No pay for these days yet: 1 worker')
  await choosePay(page, '2027-01', january('900'))
  await see(page, /workers of the file had this pay already/)
  await press(page, 'Cancel')
  expect(await pay(page, '2027-01', january('900'))).toContain('final and due')
  await see(card(page, 'Totals'), '$37,900.00')
  expect(await act(page, 'Treasury', 'Release what is due')).toContain('is paid')
  await see(card(page, 'Treasury'), '$62,100.00')
  await page.getByText('You can correct them').waitFor({ state: 'detached' })
  await card(page, 'Totals').getByText('Paid', { exact: true }).waitFor()
  expect(await page.getByRole('button', { name: /^Reverse/ }).count()).toBe(0)
  const lines = (await savedBy(page, () => press(page, 'Export the register'))).split('\n')
  expect(lines[1]).toBe(
    `Zoë Müller,${zoe.address},2027-01-01,2027-01-31,1,5900.00,1298.00,295.00,365.80,236.00,0.00,0.00,0.00,3705.20`,
  )
  expect(lines[2]).toMatch(/^"'=1\+0, <b>Baker<\/b>",/)
})

test('a worker opens her payslip with one signature, sees the correction, and takes an advance', async () => {
  const { page, prompts } = await phone()
  expect(await openPayslip(page, '2027-01-01 to')).toMatchObject({
    'Gross pay': ['$5,900.00', '$5,900.00'],
    'Net pay': ['$3,705.20', '$3,705.20'],
  })
  expect(prompts).toEqual(['eth_signTypedData_v4'])
  await see(page, 'Crumb & Co · Zoë Müller')
  expect(await page.getByRole('link', { name: /^0x/ }).getAttribute('href')).toMatch(/0x\w{64}/)
  await press(page, 'List earlier')
  await page.getByLabel('Pay run').selectOption({ label: '2027-01-01 · run 1 · reversal' })
  await see(page, 'took this payment back')
  await press(page, 'Open payslip')
  await see(page, 'A slip')
  expect(await overflow(page)).toBe(0)

  await press(page, 'Show headroom')
  await page.getByLabel('Amount of the advance').fill('800.01')
  expect(await act(page, 'Advance', 'Take advance')).toContain('more than the $800.00')
  await page.getByLabel('Amount of the advance').fill('683.17')
  expect(await act(page, 'Advance', 'Take advance')).toContain('$683.17 advanced')
  await press(page, 'Show what I owe')
  await see(page, 'You owe $683.17')
})

test('an itemised payslip repays the advance, which neither its paper nor the register shows', async () => {
  const { page } = await office()
  const file = [
    'address,hours,rate,gross,federal,garnishment,reimbursement,net',
    `${zoe.address},40,$25,1000,150,50,645.10,800`,
  ]
  await choosePay(page, '2027-02', file)
  await see(page, 'Gross pay and reimbursements')
  await send(page, 'Pay run')
  expect(await outcomeOf(card(page, 'Pay run'))).toContain('final and due')
  await see(card(page, 'Totals'), '2027-02-01 to')
  await press(page, "Open the period's register")
  const register = await savedBy(page, () => press(page, 'Export the register'))
  expect(register).toContain(',2,1000.00,150.00,0.00,0.00,0.00,50.00,0.00,645.10,1445.10\n')

  const worker = (await phone()).page
  expect(await openPayslip(worker, '2027-02-01 to')).toMatchObject({
    'Gross pay': ['$1,000.00', '$6,900.00'],
    'Advances repaid': ['-$683.17', '-$683.17'],
    'Net pay': ['$761.93', '$4,467.13'],
  })
  await see(worker, '40 hours at $25')
  await press(worker, 'Full payslip')
  await worker.emulateMedia({ media: 'print' })
  const printed = await worker.locator('body').innerText()
  await worker.emulateMedia({ media: 'screen' })
  for (const paper of [printed, await savedBy(worker, () => press(worker, 'Save'))]) {
    expect(paper).toMatch(/Crumb &(amp;)? Co.*Zoë Müller.*2027-02-01 to 2027-02-28.*1,445\.10/s)
    expect(paper).not.toMatch(/advance|761\.93|683\.17/i)
  }
})

test('off-cycle pay has no salary and happens once, and a paid bonus is recovered from later pay', async () => {
  const { page } = await office()
  const bonus = ['address,bonus', `${zoe.address},250`]
  await choosePay(page, '2027-02', bonus, 'on the spot')
  await see(page, 'A reference has up to 32')
  await choosePay(page, '2027-02', bonus, 'spot')
  await see(page, 'This is off-cycle pay, with the reference "spot"')
  await press(page, 'Cancel')
  expect(await pay(page, '2027-02', bonus, 'spot')).toContain('final and due')
  expect(await pay(page, '2027-02', bonus, 'spot')).toContain('Nothing was sent')
  expect(await act(page, 'Treasury', 'Release what is due')).toContain('is paid')
  const lowered = ['address,gross,federal,net,bonus', `${zoe.address},750,112.50,637.50,-250`]
  expect(await pay(page, '2027-03', lowered)).toContain('final and due')
  await see(card(page, 'Treasury'), '$59,454.90')
  const worker = (await phone()).page
  expect((await openPayslip(worker, '2027-03-01 to'))['Gross pay']).toEqual([
    '$750.00',
    '$7,900.00',
  ])
  await see(worker, '$250.00 lower, to recover an earlier bonus')
})

test('the command line reads what the page paid, and the page what the command line paid', async () => {
  const run = (line: string) => veilpay(`payroll ${line} --payroll ${firm}`, boss)
  expect(JSON.stringify(await run('register --period 2027-01'))).toMatch(/Zoë Müller.*3705\.20/)
  writeFileSync(join(net.dir, 'april.csv'), `address,bonus\n${zoe.address},100`)
  await run('release')
  await run('pay april.csv --period 2027-04 --yes')
  const { page } = await office()
  await see(card(page, 'Totals'), '$5,100.00')
  await choosePay(page, '2027-04', january('200'))
  await see(page, 'was paid other amounts')
})

test('the employer gets year-end statements, and starts the next year', async () => {
  const { page } = await office()
  await turnTo(page, 'Reports')
  const title = 'Year-end statements'
  await press(page, 'Open the statements')
  await see(card(page, title), '33 workers had pay in 2027')
  const lines = (await savedBy(page, () => press(page, 'Export the statements'))).split('\n')
  expect(lines[1]).toBe(
    `Zoë Müller,${zoe.address},2027,13000.00,2737.50,562.50,697.50,450.00,50.00,0.00,645.10,9147.60`,
  )
  await press(page, 'Statement: Zoë')
  expect(await savedBy(page, () => press(card(page, title), 'Save'))).toMatch(
    /Year-end statement.*Zoë Müller.*9,147\.60/s,
  )
  await choosePay(page, '2028-01', january('0'))
  await see(card(page, 'Pay run'), /Wrong.*2027/)
  await turnTo(page, 'Reports')
  if (new Date() < new Date('2027-12-01')) {
    expect(await act(page, title, 'Start tax year 2028')).toContain('the rest of 2027')
    await page.getByLabel('No more pay is to count in 2027').check()
  }
  expect(await act(page, title, 'Start tax year 2028')).toContain('The tax year is 2028')
})

test('outsiders read only what is granted, until it is taken back, and the worker sees who did', async () => {
  const { page } = await office()
  const title = 'Auditors and tax authorities'
  const as = async (address: Address, button: string) => {
    await page.getByLabel("outsider's address").fill(address)
    return act(page, title, button)
  }
  await turnTo(page, 'Reports')
  await card(page, title).getByLabel('Run').selectOption('1')
  await card(page, title).getByLabel('Tax year').selectOption('2027')
  const sample = privateKeyToAddress(net.sample.auditor.key)
  expect(await as(sample, 'Grant its totals')).toContain('anyone can get its key')
  const audit = await enter((await pageOf(auditor)).page, firm)
  await see(audit, 'it has granted you no run')
  expect(await as(auditor.address, 'Grant its totals')).toContain('totals of run 1')
  await press(audit, 'Open totals')
  await see(audit, '$37,900.00')
  expect(await audit.getByRole('option').allInnerTexts()).toEqual(['Run 1 · 2027-01-01'])

  expect(await as(taxman.address, "Grant each worker's taxes")).toContain('taxes of 33 workers')
  const taxes = await enter((await pageOf(taxman)).page, firm)
  await taxes.getByLabel("worker's address").fill(zoe.address)
  await taxes.getByLabel('Tax year').fill('2027')
  await press(taxes, 'Open taxes')
  await see(taxes, '$13,000.00')

  expect(await as(boss.address, 'Take back all')).toContain('Nothing was taken back')
  expect(await as(auditor.address, 'Take back all')).toContain('may no longer read')
  await see(audit, 'it has granted you no run')
  await expect.poll(() => card(page, title).getByRole('listitem').count()).toBe(1)

  const worker = (await phone()).page
  await press(worker, 'Look up')
  await see(worker, 'As an auditor: totals of run 1, of you and 32 others')
  await see(worker, 'As a tax authority: taxes of 2027')
})

test('a dismissal holds and shows the debt, which must be closed before a new hire', async () => {
  const worker = (await phone()).page
  await press(worker, 'Show headroom')
  await worker.getByLabel('Amount of the advance').fill('683.17')
  expect(await act(worker, 'Advance', 'Take advance')).toContain('$683.17 advanced')

  const { page } = await office()
  await turnTo(page, 'Staff')
  expect(await act(page, 'Staff', 'Dismiss: Zoë')).toContain('is dismissed')
  await see(worker, 'You no longer work for this firm')
  const leavers = ['address', ...OTHERS.slice(2).map((it) => it.address)]
  expect(await apply(page, 'Dismissals', leavers)).toContain('is dismissed')
  await see(card(page, 'Staff'), '2 workers')
  await press(page, 'Show debt: Zoë')
  await see(card(page, 'Staff'), 'Owes $683.17')
  const again = ['name,address,salary', `Zoë Müller,${zoe.address},4000`]
  await drop(page, 'Hire', again)
  await see(page, 'left a debt')
  expect(await act(page, 'Staff', 'Close debt: Zoë')).toContain('is closed')
  await page.getByText('Owes $683.17').waitFor({ state: 'detached' })
  await drop(page, 'Hire', again)
  await see(page, 'was dismissed')
  await page.getByLabel('are coming back').check()
  await drop(page, 'Hire', again)
  await send(page, 'Hire')
  expect(await outcomeOf(card(page, 'Hire'))).toContain('is hired')
})

test('the rates and the name can be changed, and the gas that is left is returned', async () => {
  const { page } = await office()
  await turnTo(page, 'Settings')
  await page.getByLabel('Federal tax, in percent').fill('95')
  expect(await act(page, 'The firm', 'Change the rates')).toContain('more than 100%')
  await page.getByLabel('Federal tax, in percent').fill('20')
  expect(await act(page, 'The firm', 'Change the rates')).toContain('are changed')
  await page.getByLabel('Its name').fill('Crust & Co')
  expect(await act(page, 'The firm', 'Rename')).toContain('is renamed')
  await page.getByRole('heading', { name: 'Crust & Co' }).waitFor()
  const balance = () => net.walletOf(boss.key).getBalance(boss)
  const before = await balance()
  expect(await act(page, 'Gas', 'Return what is left')).toContain('back in your wallet')
  expect(await balance()).toBeGreaterThan(before)
  await pay(page, '2028-01', ['address,bonus', `${zoe.address},0`])
  await see(card(page, 'Totals'), '-$800.00')
})

test('in all of that, no name, amount or key left the browser or was stored', () => {
  const sent = browser.traffic.map(({ text }) => text).join('\n')
  for (const call of ['eth_sendRawTransaction', '/v1/decrypt', '/v1/claims'])
    expect(sent).toContain(call)
  // Each has five hex digits of cents. This traffic holds one in 30 of those with four, by chance, beside zeros.
  const micros = [9_137_210_000n, 14_137_210_000n, 683_170_000n, 3_705_200_000n, 761_930_000n]
  expect(findLeaks(sent, { micros, keys: [boss.key, zoe.key] })).toEqual([])
  const { ledger, gateways, registrarUrl = [] } = net.network
  const origins = (urls: string[]) => [...new Set(urls.map((url) => new URL(url).origin))]
  expect(
    origins([net.pages, ledger, ...gateways.map(({ url }) => url)].concat(registrarUrl)),
  ).toEqual(expect.arrayContaining(origins(browser.traffic.map(({ url }) => url))))
  for (const text of ['Baker', 'Müller', 'Crumb', 'A slip', '40 hours'])
    for (const form of [text, Buffer.from(text).toString('hex')])
      expect(sent.includes(form), text).toBe(false)
})
