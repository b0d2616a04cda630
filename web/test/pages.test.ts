/** One firm's story, told in order through the built pages, in Chromium, on a real network. */

import { readFileSync } from 'node:fs'
import { decryptionAbi, veilActions } from '@veilpay/sdk'
import type { Page } from 'playwright-core'
import { createWalletClient, type Hex, http, parseEther, parseEventLogs } from 'viem'
import { generatePrivateKey, privateKeyToAddress } from 'viem/accounts'
import { afterAll, beforeAll, expect, test } from 'vitest'
import { decryptLimbs } from '../../sdk/src/actions/decrypt.ts'
import { createContext } from '../../sdk/src/context.ts'
import {
  artifact,
  type Localnet,
  type Person,
  startLocalnet,
} from '../../sdk/test/support/localnet.ts'
import { exactDollars, formatMicros } from '../src/format.ts'
import { payrollAbi } from '../src/payroll/abi.ts'
import {
  answerAsStale,
  type Browser,
  card,
  installWallet,
  launch,
  PHONE,
  press,
  type Quirks,
  see,
  tableOf,
  upload,
} from './support/browser.ts'
import { findLeaks } from './support/leaks.ts'

/** Three batches. Amounts are in cents, and unlike any other number on the wire. */
const STAFF = Array.from({ length: 45 }, (_, i) => {
  const key = generatePrivateKey()
  const [salary, bonus] = [3_412_357n + 7919n * BigInt(i), 1_170_131n + 613n * BigInt(i)]
  return { key, address: privateKeyToAddress(key), salary, bonus }
})
const [ANN, BEN] = STAFF as [(typeof STAFF)[number], (typeof STAFF)[number]]
const [LIMIT, DRAW] = [2_050_077n, 1_234_519n]

const dollars = (cents: bigint) => exactDollars(cents * 10_000n)
const csv = (header: string, line: (worker: typeof ANN) => string) =>
  [header, ...STAFF.map((worker) => `${worker.address},${line(worker)}`)].join('\n')
const PAY_FILE = csv('address,bonus', ({ bonus }) => dollars(bonus))

let net: Localnet
let browser: Browser
let rates: number[]

/** Gross, the four withholdings and net, in micro-dollars. */
function split(cents: bigint): bigint[] {
  const withheld = rates.map((rate) => cents * BigInt(rate))
  return [cents * 10_000n, ...withheld, withheld.reduce((net, part) => net - part, cents * 10_000n)]
}
const totals = () => split(STAFF.reduce((sum, { salary, bonus }) => sum + salary + bonus, 0n))

const asShown = (amounts: bigint[]) =>
  amounts.map((amount, i) => formatMicros(i % 5 === 0 ? amount : -amount))

const ledger = () => net.walletOf(net.sample.employer.key)

async function signIn(page: Page, path: string, { name }: Person) {
  await page.goto(path)
  await press(page, `Continue as ${name}`)
  return page
}
const asEmployer = async () => signIn(await browser.newPage(), '/#/employer', net.sample.employer)

async function asAnn() {
  const page = await browser.newPage(PHONE)
  const prompts = await installWallet(page, net, ANN.key)
  await page.goto('/#/worker')
  await press(page, 'Connect wallet')
  return { page, prompts }
}

async function limbsShownToAuditor() {
  const [grant] = await ledger().getContractEvents({
    address: net.sample.payroll,
    abi: payrollAbi,
    eventName: 'AuditorGranted',
    args: { run: 2 },
    fromBlock: net.network.deployedAt,
    strict: true,
  })
  if (!grant) throw new Error('Run 2 was not granted.')
  const context = createContext(net.walletOf(net.sample.auditor.key), { network: net.network })
  return decryptLimbs(context, { handles: grant.args.figures }, 'none')
}

async function withWallet(path: string, key: Hex, quirks: Quirks) {
  const page = await browser.newPage()
  await installWallet(page, net, key, quirks)
  await page.goto(path)
  await press(page, 'Connect wallet')
  return page
}

/** Changes one digit of the last proof in a call. */
const spoilLastInput = (data: Hex) =>
  `${data.slice(0, -104)}${data.at(-104) === '0' ? 1 : 0}${data.slice(-103)}` as Hex

