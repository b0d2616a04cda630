/** The worker's page offers only what can be drawn. */

import { veilActions } from '@veilpay/sdk'
import { privateKeyToAddress } from 'viem/accounts'
import { expect, test } from 'vitest'
import { artifact, type Person } from '../../../sdk/test/support/localnet.ts'
import { card, press, see } from './support/browser.ts'
import { browser, net, startForFile } from './support/stage.ts'

startForFile()

/** As another program would, which checks and proves nothing. */
async function cutSalary({ key }: Person) {
  const firm = { address: net.sample.payroll, abi: artifact('Payroll').abi }
  const boss = net.walletOf(net.sample.employer.key).extend(veilActions({ network: net.network }))
  const { input } = await boss.encryptInput({ app: firm.address, value: 100n, limbs: 4 })
  const version = await boss.readContract({ ...firm, functionName: 'termsVersion' })
  const args = [version, privateKeyToAddress(key), input]
  const hash = await boss.writeContract({ ...firm, functionName: 'setSalary', args })
  await boss.waitForTransactionReceipt({ hash })
}

async function showHeadroom({ name }: Person) {
  const page = await browser.newPage()
  await page.goto('/#/worker')
  await press(page, `Continue as ${name}`)
  await press(page, 'Show headroom')
  return page
}

test.each([
  { seat: 0, draws: true, reason: 'until your debt is repaid' },
  { seat: 1, draws: false, reason: 'until your employer lowers your limit' },
])('nothing is offered $reason', async ({ seat, draws, reason }) => {
  const worker = net.sample.workers[seat] as Person
  if (!draws) await cutSalary(worker)
  const page = await showHeadroom(worker)
  if (draws) {
    await page.getByLabel('Amount of the advance').fill('100')
    await press(page, 'Take advance')
    await see(page, '$100.00 advanced')
    await cutSalary(worker)
  }
  await see(card(page, 'Advance'), reason)
  await see(card(page, 'Advance').locator('.figure'), '$0.00')
  expect(await page.getByLabel('Amount of the advance').count()).toBe(0)
})
