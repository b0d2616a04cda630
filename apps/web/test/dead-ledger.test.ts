/** The network's page, while the ledger seals no block. */

import { expect, onTestFinished, test } from 'vitest'
import { see } from './support/browser.ts'
import { browser, net, startForTest } from './support/stage.ts'

test('the page does not say that all is well while the ledger is frozen', async () => {
  await startForTest()
  let wake = () => {}
  onTestFinished(() => wake())

  const page = await browser.newPage()
  await page.goto('/#/network')
  await see(page, 'All 10 nodes are up')
  wake = net.pause('ledger-00')
  const verdict = () => page.locator('main > header').innerText()
  await expect.poll(verdict, { timeout: 75_000 }).not.toContain('All 10 nodes are up')
})
