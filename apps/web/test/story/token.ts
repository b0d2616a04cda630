/** The confidential token on the worker's page, at a firm that only keeps books. */

import type { Page } from 'playwright-core'
import { toFunctionSelector } from 'viem'
import { expect, test } from 'vitest'
import { PHONE, press, see } from '../support/browser.ts'
import { act, giveGas, pageOf, type Somebody, somebody, veilpay } from '../support/office.ts'
import { net } from '../support/stage.ts'
import { balancesOn, MONEY, move } from '../support/token.ts'

const FINALIZE = toFunctionSelector('finalize(address,bytes32,bytes)')
const DECLINE = "throw { code: 4001, message: 'User rejected the request.' }"

/** Has the wallet run `script` for its next transaction that begins like this. */
const onNext = (page: Page, selector: string, script: string) =>
  page.evaluate(`{
    const ask = window.askWallet
    window.askWallet = async (call) => {
      if (!call.params?.[0].data?.startsWith('${selector}')) return ask(call)
      window.askWallet = ask
      ${script}
    }
  }`)

test('a worker deposits and sends once, whatever is declined, lost or pressed in another tab', async () => {
  const [ann, bo] = [somebody(), somebody()]
  await giveGas(ann)
  const { token } = await veilpay('token create --test-dollars', ann)
  const rates = '--federal 0 --state 0 --social 0 --retirement 0'
  const { payroll } = await veilpay(`payroll create --books-only --year 2027 ${rates}`, ann)
  const open = async (who: Somebody) => {
    const { page, prompts } = await pageOf(who, {}, PHONE)
    await page.goto(`/?firm=${payroll}&token=${token}#/worker`)
    await press(page, /^Connect/)
    await press(page, 'Show balance')
    return { page, prompts }
  }
  const { page, prompts } = await open(ann)
  expect(await move(page, 'Deposit', '1,000')).toBe('$1,000.00 deposited.')
  expect(await balancesOn(page)).toEqual(['$1,000.00', '$999,000.00'])
  const otherTab = (await open(ann)).page
  await balancesOn(otherTab)

  prompts.length = 0
  expect(await move(page, 'Send', '1', token)).toContain('is a contract')
  expect(await move(page, 'Withdraw', '1', bo.address)).toContain('Empty the recipient')
  expect(await move(page, 'Send', '1000.01', bo.address)).toContain('balance is too small')
  expect(prompts).not.toContain('eth_sendTransaction')
  await onNext(page, '0x', DECLINE)
  expect(await move(page, 'Send', '250.0001', bo.address)).toContain('You declined')
  await onNext(page, FINALIZE, DECLINE)
  expect(await act(page, MONEY, 'Send')).toContain('may still go through')
  await onNext(page, FINALIZE, "await ask(call); throw { code: -32603, message: 'no answer' }")
  expect(await act(page, MONEY, 'Send')).toMatch(/may still go through|\$250.0001 sent/)

  expect(await move(otherTab, 'Withdraw', '5')).toContain('Another payment of yours went through')
  expect(await move(otherTab, 'Send', '250.0001', bo.address)).toContain('had been sent already')
  expect(await balancesOn(otherTab)).toEqual(['$749.9999', '$999,000.00'])
  const bos = (await open(bo)).page
  expect(await balancesOn(bos)).toEqual(['$250.0001', '$0.00'])
  expect(await move(bos, 'Withdraw', '1')).toContain(`send gas to ${bo.address}`)
  await bos.getByLabel('confidential token').fill(net.sample.payroll)
  await press(bos, 'Show balance')
  await see(bos, 'was not created from the expected code')
})
