/** A wallet that never signs alike twice, and an employer who loses its key. The tests tell one story. */

import { writeFileSync } from 'node:fs'
import { join } from 'node:path'
import { tokenAbi } from '@veilpay/sdk'
import type { Page } from 'playwright-core'
import type { Address } from 'viem'
import { expect, test } from 'vitest'
import { card, press, see } from './support/browser.ts'
import { deployWallet } from './support/contract-wallet.ts'
import {
  act,
  apply,
  createFirm,
  deposit,
  enter,
  giveGas,
  pageOf,
  pay,
  somebody,
  turnTo,
  veilpay,
} from './support/office.ts'
import { net, startForFile } from './support/stage.ts'
import { balancesOn, MONEY, move } from './support/token.ts'

const [boss, spare, signer, friend] = [somebody(), somebody(), somebody(), somebody()]
const OPEN = 'Open your pay'
let firm: Address
let token: Address
let passkey: Address

async function newBrowser() {
  const { page, prompts } = await pageOf(signer, { contract: passkey, signsAtRandom: true })
  await press(card(await enter(page, firm, 'worker'), OPEN), 'Sign')
  await card(page, 'Pay to collect').waitFor()
  return { page, prompts }
}

const release = (page: Page) => act(page, 'Treasury', 'Release what is due')

startForFile()

test('an employer names a spare key as it creates its firm, and pays a passkey', async () => {
  await giveGas(spare, signer)
  passkey = await deployWallet(signer)
  token = (await veilpay(`fund --key funder.key ${boss.address} --dollars 9000`)).token
  const { page } = await pageOf(boss)
  firm = await createFirm(page, { 'The token': token, 'A spare key': spare.address })
  await deposit(page, '9000')
  await apply(page, 'Hire', ['address,salary', `${passkey},1000`])
  await pay(page, '2027-01', ['address,bonus', `${passkey},0`])
  expect(await release(page)).toContain('is paid')
  await turnTo(page, 'Settings')
  await see(card(page, 'In case you lose your key'), `You have named ${spare.address}`)
})

test('the passkey reads its pay, collects it and spends it, with no gas', async () => {
  const { page, prompts } = await newBrowser()
  await press(page, 'Open payslip')
  await see(card(page, 'Payslip'), '$628.00')
  expect(await act(page, 'Pay to collect', 'Collect my pay')).toBe('$628.00 collected.')
  await press(page, 'Show balance')
  expect(await move(page, 'Send', '28', friend.address)).toBe('$28.00 sent.')
  expect(prompts).not.toContain('eth_sendTransaction')

  prompts.length = 0
  await page.reload()
  await press(page, 'Show balance')
  expect(await balancesOn(page)).toEqual(['$600.00', '$0.00'])
  expect(prompts).toEqual([])
})

test('another browser takes the place of the first, and can be made to forget its key', async () => {
  const first = (await newBrowser()).page
  const { page } = await newBrowser()
  await card(first, OPEN).waitFor()
  await press(page, 'Open their amounts')
  await see(card(page, MONEY), `Payment of $28.00 to ${friend.address}`)
  await press(page, 'Show balance')
  expect(await move(page, 'Withdraw', '600')).toBe('$600.00 withdrawn.')
  expect(await balancesOn(page)).toEqual(['$0.00', '$600.00'])
  await press(page, 'Forget this browser')
  await press(page, /^Connect/)
  await card(page, OPEN).waitFor()
})

test("the employer's spare takes the firm over with more tokens than one step moves, and pays", async () => {
  writeFileSync(join(net.dir, 'pay.csv'), `address,bonus\n${passkey},0\n`)
  for (const month of [2, 3, 4])
    await veilpay(`payroll pay pay.csv --period 2027-0${month} --yes --payroll ${firm}`, boss)
  const credits = { address: token, abi: tokenAbi, functionName: 'creditsOf' } as const
  const args = [boss.address, 0n, 0n] as const
  const [, count] = await net.walletOf(boss.key).readContract({ ...credits, args })
  expect(count).toBeGreaterThan(12n)

  const page = await enter((await pageOf(spare)).page, firm)
  await press(card(page, 'You are a spare key'), 'Take over')
  await pay(page, '2027-05', ['address,bonus', `${passkey},0`])
  expect(await release(page)).toContain('is paid')
  await see(card(page, 'Treasury'), '$4,000.00')
  expect((await veilpay('token balance', spare)).balance).toBe('1860.00')
  await turnTo(page, 'Settings')
  await see(page, 'this firm can never pay again')
})
