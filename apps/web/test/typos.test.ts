/** An address in small letters, where no checksum shows a wrong character. */

import { getAddress } from 'viem'
import { expect, test } from 'vitest'
import { see } from './support/browser.ts'
import { foundFirm } from './support/clerk.ts'
import { act, enter, pageOf, somebody } from './support/office.ts'
import { startForFile } from './support/stage.ts'
import { balancesOn, MONEY } from './support/token.ts'

startForFile()

test('a worker without gas claims the pay and the tokens that went to her address mistyped', async () => {
  const [clerk, ann] = [await foundFirm(somebody()), somebody()]
  const typed = ann.address.toLowerCase().replace(/.$/, (last) => (last === '0' ? '1' : '0'))
  await clerk.run('hire rows.csv --accept no-checksum', 'address,salary', `${typed},4000`)
  await clerk.run('pay rows.csv --period 2027-01', 'address,bonus', `${typed},0`)

  const page = await enter((await pageOf(ann)).page, clerk.firm, 'worker')
  await see(page, `${getAddress(typed)}, which is your address mistyped`)
  await page.getByLabel('The lost address').fill(typed)
  expect(await act(page, 'Have you lost a key?', 'Take over')).toContain('is now yours')
  expect(await act(page, 'Pay to collect', 'Collect my pay')).toBe('$2,600.00 collected.')

  await clerk.run(`withdraw 5 --reference gift --to ${getAddress(typed)}`)
  await page.getByText('Did somebody mistype your address?').click()
  await page.getByLabel('What they typed').fill(typed)
  expect(await act(page, MONEY, 'Claim')).toContain('is now yours')
  expect(await balancesOn(page)).toEqual(['$2,605.00', '$0.00'])
})
