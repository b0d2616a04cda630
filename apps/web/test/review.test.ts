/** What the employer's page shows, asks and refuses before it sends a file. The tests share a firm. */

import { veilActions } from '@veilpay/sdk'
import type { Locator } from 'playwright-core'
import { type Hex, stringToHex, toHex, zeroAddress } from 'viem'
import { generatePrivateKey, privateKeyToAddress } from 'viem/accounts'
import { beforeAll, expect, test } from 'vitest'
import { artifact } from '../../../sdk/test/support/localnet.ts'
import {
  approve,
  card,
  installWallet,
  PHONE,
  press,
  type Quirks,
  see,
  tableOf,
  upload,
  uploadFor,
} from './support/browser.ts'
import { useFirmWithoutPeriods } from './support/firms.ts'
import { browser, net, startForFile } from './support/stage.ts'

const employer = () =>
  net.walletOf(net.sample.employer.key).extend(veilActions({ network: net.network }))
const firm = () => ({ address: net.sample.payroll, abi: artifact('Payroll').abi })
const read = async (functionName: string) =>
  (await employer().readContract({ ...firm(), functionName })) as number
const encrypt = async (value: bigint) =>
  (await employer().encryptInput({ app: firm().address, value, limbs: 4 })).input
const staff = () => net.sample.workers.map(({ key }) => privateKeyToAddress(key))
const strangers = (length: number) =>
  Array.from({ length }, () => privateKeyToAddress(generatePrivateKey()))
/** `first` ends the first worker's line, and the others' cells are empty. */
const fileOf = (header = 'bonus', first = '', workers: Hex[] = staff()) =>
  [
    `address,${header}`,
    ...workers.map((it, i) => `${it},${i === 0 ? first : header.replace(/[^,]/g, '')}`),
  ].join('\n')

async function send(functionName: string, args: unknown[]) {
  const hash = await employer().writeContract({ ...firm(), functionName, args })
  await employer().waitForTransactionReceipt({ hash })
}

async function open(name: string, quirks?: Quirks, device = {}) {
  const page = await browser.newPage(device)
  await installWallet(page, net, net.sample.employer.key, quirks)
  await page.goto('/#/employer')
  await press(page, 'Connect wallet')
  return card(page, name)
}

let files = 0

/** What the card says of a file, and whether it would send it. */
async function review(within: Locator, file: string, period?: string) {
  for (const cancel of await within.getByRole('button', { name: 'Cancel' }).all())
    await cancel.click()
  const name = `file-${++files}.csv`
  await (period === undefined ? upload(within, name, file) : uploadFor(period, within, name, file))
  await see(within, name)
  const asks = (await within.getByLabel('I have checked').count()) > 0
  const sends = (await within.locator('button.primary:enabled').count()) > 0
  return [sends ? 'sends' : asks ? 'asks' : 'refuses', await within.innerText()]
}
const saying = (words: string) => expect.stringContaining(words)

startForFile()
beforeAll(useFirmWithoutPeriods)

test('a new run needs a period, and a yes if an undated run has paid its workers', async () => {
  const payRun = await open('Pay run')
  expect(await review(payRun, fileOf(), '')).toEqual(['refuses', saying('needs its period')])
  await press(payRun, 'Cancel')
  await uploadFor('bonus-for-ada', payRun, 'bonus.csv', fileOf('bonus', '250'))
  await see(payRun, 'does not say which days are paid')
  expect(await review(payRun, fileOf(), '2027-01')).toEqual(['asks', saying('a second salary')])
  await approve(payRun, /Encrypt and pay/)
  await see(payRun, 'Run 2 is final')
})

test('a clean review shows the period, the year and the total against the treasury, and asks nothing', async () => {
  const payRun = await open('Pay run', {}, PHONE)
  expect(await review(payRun, fileOf('bonus,name', '0.50,Ada'), '2027-02')).toEqual([
    'sends',
    expect.stringMatching(/2027-02-01 to 2027-02-28, in tax year 2027.*not used: "name"/s),
  ])
  expect(await tableOf(payRun)).toEqual({
    Salaries: ['$25,050.00'],
    Bonuses: ['$0.50'],
    'Gross pay': ['$25,050.50'],
    'Treasury now': ['$9,949,400.00'],
    'Treasury afterwards': ['$9,924,349.50'],
  })
})

