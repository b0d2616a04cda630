/** The pages, in Chromium, on a ledger of three replicas. */

import { expect, onTestFinished, test } from 'vitest'
import { ledgerUrls } from '../../../sdk/src/network.ts'
import { SHAPE } from '../../../sdk/test/support/localnet.ts'
import { press, see } from './support/browser.ts'
import { browser, net, startForTest } from './support/stage.ts'

test('a worker reads a payslip after the replica that the page chose has frozen', async () => {
  await startForTest(`${SHAPE} --ledger-nodes 3`)
  let wake = () => {}
  onTestFinished(() => wake())

  const page = await browser.newPage()
  const origins = ledgerUrls(net.network)
  // The page's first call is held back until the replica that it chose is frozen.
  let isFrozen = false
  await page.route(
    ({ origin }) => origins.includes(origin),
    (route) => {
      const seat = origins.indexOf(new URL(route.request().url()).origin)
      if (!isFrozen) wake = net.pause(`ledger-0${seat}`)
      isFrozen = true
      return route.continue()
    },
  )
  await page.goto('/#/worker')
  await press(page, `Continue as ${net.sample.workers[0]?.name}`)
  await press(page, 'Open payslip')
  await see(page, 'Verified and decrypted on this device')
  expect(isFrozen).toBe(true)
})

test('a page that reaches only a stale replica says so, and goes on when the others are back', async () => {
  await startForTest(`${SHAPE} --ledger-nodes 3`)
  const page = await browser.newPage()
  const [ledger] = ledgerUrls(net.network)
  await page.route('/network.json', async (route) =>
    route.fulfill({ json: { ...(await (await route.fetch()).json()), ledger } }),
  )
  await page.goto('/#/employer')
  await press(page, `Continue as ${net.sample.employer.name}`)
  await see(page, 'Open treasury')

  const wakers = ['ledger-01', 'ledger-02'].map(net.pause)
  const warning = page.getByText('every replica that answers is out of touch').first()
  await warning.waitFor().finally(() => {
    for (const wake of wakers) wake()
  })
  await warning.waitFor({ state: 'detached' })
})