async function runsPaid(worker: Hex) {
  const payments = await ledger().getContractEvents({
    address: net.sample.payroll,
    abi: payrollAbi,
    eventName: 'Paid',
    args: { worker },
    fromBlock: net.network.deployedAt,
  })
  return payments.map(({ args }) => args.run)
}

const overflow = (page: Page) =>
  page.evaluate(() => document.documentElement.scrollWidth - screen.width)

beforeAll(async () => {
  net = await startLocalnet()
  browser = await launch(net)
  const firm = { address: net.sample.payroll, abi: artifact('Payroll').abi }
  rates = (await ledger().readContract({ ...firm, functionName: 'rates' })) as number[]
  for (const { address } of [ANN, BEN]) {
    const hash = await ledger().sendTransaction({ to: address, value: parseEther('0.01') })
    await ledger().waitForTransactionReceipt({ hash })
  }
})

afterAll(async () => {
  await browser?.close()
  await net?.stop()
})

test('a bad file is refused by line number, and nothing is sent', async () => {
  const payRun = card(await asEmployer(), 'Pay run')
  const known = privateKeyToAddress(net.sample.workers[0]?.key as Hex)
  const lines = ['address,bonus', `${known},1`, '0x12,1', `${known},2`, `${ANN.address},3`]
  await upload(payRun, 'bad.csv', lines.join('\n'))
  await see(payRun, 'bad.csv has 3 problems')
  expect(await payRun.getByRole('listitem').allInnerTexts()).toEqual([
    'Line 3: "0x12" is not an address.',
    'Line 4: This worker is already on line 2.',
    'Line 5: This address does not work here. Hire it first.',
  ])
  expect(browser.traffic.filter(({ text }) => text.includes('eth_sendRawTransaction'))).toEqual([])
})

test('an employer hires from a file, encrypting on other threads', async () => {
  const page = await asEmployer()
  const limitOf = (worker: typeof ANN) => ([ANN, BEN].includes(worker) ? dollars(LIMIT) : '')
  const file = csv(
    'address,salary,limit',
    (worker) => `${dollars(worker.salary)},${limitOf(worker)}`,
  )
  await upload(card(page, 'Staff'), 'staff.csv', file)
  await press(page, 'Encrypt and hire')
  await see(page, 'Hired 45 workers.')
  await see(card(page, 'Staff'), `${45 + net.sample.workers.length} workers`)
  expect(page.workers().length).toBeGreaterThan(0)
})

test('an interrupted run resumes, and pays everyone once', async () => {
  const page = await asEmployer()
  // The first batch reaches the ledger, and the page is closed before it hears so.
  const firstBatchSent = new Promise<Hex>((resolve) =>
    page.route(`${new URL(net.network.ledger).origin}/**`, async (route) => {
      if (!route.request().postData()?.includes('eth_sendRawTransaction')) return route.continue()
      resolve((await (await route.fetch()).json()).result)
    }),
  )
  await upload(card(page, 'Pay run'), 'pay.csv', PAY_FILE)
  await page.getByLabel('Start run 2').check()
  await press(page, 'Encrypt and pay 45 workers')
  const hash = await firstBatchSent
  await page.goto('about:blank')
  await page.unrouteAll({ behavior: 'ignoreErrors' })
  await ledger().waitForTransactionReceipt({ hash })

  await signIn(page, '/#/employer', net.sample.employer)
  await see(page, 'Run 2 was interrupted')
  await upload(card(page, 'Pay run'), 'pay.csv', PAY_FILE)
  await see(page, '15 of 45 are already paid')
  await press(page, 'Encrypt and pay 30 workers')
  await see(page, 'Run 2 is final')

  const payments = await ledger().getContractEvents({
    address: net.sample.payroll,
    abi: payrollAbi,
    eventName: 'Paid',
    args: { worker: STAFF.map(({ address }) => address) },
    fromBlock: net.network.deployedAt,
  })
  expect(payments.map(({ args }) => [args.run, args.worker])).toEqual(
    STAFF.map(({ address }) => [2, address]),
  )
})

