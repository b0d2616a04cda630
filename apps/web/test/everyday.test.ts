/** The pages of a firm of the first release, among printers and phones. The tests share the sample firm. */

import { readFileSync } from 'node:fs'
import type { Page } from 'playwright-core'
import {
  decodeFunctionData,
  encodeFunctionResult,
  getAddress,
  type Hex,
  numberToHex,
  toFunctionSelector,
  zeroHash,
} from 'viem'
import { privateKeyToAddress } from 'viem/accounts'
import { expect, test } from 'vitest'
import type { Person } from '../../../sdk/test/support/localnet.ts'
import { payrollAbi } from '../src/payroll/abi.ts'
import { card, installWallet, PHONE, press, see, tableOf } from './support/browser.ts'
import { oldPayrollOn, payroll } from './support/firms.ts'
import { oldVeilpay } from './support/office.ts'
import { browser, net, startForFile } from './support/stage.ts'

const ada = () => net.sample.workers[0] as Person
const addressOf = ({ key }: { key: Hex }) => privateKeyToAddress(key)
const overflow = (page: Page) =>
  page.evaluate(() => document.documentElement.scrollWidth - screen.width)

async function signIn(path: string, { name }: Person, device = {}) {
  const page = await browser.newPage(device)
  await page.goto(`/#/${path}`)
  await press(page, `Continue as ${name}`)
  return page
}

startForFile()

test('a mistyped address and a lost connection are called that', async () => {
  const page = await browser.newPage()
  await installWallet(page, net, ada().key)
  // As some static hosts answer an unknown path.
  await page.route('/sample.json', (route) =>
    route.fulfill({ contentType: 'text/html', body: '<!doctype html>' }),
  )
  await page.goto('/?firm=0x7e5F4552091A69125d5DfCb7b8C2659029395Bdf#/worker')
  await press(page, 'Connect wallet')
  await see(page, 'probably mistyped')
  await page.getByLabel('payroll contract').fill(`0x${net.sample.payroll.slice(2).toUpperCase()}`)
  await press(page, 'Connect wallet')
  await card(page, 'Payslip').waitFor()
  await page.context().setOffline(true)
  await see(page, 'The ledger cannot be reached')
})

test('a printed or saved payslip has its period, year and bonus, and nothing about credit', async () => {
  const page = await signIn('worker', ada(), PHONE)
  await oldVeilpay(`advance 80 --payroll ${net.sample.payroll}`, {
    key: ada().key,
    address: addressOf(ada()),
  })
  await press(page, 'Show what I owe')
  await see(page, 'You owe $80.00')

  const pay = (run: number, period: string, bonus: string) =>
    oldPayrollOn(
      `Bonuses\nWallet;Bonus\n${addressOf(ada())};${bonus}`,
      `pay --run ${run} --period ${period}`,
    )
  await pay(2, '2027-12', '1.250,50')
  await payroll('year 2028')
  await pay(3, '2028-01', '10')

  const paper = page.getByRole('article')
  await page.getByLabel('Pay run').selectOption('3')
  await press(page, 'Full payslip')
  expect(await paper.innerText()).toMatch(
    /Period\s2028-01.*Tax year\s2028.*Bonus\t\$10.00\t\$10.00/s,
  )
  await press(page, 'List earlier payslips')
  await page.getByLabel('Pay run').selectOption('2')
  await see(paper, '2027-12')
  expect(await tableOf(paper)).toMatchObject({
    Salary: ['$4,200.00', '$8,400.00'],
    Bonus: ['$1,250.50', '$1,600.50'],
    'Net pay': ['$3,422.914', '$6,280.314'],
  })
  const download = page.waitForEvent('download')
  await press(page, 'Save')
  const saved = readFileSync(await (await download).path(), 'utf8')
  await page.emulateMedia({ media: 'print' })
  for (const text of [saved, await page.locator('body').innerText()]) {
    expect(text).toMatch(/Acme Bakery.*Ada.*Tax year\D*2027.*\$3,422\.914/s)
    expect(text).not.toMatch(/advance|credit|limit|3,342/i)
  }
  await page.emulateMedia({ media: 'screen' })
})

test('any of 50,000 staff can be found, or paged to', async () => {
  const page = await browser.newPage(PHONE)
  const accountOf = (index: bigint) => numberToHex(0xabc000000n + index, { size: 20 })
  await page.route(net.network.ledger, async (route) => {
    const calls = [route.request().postDataJSON()].flat()
    const index = calls.findIndex(({ params }) =>
      params?.[0]?.data?.startsWith(toFunctionSelector('members(uint256,uint256)')),
    )
    if (index < 0) return route.continue()
    const json = await (await route.fetch()).json()
    const first = decodeFunctionData({ abi: payrollAbi, ...calls[index].params[0] })
      .args?.[0] as bigint
    const result = Array.from({ length: first < 50_000n ? 1000 : 0 }, (_, i) => ({
      account: accountOf(first + BigInt(i)),
      salary: numberToHex(1, { size: 32 }),
      owed: zeroHash,
    }))
    ;[json].flat()[index].result = encodeFunctionResult({
      abi: payrollAbi,
      functionName: 'members',
      result,
    })
    delete [json].flat()[index].error
    await route.fulfill({ json })
  })
  await page.goto('/#/employer')
  await press(page, `Continue as ${net.sample.employer.name}`)
  const staff = card(page, 'Staff')
  await press(staff, 'Last page')
  await see(staff, '49,991–50,000 of 50,000')
  const wanted = getAddress(accountOf(31_337n))
  await staff.getByRole('searchbox').fill(wanted.slice(-9).toUpperCase())
  await press(staff, /^0x0000…7a69/i)
  await see(staff, wanted)
  expect(await staff.getByRole('listitem').count()).toBe(1)
  await staff.getByRole('searchbox').fill('abc007a6')
  await see(staff, '1–10 of 16')
})

test('no page overflows a phone whose text is twice as large, and no stopped gateway is shown as up', async () => {
  const page = await signIn('worker', ada(), { ...PHONE, viewport: { width: 180, height: 370 } })
  await press(page, 'Open payslip')
  await see(page, 'Verified and decrypted')
  expect.soft(await overflow(page)).toBe(0)
  await page.goto('/#/employer')
  await press(page, `Continue as ${net.sample.employer.name}`)
  await see(card(page, 'Totals'), 'For the period 2028-01')
  expect.soft(await overflow(page)).toBe(0)
  await page.getByRole('link', { name: 'Network' }).click()
  await see(card(page, 'Key nodes'), /Registrar\s*Answers/)
  expect.soft(await overflow(page)).toBe(0)
  await page.route('**/v1/overview', (route) => route.abort())
  await see(page, 'No gateway is answering')
  expect(await page.getByRole('main').innerText()).not.toMatch(/\d up/)
})
