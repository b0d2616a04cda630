/** Contract wallets whose readers an earlier release derived from their signatures, on a network that it made. */

import type { Page } from 'playwright-core'
import { expect, test } from 'vitest'
import { card, press, see } from './support/browser.ts'
import { act, enter, giveGas, pageOf, pay, turnTo, veilpay } from './support/office.ts'
import { pageOfSafe } from './support/safe.ts'
import { net, thawForFile } from './support/stage.ts'
import { balancesOn, move } from './support/token.ts'

const { firms, parties, party } = thawForFile('45467612/upgraded')

async function balanceOn(page: Page) {
  await press(page, 'Show balance')
  return (await balancesOn(page))[0]
}

const balanceOf = async (name: string) => (await veilpay('token balance', party(name))).balance

test("a Safe's public reader moves nothing, and the next sign-in replaces it and fetches its tokens", async () => {
  const thief = veilpay('token withdraw 1200 --reference theft', party('safes-reader'))
  await expect(thief).rejects.toThrow()
  await giveGas({ address: parties.safe })
  const { page } = await pageOfSafe(parties.safe, [party('safe-one'), party('safe-three')])
  await press(card(await enter(page, firms.safe), 'Open the books'), 'Sign')
  await see(card(page, 'Treasury'), '$8,800.00')
  expect(await balanceOf('safes-reader')).toBe('0.00')
  const rows = ['rae', 'sam'].map((it) => `${parties[it]},0`)
  expect(await pay(page, '2025-02', ['address,bonus', ...rows])).toContain('final and due')
  await turnTo(page, 'Settings')
  expect(await balanceOn(page)).toBe('$1,200.00')
})

test("a worker's wallet gets what its reader held, with its payslips, and spends it", async () => {
  const { page } = await pageOf(party('lus-signer'), { contract: parties.lu })
  await press(card(await enter(page, firms.owner, 'worker'), 'Open your pay'), 'Sign')
  expect(await balanceOn(page)).toBe('$1,484.00')
  expect(await move(page, 'Withdraw', '1484')).toBe('$1,484.00 withdrawn.')
  await press(page, 'Open payslip')
  await see(card(page, 'Payslip'), '$1,884.00')
})

test('a wallet that was paid, and could never name a reader, collects', async () => {
  const { page } = await pageOf(party('mos-signer'), { contract: parties.mo, signsAtRandom: true })
  await press(card(await enter(page, firms.owner, 'worker'), 'Open your pay'), 'Sign')
  expect(await act(page, 'Pay to collect', 'Collect my pay')).toBe('$1,256.00 collected.')
})

test('the tokens of a reader that two wallets share move only once their owner has been told', async () => {
  await giveGas({ address: parties['pair-1'] })
  const { page } = await pageOf(party('pairs-signer'), { contract: parties['pair-1'] })
  await press(card(await enter(page, firms['pair-1']), 'Open the books'), 'Sign')
  await see(page, `Some belong to ${parties['pair-2']}`)
  expect(await balanceOf('pairs-reader')).toBe('850.00')
  await press(page, 'Move them to this wallet')
  await see(page, 'are now in your wallet')
  await turnTo(page, 'Settings')
  expect(await balanceOn(page)).toBe('$850.00')

  const gasOfReader = () => net.walletOf(party('quin').key).getBalance(party('pairs-reader'))
  const before = await gasOfReader()
  await page.getByText('leave tokens or gas behind').click()
  await press(page, 'Look for them')
  await see(page, 'Any that this signature reaches')
  expect(await gasOfReader()).toBeLessThan(before / 100n)
})