test('the totals equal a plaintext run, on the page and in the export', async () => {
  const page = await asEmployer()
  await press(page, 'Open totals')
  const download = page.waitForEvent('download')
  await press(page, 'Export CSV')

  const shown = Object.values(await tableOf(card(page, 'Totals'))).flat()
  expect(shown.slice(0, 6)).toEqual(asShown(totals()))
  const [header, row] = readFileSync(await (await download).path(), 'utf8').split('\n')
  expect(header).toBe('run,workers,gross,federal,state,social,retirement,repaid,net,treasury')
  expect(row?.split(',').slice(0, 9)).toEqual([
    '2',
    '45',
    ...totals().toSpliced(5, 0, 0n).map(exactDollars),
  ])
})

test('an auditor reads the totals only between grant and revocation', async () => {
  const employer = await asEmployer()
  const auditor = await browser.newPage()
  const tryToRead = async () => {
    await auditor.goto('about:blank')
    await signIn(auditor, '/#/employer', net.sample.auditor)
    await press(auditor, 'Open totals')
  }
  await tryToRead()
  await see(auditor, 'may not read these values')

  await press(employer, 'Grant')
  await see(card(employer, 'Auditors'), /May read run .*2/)
  await tryToRead()
  await see(auditor, formatMicros(totals()[0] ?? 0n))
  // With a byte in every limb but the last, the limbs follow from the value alone.
  for (const limbs of await limbsShownToAuditor())
    expect(limbs.slice(0, -1).filter((limb) => limb < 0n || limb > 255n)).toEqual([])

  await press(employer, 'Revoke')
  await employer.getByRole('button', { name: 'Revoke' }).waitFor({ state: 'detached' })
  await tryToRead()
  await see(auditor, 'may not read these values')
})

test('a worker opens a payslip on a phone, with one signature from a wallet', async () => {
  const { page, prompts } = await asAnn()
  const waiting = see(page, 'Waiting for a turn at a gateway')
  await page.route('**/v1/decrypt', (route) => waiting.then(() => route.continue()))
  await press(page, 'Open payslip')
  await see(page, 'Verified and decrypted on this device')

  const lines = asShown(split(ANN.salary + ANN.bonus))
  const shown = Object.values(await tableOf(card(page, 'Payslip')))
  expect(shown).toEqual(lines.map((line) => [line, line]))
  expect(prompts).toEqual(['eth_requestAccounts', 'eth_signTypedData_v4'])
  expect(await overflow(page)).toBe(0)
})

test('the net pay shows while the other lines are held up, and does not change when they come', async () => {
  const { page, prompts } = await asAnn()
  const payslip = card(page, 'Payslip')
  let letThrough = () => {}
  const held = new Promise<void>((resolve) => {
    letThrough = resolve
  })
  await page.route('**/v1/decrypt', async (route) => {
    if (route.request().postDataJSON().request.handles.length > 1) await held
    await route.continue()
  })
  await press(page, 'Open payslip')
  await see(payslip, 'The other lines are still encrypted')

  const netPay = asShown(split(ANN.salary + ANN.bonus)).at(-1)
  const figure = () => payslip.locator('.figure').innerText()
  expect(await figure()).toBe(netPay)
  expect(await payslip.getByRole('img', { name: 'encrypted' }).count()).toBe(11)
  letThrough()
  await see(payslip, 'Verified and decrypted on this device')
  expect([await figure(), (await tableOf(payslip))['Net pay']]).toEqual([netPay, [netPay, netPay]])
  expect(prompts).toEqual(['eth_requestAccounts', 'eth_signTypedData_v4'])
})

test('an advance over the limit is refused, and one within it lowers the headroom', async () => {
  const { page } = await asAnn()
  const take = async (cents: bigint) => {
    await page.getByLabel('Amount of the advance').fill(dollars(cents))
    await press(page, 'Take advance')
  }
  await press(page, 'Show headroom')
  await take(LIMIT + 1n)
  await see(page, 'more than you have available')
  await take(DRAW)
  await see(page, '$12,345.19 advanced')

  // Afresh, so that the figure comes from the network and not from the page's own sum.
  await page.reload()
  await press(page, 'Connect wallet')
  await press(page, 'Show headroom')
  await see(card(page, 'Advance'), formatMicros((LIMIT - DRAW) * 10_000n))
})