test('what is surely wrong in a pay file is refused, and what may be meant needs a yes', async () => {
  const payRun = await open('Pay run')
  const [absent, ...others] = staff() as [Hex]
  const cases = [
    [fileOf('bonus,hours,rate', ',160,25'), 'asks', 'The column "hours" is not used'],
    [fileOf('bonus,salary', ',2000'), 'refuses', 'has a salary of $4,200.00'],
    [fileOf('bonus', '', others), 'asks', absent],
    [fileOf('bonus', '15000'), 'asks', 'gets a bonus of $15,000.00'],
    [fileOf('bonus', '15000000'), 'asks', 'and the treasury holds'],
    [fileOf('bonus,note', '1,250.50'), 'refuses', 'Line 2'],
    [fileOf('bonus', '2'), 'refuses', 'still in tax year 2027', '2028-01'],
  ] as const
  for (const [file, verdict, words, period = '2027-02'] of cases)
    expect.soft(await review(payRun, file, period)).toEqual([verdict, saying(words)])
})

test('nobody is hired who has no key, and no limit is lost in an unused column', async () => {
  const hiring = await open('Staff')
  for (const nobody of [zeroAddress, net.sample.payroll])
    expect
      .soft(await review(hiring, fileOf('salary', '100', [nobody])))
      .toEqual(['refuses', saying('Nobody could ever open a payslip')])
  expect(await review(hiring, fileOf('salary,advance cap', '4000,500', strangers(1)))).toEqual([
    'asks',
    saying('The column "advance cap" is not used'),
  ])
})

test('a salary that is raised while the review lies open is not paid unseen', async () => {
  const payRun = await open('Pay run')
  await review(payRun, fileOf('bonus', '3'), '2027-02')
  await send('setSalary', [await read('termsVersion'), staff()[0], await encrypt(500_000n)])
  await approve(payRun, /Encrypt and pay/)
  expect(await payRun.locator('.notice.good, .notice.bad').innerText()).toContain(
    'after this review',
  )
  expect(await read('latestRun')).toBe(2)
})

/** Presses Stop while the wallet holds the first batch. */
async function openToStop(name: string) {
  const within: Locator = await open(name, { beforeSending: () => press(within, 'Stop') })
  return within
}

test('a stop that comes too late says that everyone is paid', async () => {
  const payRun = await openToStop('Pay run')
  await review(payRun, fileOf('bonus', '4'), '2027-02')
  await approve(payRun, /Encrypt and pay/)
  await see(payRun, 'Choose or drop')
  expect(await payRun.innerText()).toMatch(/too late to stop.*Run 3 is final/s)
})

test('a stop says how many are hired for good, and no more follow', async () => {
  const [hiring, workers] = [await openToStop('Staff'), strangers(16)]
  await review(hiring, ['address,salary', ...workers.map((it) => `${it},100`)].join('\n'))
  await press(hiring, 'Encrypt and hire')
  await see(hiring, 'Hire from a file')
  expect(await hiring.innerText()).toContain('Stopped, with 15 of 16 workers hired')
  const call = { ...firm(), functionName: 'areEmployed', args: [workers] }
  expect(await employer().readContract({ ...call, blockTag: 'finalized' })).toEqual(
    workers.map((_, i) => i < 15),
  )
})

test('no spelling pays the same days again, whichever program named them', async () => {
  const periodName = stringToHex('20270301-20270315', { size: 32 })
  const start = { checkedRun: 3, period: 4, periodName, despiteChange: false }
  const file = { fingerprint: toHex(1, { size: 16 }), size: 2 }
  await send('payFromFile', [4, file, start, [staff()[0]], [await encrypt(0n)]])
  const nameless = { ...start, periodName: toHex(0, { size: 32 }) }
  await send('payFromFile', [4, file, nameless, [staff()[1]], [await encrypt(0n)]])

  const payRun = await open('Pay run')
  for (const period of ['202701', 'Jan-2027', '2027-W02', '2027-03'])
    expect(await review(payRun, fileOf('bonus', '1'), period), period).toEqual([
      'refuses',
      saying('Nobody is paid twice'),
    ])
})
