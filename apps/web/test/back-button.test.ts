/** What the next person at a shared computer finds, after a worker has left the page. */

import { execFileSync } from 'node:child_process'
import { chromium } from 'playwright-core'
import { expect, onTestFinished, test } from 'vitest'
import { inRepository, startLocalnet } from '../../../sdk/test/support/localnet.ts'
import { press, see } from './support/browser.ts'

test('a payslip is gone once its reader has left the page', async () => {
  const net = await startLocalnet()
  onTestFinished(() => net.stop())
  const browser = await chromium.launch({
    executablePath: execFileSync(inRepository('tools/chromium.sh'), { encoding: 'utf8' }).trim(),
    // People's browsers have this cache. Playwright turns it off.
    ignoreDefaultArgs: ['--disable-back-forward-cache'],
  })
  onTestFinished(() => browser.close())
  const page = await browser.newPage({ locale: 'en-US' })
  page.setDefaultTimeout(120_000)
  // Playwright loses track of a page that comes back from the cache.
  const devtools = await page.context().newCDPSession(page)
  const evaluate = async (expression: string) =>
    (await devtools.send('Runtime.evaluate', { expression })).result.value

  await page.goto(`${net.pages}/#/worker`)
  await press(page, `Continue as ${net.sample.workers[0]?.name}`)
  await press(page, 'Open payslip')
  await see(page, 'Verified and decrypted on this device')
  expect(await evaluate('document.body.innerText')).toContain('$2,857.40')

  await page.goto(`${net.network.ledger}/healthz`)
  await evaluate('history.back()')
  const shown = () => evaluate('document.body.innerText')
  await expect.poll(shown).toContain('Your pay')
  await expect.poll(shown, { timeout: 10_000 }).not.toContain('$2,857.40')
})