test('an advance whose reply was lost is reported as unknown, and is drawn again only on purpose', async () => {
  const { page } = await asAnn()
  // The second transaction is the settlement.
  await page.evaluate(`{
    const ask = window.askWallet
    let sent = 0
    window.askWallet = async (call) => {
      const result = await ask(call)
      if (call.method === 'eth_sendTransaction' && ++sent === 2)
        throw { code: -32603, message: 'the block producer did not answer' }
      return result
    }
  }`)
  const headroom = (cents: bigint) =>
    see(card(page, 'Advance'), formatMicros((LIMIT - DRAW - cents) * 10_000n))
  await press(page, 'Show headroom')
  await page.getByLabel('Amount of the advance').fill('1')
  await press(page, 'Take advance')
  await see(page, 'It is not known whether this went through')

  await press(page, 'Show headroom')
  await headroom(100n)
  await press(page, 'Take advance')
  await see(page, 'already taken 1 advance of $1.00, so nothing was drawn now')
  await press(page, 'Take another')
  await see(page, '$1.00 advanced')
  await headroom(200n)
})

test("the employer reads a dismissed worker's debt, and closes it", async () => {
  const owed = (DRAW + 200n) * 10_000n
  const page = await asEmployer()
  const firm = { address: net.sample.payroll, abi: artifact('Payroll').abi }
  const treasury = await ledger().readContract({ ...firm, functionName: 'treasury' })
  const [before = 0n] = await ledger()
    .extend(veilActions({ network: net.network }))
    .decrypt({ handles: [treasury as Hex] })
  await ledger().writeContract({ ...firm, functionName: 'dismiss', args: [ANN.address] })

  const debts = card(page, 'Owed by former staff')
  await press(debts, 'Open debts')
  await see(debts, formatMicros(owed))
  await press(page, 'Open treasury')
  await see(card(page, 'Treasury'), formatMicros(before - owed))

  page.once('dialog', (dialog) => dialog.accept())
  await press(debts, 'Close debt')
  await debts.waitFor({ state: 'detached' })
})

test("people's own reads leave no record, and the worker's page says so", async () => {
  const [person] = net.sample.workers as [Person]
  const employer = await asEmployer()
  await press(employer, `Show the salary of ${person.name}`)
  await see(card(employer, 'Staff'), '$')

  // So far the story has opened totals, payslips, headroom, debts and a salary.
  const requests = await ledger().getContractEvents({
    address: net.network.contracts.decryption,
    abi: decryptionAbi,
    eventName: 'Requested',
    fromBlock: net.network.deployedAt,
  })
  const readers = requests.filter(({ args }) => !args.isPublic).map(({ args }) => args.reader)
  expect([...new Set(readers)]).toEqual([privateKeyToAddress(net.sample.auditor.key)])

  const worker = await signIn(await browser.newPage(), '/#/worker', person)
  const record = card(worker, 'Who has asked to read my data')
  await press(record, 'Look up')
  await see(record, 'No request is on record')
  await see(record, /Your own reads are not recorded.*employer.*salary/)
})

test('a worker sees that a tax authority has read a copy of the taxes', async () => {
  const [person] = net.sample.workers as [Person]
  const address = privateKeyToAddress(person.key)
  const firm = { address: net.sample.payroll, abi: artifact('Payroll').abi }
  const [employer, authority] = [net.sample.employer, net.sample.auditor].map(({ key }) =>
    net.walletOf(key).extend(veilActions({ network: net.network })),
  )
  if (!employer || !authority) throw new Error('The sample has no such accounts.')
  const send = async (functionName: string, args: unknown[]) =>
    employer.waitForTransactionReceipt({
      hash: await employer.writeContract({ ...firm, functionName, args }),
    })
  const year = await employer.readContract({ ...firm, functionName: 'year' })
  await send('prepareTaxes', [year, [address]])
  const sums = await employer.readContract({
    ...firm,
    functionName: 'taxesOf',
    args: [address, year],
  })
  const app = await employer.verifyApp({
    address: firm.address,
    bytecode: artifact('Payroll').bytecode,
  })
  const carries = await employer.encryptCarries({ app, handles: sums as Hex[] })
  const { logs } = await send('grantTaxAuthority', [
    authority.account.address,
    await employer.readContract({
      ...firm,
      functionName: 'revocationsOf',
      args: [authority.account.address],
    }),
    year,
    [address],
    carries,
  ])
  const [grant] = parseEventLogs({ abi: payrollAbi, eventName: 'TaxAuthorityGranted', logs })
  await authority.decrypt({ handles: grant?.args.figures ?? [] })

  const worker = await signIn(await browser.newPage(), '/#/worker', person)
  await press(worker, 'Look up')
  const readers = card(worker, 'Who has asked to read my data').getByRole('listitem')
  await see(readers.filter({ hasText: net.sample.auditor.name }), `taxes of ${year}`)
})

