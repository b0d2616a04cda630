/** What the employer's page does about a clerk's mistakes, in Chromium, on a real network. */

import { veilActions } from '@veilpay/sdk'
import type { Page } from 'playwright-core'
import { type Hex, stringToHex, zeroHash } from 'viem'
import { generatePrivateKey, privateKeyToAddress } from 'viem/accounts'
import { expect, test } from 'vitest'
import { artifact } from '../../../sdk/test/support/localnet.ts'
import { formatMicros } from '../src/format.ts'
import { approve, card, press, see, upload, uploadFor } from './support/browser.ts'
import { browser, net, startForFile } from './support/stage.ts'

const employer = () =>
  net.walletOf(net.sample.employer.key).extend(veilActions({ network: net.network }))
const firm = () => ({ address: net.sample.payroll, abi: artifact('Payroll').abi })
const staff = () => net.sample.workers.map(({ key }) => privateKeyToAddress(key))
const payFile = (workers: Hex[]) => ['address,bonus', ...workers.map((it) => `${it},`)].join('\n')

async function send(functionName: string, args: unknown[]) {
  const hash = await employer().writeContract({ ...firm(), functionName, args })
  await employer().waitForTransactionReceipt({ hash })
}

const encrypt = async (value: bigint, limbs: number) =>
  (await employer().encryptInput({ app: net.sample.payroll, value, limbs })).input

async function asEmployer(): Promise<Page> {
  const page = await browser.newPage()
  await page.goto('/#/employer')
  await press(page, `Continue as ${net.sample.employer.name}`)
  return page
}

/** Answers as the ledger does when a range of blocks is too full to search. */
function refuseSearches(
  page: Page,
  isTooFull: (filter: { fromBlock: Hex; topics: unknown[] }) => boolean,
) {
  const error = { code: -32005, message: 'too many logs' }
  return page.route(net.network.ledger, async (route) => {
    const calls = [route.request().postDataJSON()].flat()
    const response = await route.fetch()
    const json = await response.json()
    for (const [i, reply] of [json].flat().entries()) {
      const { method, params } = calls[i]
      if (method === 'eth_getLogs' && params[0].fromBlock && isTooFull(params[0]))
        Object.assign(reply, { result: undefined, error })
    }
    await route.fulfill({ response, json })
  })
}

startForFile()

test("a file that equals last month's has no run chosen for it, and confirming says that nobody was paid", async () => {
  const payRun = card(await asEmployer(), 'Pay run')
  const choose = (period: string) => uploadFor(period, payRun, 'pay.csv', payFile(staff()))
  await choose('2027-02')
  await approve(payRun, /Encrypt and pay/)
  await see(payRun, 'Run 2 is final')

  await choose('')
  await see(payRun, 'has already paid this very file')
  expect(await payRun.locator('button.primary').isDisabled()).toBe(true)
  await payRun.getByLabel('Confirm run 2').check()
  await payRun.locator('button.primary').click()
  await see(payRun, 'Nobody was paid now')
})

test('a run is confirmed although the blocks after its start are too full to search', async () => {
  const page = await asEmployer()
  const payRun = card(page, 'Pay run')
  await upload(payRun, 'pay.csv', payFile(staff()))
  await payRun.getByLabel('Confirm run 2').check()
  // Only a search for one run's batches names a second topic.
  await refuseSearches(page, ({ topics }) => Boolean(topics[1]))
  await payRun.locator('button.primary').click()
  await see(payRun, 'Nobody was paid now')
  await page.unrouteAll({ behavior: 'ignoreErrors' })
})

test('an open page follows the firm again after blocks that are too full to search', async () => {
  const page = await asEmployer()
  await see(card(page, 'Staff'), `${staff().length} workers`)
  const full = await employer().getBlockNumber({ cacheTime: 0 })
  await refuseSearches(page, ({ fromBlock }) => BigInt(fromBlock) <= full)
  const worker = privateKeyToAddress(generatePrivateKey())
  await send('hire', [0, 0n, [{ worker, salary: await encrypt(1n, 4), limit: '0x' }]])
  await see(card(page, 'Staff'), `${staff().length + 1} workers`)
  await page.unrouteAll({ behavior: 'ignoreErrors' })
  await send('dismiss', [worker])
})

