/** A worker's phone: no wallet, and Chromium's virtual authenticator in place of its own. */

import type { Page } from 'playwright-core'
import { PHONE, press } from './browser.ts'
import { browser, net } from './stage.ts'

/** A passkey belongs to a name, and never to a number. */
export const pagesByName = () => net.pages.replace('127.0.0.1', 'localhost')

export async function newPhone({ hasPrf }: { hasPrf: boolean }) {
  const page = await browser.newPage(PHONE)
  page.on('dialog', (dialog) => dialog.accept())
  const devtools = await page.context().newCDPSession(page)
  await devtools.send('WebAuthn.enable')
  const { authenticatorId } = await devtools.send('WebAuthn.addVirtualAuthenticator', {
    options: {
      protocol: 'ctap2',
      ctap2Version: 'ctap2_1',
      transport: 'internal',
      hasResidentKey: true,
      hasUserVerification: true,
      isUserVerified: true,
      hasPrf,
    },
  })
  return {
    page,
    passkeys: async () =>
      (await devtools.send('WebAuthn.getCredentials', { authenticatorId })).credentials.length,
    /** The browser forgets all that it has of the pages. The passkeys stay. */
    async wipe() {
      await page.goto('about:blank')
      const everything = { origin: pagesByName(), storageTypes: 'all' }
      await devtools.send('Storage.clearDataForOrigin', everything)
    },
  }
}

export async function wordsOn(page: Page) {
  await page.locator('.words').waitFor()
  return page.locator('.words li').allInnerTexts()
}

/** Saves the words that are shown, types back those that are asked for, and claims. */
export async function setUp(page: Page) {
  const words = await wordsOn(page)
  await press(page, 'I have saved them')
  const labels = page.locator('label', { hasText: /^Word \d+$/ })
  await labels.first().waitFor()
  for (const label of await labels.all())
    await label.fill(words[Number((await label.innerText()).slice(5)) - 1] ?? '')
  await press(page, 'Claim my pay')
  return words
}

export async function signInWith(page: Page, words: string[]) {
  const field = page.getByLabel('The 12 words')
  if (!(await field.isVisible())) await page.getByText('I have my 12 words').click()
  await field.fill(words.map((word, i) => `${i + 1}. ${word}`).join(' '))
  await press(page, 'Open my pay')
}