test('the dashboard shows the committees, and follows a handle to its checkpoint', async () => {
  const page = await browser.newPage(PHONE)
  const { salary } = await ledger().readContract({
    address: net.sample.payroll,
    abi: payrollAbi,
    functionName: 'workerOf',
    args: [ANN.address],
  })
  await page.goto('/#/network')
  await see(card(page, 'Operators'), '4 of 4 up, 3 needed')
  await see(card(page, 'Key nodes'), '4 of 4 up, 3 needed')
  await page.getByRole('textbox', { name: 'Handle' }).fill(salary)
  await press(page, 'Look up')
  await see(page, 'This browser checked the ciphertext against the checkpoint')
  expect(await overflow(page)).toBe(0)
})

test('with too few key nodes, the pages say so, and the payslip opens when they return', async () => {
  const worker = await signIn(await browser.newPage(), '/#/worker', net.sample.workers[1] as Person)
  const dashboard = await browser.newPage()
  const wakers = ['key-00', 'key-01'].map(net.pause)
  try {
    await press(worker, 'Open payslip')
    await see(worker, 'Waiting for more key nodes to answer (2 of the 3 needed)')
    await dashboard.goto('/#/network')
    await see(dashboard, 'Too few key nodes: decryption waits')
    await see(card(dashboard, 'Key nodes'), '2 of 4 up, 3 needed')
  } finally {
    for (const wake of wakers) wake()
  }
  await see(worker, 'Verified and decrypted on this device')
})

test('a rejected advance is not blamed on the limit, and can be asked for again', async () => {
  const quirks: Quirks = { alter: spoilLastInput }
  const page = await withWallet('/#/worker', BEN.key, quirks)
  await press(page, 'Show headroom')
  await page.getByLabel('Amount of the advance').fill(dollars(DRAW))
  await press(page, 'Take advance')
  expect(await page.getByRole('alert').innerText()).toContain(`The advance of ${BEN.address}`)
  quirks.alter = undefined
  await press(page, 'Take advance')
  await see(page, '$12,345.19 advanced')
})

test("next month's file starts a new run after a hire, and no browser pays it again unasked", async () => {
  const newcomer = privateKeyToAddress(generatePrivateKey())
  const page = await asEmployer()
  await upload(card(page, 'Staff'), 'new.csv', `address,salary\n${newcomer},100`)
  await press(page, 'Encrypt and hire')
  await see(page, 'Hired 1 worker.')

  const february = `address,bonus\n${BEN.address},\n${newcomer},`
  await upload(card(page, 'Pay run'), 'february.csv', february)
  await press(page, /Encrypt and pay/)
  await see(page, /Run \d is final/)
  expect([await runsPaid(BEN.address), await runsPaid(newcomer)]).toEqual([[2, 3], [3]])

  const other = await asEmployer()
  await upload(card(other, 'Pay run'), 'february.csv', february)
  await see(other, 'has already paid this very file')
  await other.getByLabel('Confirm run 3').check()
  await card(other, 'Pay run').locator('button.primary').click()
  await see(other, 'Run 3 is final')
  expect(await runsPaid(newcomer)).toEqual([3])
})

