import { decryptionAbi, veilActions } from '@veilpay/sdk'
import { type Hex, parseEventLogs } from 'viem'
import { privateKeyToAddress } from 'viem/accounts'
import { expect, test } from 'vitest'
import { artifact, type Person } from '../../../../sdk/test/support/localnet.ts'
import { formatMicros } from '../../src/format.ts'
import { payrollAbi } from '../../src/payroll/abi.ts'
import { card, press, see, tableOf } from '../support/browser.ts'
import { oldVeilpay } from '../support/office.ts'
import {
  ANN,
  asAnn,
  asEmployer,
  asShown,
  browser,
  DRAW,
  dollars,
  ledger,
  net,
  overflow,
  signIn,
  split,
} from './firm.ts'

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

// Or a gateway could tell the size of the pay from how soon the page goes on.
test("a payslip's limbs are searched for as far as their bounds allow", async () => {
  const { page } = await asAnn()
  await page.evaluate(`{
    const post = Worker.prototype.postMessage
    window.searches = []
    Worker.prototype.postMessage = function (job) {
      if (job.name === 'decodeLimbs')
        for (const { bound, expected = bound } of job.argument.flat()) searches.push(expected >= bound)
      post.call(this, job)
    }
  }`)
  await press(page, 'Open payslip')
  await see(page, 'Verified and decrypted on this device')
  expect(await page.evaluate('[...new Set(searches)]')).toEqual([true])
})

test('the net pay shows while the other lines are held up, and does not change when they come', async () => {
  const { page, prompts } = await asAnn()
  const payslip = card(page, 'Payslip')
  let letThrough = () => {}
  const held = new Promise<void>((resolve) => {
    letThrough = resolve
  })
  await page.route('**/v1/decrypt', async (route) => {
    if (route.request().postDataJSON().ask.direct.reads[0].handles.length > 1) await held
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

test("the employer reads a dismissed worker's debt, until it is closed", async () => {
  await oldVeilpay(`advance ${dollars(DRAW)} --payroll ${net.sample.payroll}`, ANN)
  const owed = DRAW * 10_000n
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
  const credit = card((await asAnn()).page, 'Advance')
  await see(credit, 'You no longer work')
  expect(await credit.innerText()).toContain('so you owe all of them')

  await ledger().writeContract({ ...firm, functionName: 'closeDebt', args: [ANN.address] })
  await debts.waitFor({ state: 'detached' })
})

test("people's own reads leave no record, and the worker's page says so", async () => {
  const [person] = net.sample.workers as [Person]
  const employer = await asEmployer()
  await press(employer, `Show the salary of ${person.name}`)
  await see(card(employer, 'Staff'), '$')

  // So far the story has opened totals, payslips, debts and a salary.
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
