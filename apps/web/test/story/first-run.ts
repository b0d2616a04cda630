import { readFileSync } from 'node:fs'
import type { Hex } from 'viem'
import { privateKeyToAddress } from 'viem/accounts'
import { expect, test } from 'vitest'
import { exactDollars, formatMicros } from '../../src/format.ts'
import { payrollAbi } from '../../src/payroll/abi.ts'
import { approve, card, press, see, tableOf, upload, uploadFor } from '../support/browser.ts'
import {
  ANN,
  asEmployer,
  asShown,
  BEN,
  browser,
  csv,
  dollars,
  LIMIT,
  ledger,
  limbsShownToAuditor,
  net,
  PAY_FILE,
  STAFF,
  signIn,
  totals,
} from './firm.ts'

test('a bad file is refused by line number, and nothing is sent', async () => {
  const payRun = card(await asEmployer(), 'Pay run')
  const known = privateKeyToAddress(net.sample.workers[0]?.key as Hex)
  const lines = ['address,bonus', `${known},1`, '0x12,1', `${known},2`, `${ANN.address},3`]
  await upload(payRun, 'bad.csv', lines.join('\n'))
  await see(payRun, 'bad.csv has 2 problems')
  expect(await payRun.getByRole('listitem').allInnerTexts()).toEqual([
    'Line 3: "0x12" is not an address.',
    `Line 4: ${known} is already on line 2.`,
  ])
  await uploadFor('2027-02', payRun, 'better.csv', lines.with(2, '').with(3, '').join('\n'))
  await see(payRun, 'better.csv has 1 problem')
  expect(await payRun.getByRole('listitem').allInnerTexts()).toEqual([
    `Line 5: ${ANN.address} has never worked here. Check the address against the staff list.`,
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
  await uploadFor('2027-02', card(page, 'Pay run'), 'pay.csv', PAY_FILE)
  await page.getByLabel('Start run 2').check()
  await approve(page, 'Encrypt and pay 45 workers')
  const hash = await firstBatchSent
  await page.goto('about:blank')
  await page.unrouteAll({ behavior: 'ignoreErrors' })
  await ledger().waitForTransactionReceipt({ hash })

  await signIn(page, '/#/employer', net.sample.employer)
  await see(page, 'Run 2 was interrupted')
  await upload(card(page, 'Pay run'), 'pay.csv', PAY_FILE)
  await see(page, '15 of 45 are already paid')
  await approve(page, 'Encrypt and pay 30 workers')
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
  expect(header).toBe(
    'run,workers,gross,federal,state,social,retirement,net,treasury,workers_unpaid,period',
  )
  expect(row?.split(',').slice(0, 8)).toEqual(['2', '45', ...totals().map(exactDollars)])
  expect(row).toMatch(/,0,2027-02$/)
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