test('totals that repay an advance add up as shown', async () => {
  const page = await asEmployer()
  await press(page, 'Open totals')
  await see(page, 'Export CSV')
  const shown = await tableOf(card(page, 'Totals'))
  const lines = Object.values(shown).map(([text = '']) => {
    const [whole = '', fraction = ''] = text.replace('−', '-').replace(/[$,]/g, '').split('.')
    return BigInt(whole + fraction.padEnd(6, '0'))
  })
  expect(lines.slice(0, -2).reduce((sum, line) => sum + line)).toBe(lines.at(-2))
  expect(shown['Advances repaid']).toEqual([formatMicros(-DRAW * 10_000n)])
})

test('a rejected bonus stops the run and is named, and only the same file goes on with it', async () => {
  const quirks: Quirks = { selected: BEN.address }
  const page = await withWallet('/#/employer', net.sample.employer.key, quirks)
  const march = PAY_FILE.split('\n').toSpliced(1, 1).slice(0, 17).join('\n')
  const [fifteenth, sixteenth] = STAFF.slice(15) as [typeof ANN, typeof ANN]
  const pay = async () => {
    await upload(card(page, 'Pay run'), 'march.csv', march)
    await press(page, 'Encrypt and pay 16 workers')
  }
  await pay()
  await see(page, 'The wallet no longer offers')
  expect(await runsPaid(fifteenth.address)).toEqual([2])

  Object.assign(quirks, { selected: undefined, alter: spoilLastInput })
  await pay()
  await see(page, `The bonus of ${fifteenth.address}: run 4 paid the salary alone`)
  expect(await runsPaid(sixteenth.address)).toEqual([2])

  const other = card(await asEmployer(), 'Pay run')
  await see(other, 'Run 4 was interrupted')
  await upload(other, 'changed.csv', march.replace(dollars(BEN.bonus), '1'))
  await see(other, 'has paid only 15 of its 16 workers')
  expect(await other.locator('button.primary').isDisabled()).toBe(true)
  await press(other, 'Cancel')
  await upload(other, 'march.csv', march)
  await press(other, 'Encrypt and pay 1 worker')
  await see(other, new RegExp(`The bonus of ${fifteenth.address}.*All else in run 4 is paid`, 's'))
  expect([await runsPaid(fifteenth.address), await runsPaid(sixteenth.address)]).toEqual([
    [2, 4],
    [2, 4],
  ])
})

test('a rejected salary is named, when hiring and when the file is chosen again', async () => {
  const newcomer = privateKeyToAddress(generatePrivateKey())
  const page = await withWallet('/#/employer', net.sample.employer.key, { alter: spoilLastInput })
  const choose = () => upload(card(page, 'Staff'), 'new.csv', `address,salary\n${newcomer},100`)
  await choose()
  await press(page, 'Encrypt and hire')
  const outcome = card(page, 'Staff').locator('.notice')
  expect(await outcome.innerText()).toContain(`The salary of ${newcomer}`)
  await choose()
  await press(page, 'Compare with their present terms')
  await see(page, `${newcomer} has a salary of $0.00, and the file says $100.00`)

  const payRun = card(page, 'Pay run')
  await upload(payRun, 'april.csv', `address,bonus\n${newcomer},`)
  await payRun.getByText('april.csv').waitFor()
  expect(await payRun.innerText()).toContain('Line 2: The network rejected this salary')
})

const grantsOfAuditor = () =>
  ledger().readContract({
    address: net.sample.payroll,
    abi: payrollAbi,
    functionName: 'disclosedTo',
    args: [privateKeyToAddress(net.sample.auditor.key)],
  })

test('a grant whose carries were rejected is taken back, since it would show limb sums', async () => {
  const alter = (data: Hex) => (data.length > 1000 ? spoilLastInput(data) : data)
  const page = await withWallet('/#/employer', net.sample.employer.key, { alter })
  const auditors = card(page, 'Auditors')
  await press(auditors, 'Grant')
  await see(auditors, /May read run|would have shown/)
  await expect.poll(grantsOfAuditor, { timeout: 60_000 }).toBe(0n)
  await see(auditors, 'would have shown more than the totals')
})

