/** The sample firm, as a newcomer meets it. The stories of the token share its network. */

import { join } from 'node:path'
import { getAddress } from 'viem'
import { privateKeyToAddress } from 'viem/accounts'
import { expect, test } from 'vitest'
import { type Person, SHAPE } from '../../../sdk/test/support/localnet.ts'
import { card, press, see, tableOf } from './support/browser.ts'
import { installMetaMask } from './support/metamask.ts'
import { act, apply, outcomeOf, send, somebody, turnTo } from './support/office.ts'
import { browser, net, startForFile } from './support/stage.ts'
import './story/token.ts'
import './story/money.ts'

async function signIn(path: string, { name }: Person) {
  const page = await browser.newPage()
  page.on('dialog', (dialog) => dialog.accept())
  await page.goto(`/#/${path}`)
  await press(page, `Continue as ${name}`)
  return page
}

startForFile(SHAPE, [])

test('a clerk who is slow to confirm in MetaMask hires, whatever page is shown, and a reload asks only for the reader', async () => {
  const page = await browser.newPage()
  const [{ key }, newcomer] = [net.sample.employer, somebody()]
  const height = () => net.walletOf(key).getBlockNumber({ cacheTime: 0 })
  const prompts = await installMetaMask(page, key, async () => {
    // Playwright answers the page's question with no.
    await press(page, 'Sign out')
    await page.getByRole('link', { name: 'Network' }).click()
    await expect.poll(height).toBeGreaterThan((await height()) + 20n)
    await page.getByRole('link', { name: 'Employer' }).click()
  })
  await page.goto('/#/employer')
  await press(page, 'Connect MetaMask')
  expect(await apply(page, 'Hire', ['address,salary', `${newcomer.address},4000`])).toContain(
    'is hired',
  )
  await page.reload()
  await turnTo(page, 'Staff')
  await see(card(page, 'Staff'), '5 workers')
  expect(prompts).toEqual([
    'eth_requestAccounts',
    'wallet_switchEthereumChain',
    // The reader, the approval, the reader's gas, and the reader again.
    'eth_signTypedData_v4',
    'eth_signTypedData_v4',
    'eth_sendTransaction',
    'eth_signTypedData_v4',
  ])
  expect(page.url()).toContain(`?firm=${getAddress(net.sample.payroll)}`)
})

test('the sample accounts pay, open a payslip, take an advance and audit, with no wallet', async () => {
  const employer = await signIn('employer', net.sample.employer)
  await employer.getByLabel('Period:').fill('2027-02')
  await card(employer, 'Pay run')
    .locator('input[type=file]')
    .setInputFiles(join(net.dir, 'sample/pay.csv'))
  await send(employer, 'Pay run')
  expect(await outcomeOf(card(employer, 'Pay run'))).toContain('final and due')
  expect(await act(employer, 'Treasury', 'Release what is due')).toContain('is paid')

  const worker = await signIn('worker', net.sample.workers[0] as Person)
  await press(worker, 'Open payslip')
  await see(worker, 'Acme Bakery · Ada · 2027-02-01')
  expect((await tableOf(card(worker, 'Payslip')))['Net pay']).toEqual(['$2,857.40', '$5,714.80'])
  await press(worker, 'Show headroom')
  await worker.getByLabel('Amount of the advance').fill('150')
  expect(await act(worker, 'Advance', 'Take advance')).toContain('$150.00 advanced')

  await turnTo(employer, 'Reports')
  await employer.getByLabel("outsider's address").fill(privateKeyToAddress(net.sample.auditor.key))
  expect(await act(employer, 'Auditors and tax authorities', 'Grant its totals')).toContain('run 2')
  const auditor = await signIn('employer', net.sample.auditor)
  await press(auditor, 'Open totals')
  await see(auditor, '4 payments for 2027-02-01')
})
