import { privateKeyToAddress } from 'viem/accounts'
import { expect, test } from 'vitest'
import { payrollAbi } from '../../src/payroll/abi.ts'
import { answerAsStale, card, press, see, tableOf } from '../support/browser.ts'
import { oldPayrollOn, payroll } from '../support/firms.ts'
import { oldVeilpay } from '../support/office.ts'
import { asEmployer, BEN, DRAW, dollars, ledger, net } from './firm.ts'

test('totals that repay an advance add up as shown, and do not show it', async () => {
  await oldVeilpay(`advance ${dollars(DRAW)} --payroll ${net.sample.payroll}`, BEN)
  await oldPayrollOn(`address,bonus\n${BEN.address},`, 'pay --run 3 --period 2027-03')
  const page = await asEmployer()
  await press(page, 'Open totals')
  await see(page, 'Export CSV')
  const shown = await tableOf(card(page, 'Totals'))
  const lines = Object.values(shown).map(([text = '']) => {
    const [whole = '', fraction = ''] = text.replace('−', '-').replace(/[$,]/g, '').split('.')
    return BigInt(whole + fraction.padEnd(6, '0'))
  })
  expect(lines.slice(0, -2).reduce((sum, line) => sum + line)).toBe(lines.at(-2))
  expect(shown['Advances repaid']).toBeUndefined()
})

const grantsOfAuditor = () =>
  ledger().readContract({
    address: net.sample.payroll,
    abi: payrollAbi,
    functionName: 'disclosedTo',
    args: [privateKeyToAddress(net.sample.auditor.key)],
  })

test('a stale backend keeps no auditor from being revoked', async () => {
  await payroll(`grant-auditor ${privateKeyToAddress(net.sample.auditor.key)} --run 3`)
  const page = await asEmployer()
  await answerAsStale(page, net, ['disclosedTo(address)'])
  await page.getByRole('button', { name: 'Revoke' }).first().click()
  await expect.poll(grantsOfAuditor, { timeout: 60_000 }).toBe(0n)
})
