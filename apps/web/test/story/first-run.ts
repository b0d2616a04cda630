import { readFileSync } from 'node:fs'
import { privateKeyToAddress } from 'viem/accounts'
import { beforeAll, expect, test } from 'vitest'
import { exactDollars, formatMicros } from '../../src/format.ts'
import { card, press, see, tableOf } from '../support/browser.ts'
import { oldPayrollOn, payroll } from '../support/firms.ts'
import {
  ANN,
  asEmployer,
  asShown,
  BEN,
  browser,
  csv,
  dollars,
  LIMIT,
  limbsShownToAuditor,
  net,
  PAY_FILE,
  signIn,
  totals,
} from './firm.ts'

beforeAll(async () => {
  const limitOf = (worker: typeof ANN) => ([ANN, BEN].includes(worker) ? dollars(LIMIT) : '')
  await oldPayrollOn(
    csv('address,salary,limit', (it) => `${dollars(it.salary)},${limitOf(it)}`),
    'hire',
  )
  await oldPayrollOn(PAY_FILE, 'pay --run 2 --period 2027-02')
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

  await payroll(`grant-auditor ${privateKeyToAddress(net.sample.auditor.key)} --run 2`)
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