test('a stale backend keeps no auditor from being revoked', async () => {
  const page = await asEmployer()
  await answerAsStale(page, net, ['disclosedTo(address)'])
  await press(page, 'Grant')
  await page.getByRole('button', { name: 'Revoke' }).first().click()
  await expect.poll(grantsOfAuditor, { timeout: 60_000 }).toBe(0n)
})

test('a stale backend does not make a run that was just paid seem to be of another file', async () => {
  const page = await asEmployer()
  const payRun = card(page, 'Pay run')
  await upload(payRun, 'may.csv', `address,bonus\n${BEN.address},5`)
  await payRun.getByText('may.csv').waitFor()
  await answerAsStale(page, net, ['runOf(uint32)'])
  await press(payRun, 'Encrypt and pay 1 worker')
  expect(await payRun.getByText(/is final\.|another file, and not/).innerText()).toContain(
    'is final',
  )
})

test('a wallet whose signatures are random draws an equal advance again only on purpose', async () => {
  const page = await withWallet('/#/worker', BEN.key, { signsAtRandom: true })
  const advance = card(page, 'Advance')
  await press(advance, 'Show headroom')
  for (const outcome of ['$1.00 advanced', /cannot tell whether|\$1\.00 advanced/]) {
    await advance.getByLabel('Amount of the advance').fill('1')
    await press(advance, 'Take advance')
    await see(advance, outcome)
  }
  expect(await advance.innerText()).toContain('cannot tell whether')
  await press(advance, 'Take another')
  await see(advance, formatMicros((LIMIT - 200n) * 10_000n))
})

test('an employer sees the quota, is warned before a file that it would not cover, and may go on', async () => {
  const page = await asEmployer()
  await see(card(page, 'Quota'), 'of 600 core-seconds')
  const lines = net.sample.workers.slice(0, 2).map(({ key }) => `${privateKeyToAddress(key)},1.23`)
  const file = ['address,bonus', ...lines].join('\n')
  await upload(card(page, 'Pay run'), 'two.csv', file)
  await see(page, 'two.csv has 2 workers')
  expect(await page.getByText('Nothing is refused').count()).toBe(0)

  const registrar = createWalletClient({
    account: net.identityOf('registrar'),
    chain: ledger().chain,
    transport: http(),
  })
  await registrar.writeContract({
    address: net.network.contracts.executor,
    abi: artifact('Executor').abi,
    functionName: 'setQuota',
    args: [ledger().account.address, 300n, 0n],
  })
  await see(card(page, 'Quota'), 'Covers 1 payment now')
  await see(card(page, 'Pay run'), 'This takes 0.56 core-seconds, and the quota has 0.3.')
  await page.getByLabel(/Start run/).check()
  await press(page, 'Encrypt and pay 2 workers')
  await see(page, "The file's 2 workers can open a payslip")
  await see(card(page, 'Quota'), 'Covers 0 payments now')

  const stranger = privateKeyToAddress(generatePrivateKey())
  await upload(card(page, 'Staff'), 'one.csv', `address,salary,limit\n${stranger},4321.09,123.45`)
  await see(card(page, 'Staff'), 'This takes 0.1 core-seconds')
})

test('in all of that, no amount and no key left the browser or was stored', () => {
  const { sample, network, pages } = net
  const cents = [
    LIMIT,
    DRAW,
    LIMIT - DRAW,
    ...STAFF.flatMap(({ salary, bonus }) => [salary, bonus]),
  ]
  const secrets = {
    micros: [
      ...cents.map((amount) => amount * 10_000n),
      ...split(ANN.salary + ANN.bonus),
      ...totals(),
    ],
    keys: [sample.employer, sample.auditor, ...sample.workers].map(({ key }) => key),
  }
  const sent = browser.traffic.map(({ text }) => text).join('\n')
  for (const call of ['eth_sendRawTransaction', '/v1/decrypt', '/v1/claims'])
    expect(sent).toContain(call)
  expect(findLeaks(sent, secrets)).toEqual([])

  const allowed = [pages, network.ledger, ...network.gateways.map(({ url }) => url)]
  const origins = (urls: string[]) => [...new Set(urls.map((url) => new URL(url).origin))]
  expect(origins(allowed)).toEqual(
    expect.arrayContaining(origins(browser.traffic.map(({ url }) => url))),
  )
})
