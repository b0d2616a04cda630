import { createWalletClient, getAbiItem, type Hex, http, toFunctionSelector } from 'viem'
import { generatePrivateKey, privateKeyToAddress } from 'viem/accounts'
import { expect, test } from 'vitest'
import { artifact } from '../../../../sdk/test/support/localnet.ts'
import { formatMicros } from '../../src/format.ts'
import { payrollAbi } from '../../src/payroll/abi.ts'
import {
  answerAsStale,
  approve,
  card,
  press,
  type Quirks,
  see,
  spoilLastInput,
  tableOf,
  upload,
  uploadFor,
} from '../support/browser.ts'
import {
  type ANN,
  asEmployer,
  BEN,
  DRAW,
  dollars,
  LIMIT,
  ledger,
  net,
  PAY_FILE,
  runsPaid,
  STAFF,
  withWallet,
} from './firm.ts'

test('a rejected advance is not blamed on the limit, and can be asked for again', async () => {
  const quirks: Quirks = { alter: spoilLastInput }
  const page = await withWallet('/#/worker', BEN.key, quirks)
  await press(page, 'Show headroom')
  await page.getByLabel('Amount of the advance').fill(dollars(DRAW))
  await press(page, 'Take advance')
  await see(page, 'The network rejected the proof of your limit. Nothing was drawn')
  const request = toFunctionSelector(getAbiItem({ abi: payrollAbi, name: 'requestAdvance' }))
  quirks.alter = (data) => (data.startsWith(request) ? spoilLastInput(data) : data)
  await press(page, 'Take advance')
  await see(page, 'counts each as $0.00')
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

  const march = `address,bonus\n${BEN.address},\n${newcomer},`
  await uploadFor('2027-03', card(page, 'Pay run'), 'march.csv', march)
  await approve(page, /Encrypt and pay/)
  await see(page, /Run \d is final/)
  expect([await runsPaid(BEN.address), await runsPaid(newcomer)]).toEqual([[2, 3], [3]])

  const other = await asEmployer()
  await upload(card(other, 'Pay run'), 'march.csv', march)
  await see(other, 'has already paid this very file')
  await other.getByLabel('Confirm run 3').check()
  await card(other, 'Pay run').locator('button.primary').click()
  await see(other, 'Run 3 is final')
  expect(await runsPaid(newcomer)).toEqual([3])
})

test('totals that repay an advance add up as shown, and do not show it', async () => {
  const page = await asEmployer()
  await press(page, 'Open totals')
  await see(page, 'Export CSV')
  const shown = await tableOf(card(page, 'Totals'))
  const lines = Object.values(shown).map(([text = '']) => {
    const [whole = '', fraction = ''] = text.replace('−', '-').replace(/[$,]/g, '').split('.')
    return BigInt(whole + fraction.padEnd(6, '0'))
  })
  expect(lines.slice(0, -2).reduce((sum, line) => sum + line)).toBe(lines.at(-2))
  expect(shown['Advances repaid']).toBeUndefined()
})

test('a rejected bonus stops the run and is named, and only the same file goes on with it', async () => {
  const quirks: Quirks = { selected: BEN.address }
  const page = await withWallet('/#/employer', net.sample.employer.key, quirks)
  const april = PAY_FILE.split('\n').toSpliced(1, 1).slice(0, 17).join('\n')
  const [fifteenth, sixteenth] = STAFF.slice(15) as [typeof ANN, typeof ANN]
  const pay = async () => {
    await uploadFor('2027-04', card(page, 'Pay run'), 'april.csv', april)
    await approve(page, 'Encrypt and pay 16 workers')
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
  await upload(other, 'changed.csv', april.replace(dollars(BEN.bonus), '1'))
  await see(other, 'has paid only 15 of its 16 workers')
  expect(await other.locator('button.primary').isDisabled()).toBe(true)
  await press(other, 'Cancel')
  await uploadFor('2027-04', other, 'april.csv', april)
  await approve(other, 'Encrypt and pay 1 worker')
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
  await uploadFor('2027-05', payRun, 'may.csv', `address,bonus\n${newcomer},`)
  await payRun.getByText('may.csv').waitFor()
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
  await uploadFor('2027-06', payRun, 'june.csv', `address,bonus\n${BEN.address},5`)
  await payRun.getByText('june.csv').waitFor()
  await answerAsStale(page, net, ['runOf(uint32)'])
  await approve(payRun, 'Encrypt and pay 1 worker')
  expect(await payRun.getByText(/is final\.|another file, and not/).innerText()).toContain(
    'is final',
  )
})

test('a wallet whose signatures are random draws an equal advance again only on purpose', async () => {
  const page = await withWallet('/#/worker', BEN.key, { signsAtRandom: true })
  const advance = card(page, 'Advance')
  await press(advance, 'Show headroom')
  // A pay has repaid this worker's first advance.
  for (const taken of ['an advance in the past', '1 advance since your last pay']) {
    await advance.getByLabel('Amount of the advance').fill('1')
    await press(advance, 'Take advance')
    await see(advance, /cannot tell whether|\$1\.00 advanced/)
    expect(await advance.innerText()).toContain(`${taken}, and this page cannot tell whether`)
    await press(advance, 'Take another')
    await see(advance, '$1.00 advanced')
  }
  await see(advance, formatMicros((LIMIT - 200n) * 10_000n))
})

test('an employer sees the quota, is warned before a file that it would not cover, and may go on', async () => {
  const page = await asEmployer()
  await see(card(page, 'Quota'), 'of 600 core-seconds')
  const lines = net.sample.workers.slice(0, 2).map(({ key }) => `${privateKeyToAddress(key)},1.23`)
  const file = ['address,bonus', ...lines].join('\n')
  await uploadFor('2027-07', card(page, 'Pay run'), 'two.csv', file)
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
  await approve(page, 'Encrypt and pay 2 workers')
  await see(page, "The file's 2 workers can open a payslip")
  await see(card(page, 'Quota'), 'Covers 0 payments now')

  const stranger = privateKeyToAddress(generatePrivateKey())
  await upload(card(page, 'Staff'), 'one.csv', `address,salary,limit\n${stranger},4321.09,123.45`)
  await see(card(page, 'Staff'), 'This takes 0.1 core-seconds')
})