test('a half-paid run must be abandoned before another file, which is not paid twice unasked', async () => {
  const [first, second, third] = staff() as [Hex, Hex, Hex]
  const file = { fingerprint: `0x${'ab'.repeat(16)}`, size: 3 }
  await send('payFromFile', [
    3,
    file,
    {
      checkedRun: 2,
      period: 0,
      periodName: stringToHex('2027-03', { size: 32 }),
      despiteChange: false,
    },
    [first],
    [await encrypt(0n, 4)],
  ])

  const page = await asEmployer()
  const payRun = card(page, 'Pay run')
  await upload(payRun, 'one.csv', payFile([third]))
  await see(payRun, 'one.csv')
  expect(await payRun.getByRole('radio').count()).toBe(0)
  await press(payRun, 'Cancel')
  page.once('dialog', (dialog) => dialog.accept())
  await press(payRun, 'Abandon run 3')
  await see(payRun, 'Run 3 was abandoned, with 2 of its 3 workers unpaid')

  await upload(payRun, 'one.csv', payFile([third]))
  await payRun.getByLabel('Pay the rest in run 4').check()
  await approve(payRun, 'Encrypt and pay 1 worker')
  await see(payRun, 'Run 4 is final')
  await upload(payRun, 'most.csv', payFile([first, second]))
  await see(payRun, /Run 3, .* paid 1 worker of this file \(line 2\). It was abandoned/)
  expect(await payRun.locator('button.primary').isDisabled()).toBe(true)
})

test('a limit that one pay could not repay is refused', async () => {
  const newcomer = privateKeyToAddress(generatePrivateKey())
  const hiring = card(await asEmployer(), 'Staff')
  await upload(hiring, 'new.csv', `address,salary,limit\n${newcomer},420,263.77`)
  await see(hiring, 'new.csv')
  expect(await hiring.innerText()).toContain('Line 2: The limit is more than the $263.76')
})

test('a limit is held against the rates again when the hire is sent', async () => {
  const newcomer = privateKeyToAddress(generatePrivateKey())
  const hiring = card(await asEmployer(), 'Staff')
  await upload(hiring, 'new.csv', `address,salary,limit\n${newcomer},420,263.76`)
  await see(hiring, 'has 1 new worker')
  const version = await employer().readContract({ ...firm(), functionName: 'termsVersion' })
  await send('setRates', [version, { federal: 5_000, state: 0, social: 0, retirement: 0 }])
  await press(hiring, 'Encrypt and hire')
  await see(hiring, /Hired|The limit/)
  expect(await hiring.innerText()).toContain('Line 2: The limit is more than the $210.00')
})

test('the treasury is shown with a deposit that no run has followed', async () => {
  const handle = (await employer().readContract({ ...firm(), functionName: 'treasury' })) as Hex
  const [before = 0n] = await employer().decrypt({ handles: [handle] })
  await send('fund', [zeroHash, await encrypt(25_000_000n, 6)])
  const page = await asEmployer()
  await see(page, 'Auditors')
  expect(await card(page, 'Treasury').count()).toBe(1)
  await press(page, 'Open treasury')
  await see(card(page, 'Treasury'), formatMicros(before + 250_000_000_000n))
})

test('an auditor whose grant has not landed can be revoked, which voids that grant', async () => {
  const auditors = card(await asEmployer(), 'Auditors')
  await see(auditors, 'An auditor can open')
  expect(await auditors.getByRole('button', { name: 'Take back' }).count()).toBe(1)
  await press(auditors, 'Take back')
  await see(auditors, 'any grant that was on its way is void')
  const args = [privateKeyToAddress(net.sample.auditor.key)]
  expect(await employer().readContract({ ...firm(), functionName: 'revocationsOf', args })).toBe(1n)
})
