/** The token's card on the worker's page. */

import type { Page } from 'playwright-core'
import { card } from './browser.ts'
import { act } from './office.ts'

export const MONEY = 'Your money'

export async function move(page: Page, button: string, dollars: string, to = ''): Promise<string> {
  await page.getByLabel('Amount, in dollars').fill(dollars)
  await page.getByLabel('Recipient').fill(to)
  return act(page, MONEY, button)
}

/** The encrypted balance and the plain one. */
export async function balancesOn(page: Page): Promise<(string | undefined)[]> {
  const plain = await card(page, MONEY).getByText('Your plain balance is').innerText()
  return [await card(page, MONEY).locator('.figure').innerText(), /\$[\d,]+\.\d+/.exec(plain)?.[0]]
}
