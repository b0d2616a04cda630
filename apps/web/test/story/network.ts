import { expect, test } from 'vitest'
import type { Person } from '../../../../sdk/test/support/localnet.ts'
import { payrollAbi } from '../../src/payroll/abi.ts'
import { card, PHONE, press, see } from '../support/browser.ts'
import { ANN, browser, ledger, net, overflow, signIn } from './firm.ts'

test('the dashboard shows the committees, and follows a handle to its checkpoint', async () => {
  const page = await browser.newPage(PHONE)
  const { salary } = await ledger().readContract({
    address: net.sample.payroll,
    abi: payrollAbi,
    functionName: 'workerOf',
    args: [ANN.address],
  })
  // Every gateway lies about what the checkpoint can settle.
  await page.route('**/v1/handles/*', async (route) => {
    const response = await route.fetch()
    await route.fulfill({ response, json: { ...(await response.json()), rejected: true } })
  })
  await page.goto('/#/network')
  await page.getByRole('heading', { name: 'Registrar' }).waitFor()
  await see(card(page, 'Operators'), '4 of 4 up, 3 needed')
  await see(card(page, 'Key nodes'), '4 of 4 up, 3 needed')
  await page.getByRole('textbox', { name: 'Handle' }).fill(salary)
  await press(page, 'Look up')
  await see(page, 'This browser checked the ciphertext against the checkpoint')
  expect(await page.getByText('input was rejected').count()).toBe(0)
  await page.unrouteAll({ behavior: 'ignoreErrors' })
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
