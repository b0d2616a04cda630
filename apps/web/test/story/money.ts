/** A firm takes a token, and its deposit ends in the plain balance of a worker who has no gas. */

import { type Address, erc20Abi, getAddress, parseAbi } from 'viem'
import { expect, test } from 'vitest'
import { artifact } from '../../../../sdk/test/support/localnet.ts'
import { card, press, see } from '../support/browser.ts'
import { findLeaks } from '../support/leaks.ts'
import {
  act,
  apply,
  createFirm,
  deposit,
  enter,
  pageOf,
  pay,
  somebody,
  turnTo,
  veilpay,
} from '../support/office.ts'
import { browser, net } from '../support/stage.ts'
import { balancesOn, move } from '../support/token.ts'

test('a worker is paid in a token, sends a part and withdraws the rest, and the payees get what is withheld', async () => {
  const [boss, ann, bob, taxman] = [somebody(), somebody(), somebody(), somebody()]
  const { token } = await veilpay(`fund --key funder.key ${boss.address} --dollars 20000`)
  const ledger = net.walletOf(boss.key)
  const hash = await ledger.deployContract({ ...artifact('Wallet'), args: [bob.address] })
  const contract = getAddress(
    `${(await ledger.waitForTransactionReceipt({ hash })).contractAddress}`,
  )
  const office = (await pageOf(boss)).page
  const firm = await createFirm(office)
  const release = () => act(office, 'Treasury', 'Release what is due')
  await turnTo(office, 'Settings')
  await office.getByLabel('Payee of federal').fill(taxman.address)
  expect(await act(office, 'Pay in a token', 'Use this token')).toContain('now pays money')
  await card(office, 'Who gets what is withheld').getByLabel('Payee of state').fill(taxman.address)
  expect(await act(office, 'Who gets what is withheld', 'Change the payees')).toContain(
    'are changed',
  )
  await apply(office, 'Hire', [
    'address,salary,limit',
    `${ann.address},4000.02,500`,
    `${contract},1000,`,
  ])
  await pay(office, '2027-01', ['address,bonus', `${ann.address},0`, `${contract},0`])
  expect(await release()).toContain('lacks $5,500.02')

  const anns = await enter((await pageOf(ann)).page, firm, 'worker')
  await press(anns, 'Open payslip')
  await anns.getByText('Due', { exact: true }).waitFor()
  await see(anns, 'None waits')
  expect(await deposit(office, '20000.01')).toContain('balance is too small')
  await office.getByLabel('Its reference').fill('january')
  expect(await deposit(office, '6000')).toContain('is final')
  expect(
    (await veilpay(`payroll fund 6000 --reference january --payroll ${firm}`, boss)).when,
  ).toBe('before')
  await see(card(office, 'Treasury'), '$999.98')
  await office.getByLabel('Deposit, in dollars').fill('99.98')
  expect(await act(office, 'Treasury', 'Take that much back')).toContain('next release')
  expect(await release()).toContain('is paid')

  const asAnn = async () => {
    await anns.getByText('Paid', { exact: true }).waitFor()
    expect(await act(anns, 'Pay to collect', 'Collect my pay')).toBe('$2,512.01256 collected.')
    await press(anns, 'Show balance')
    expect(await move(anns, 'Send', '731.29', taxman.address)).toBe('$731.29 sent.')
    const [rest = ''] = await balancesOn(anns)
    expect(await move(anns, 'Withdraw', rest)).toBe('$1,780.72256 withdrawn.')
    expect(await balancesOn(anns)).toEqual(['$0.00', '$1,780.72256'])
    expect(await ledger.getBalance(ann)).toBe(0n)
  }
  const asBob = async () => {
    const page = await enter((await pageOf(bob, { contract })).page, firm, 'worker')
    await press(card(page, 'Open your pay'), 'Sign')
    expect(await act(page, 'Pay to collect', 'Collect my pay')).toBe('$628.00 collected.')
    await press(page, 'Show balance')
    expect(await move(page, 'Withdraw', '600')).toBe('$600.00 withdrawn.')
    expect(await balancesOn(page)).toEqual(['$28.00', '$600.00'])
  }
  await Promise.all([asAnn(), asBob()])

  const taxmans = await enter((await pageOf(taxman)).page, firm, 'worker')
  await turnTo(office, 'Settings')
  for (const page of [taxmans, office]) await press(page, 'Show balance')
  // 27% of the gross and Ann's part, and 10.2% and what was taken back.
  expect(await balancesOn(taxmans)).toEqual(['$2,081.2954', '$0.00'])
  expect(await balancesOn(office)).toEqual(['$609.98204', '$14,000.00'])
  const address = await ledger.readContract({
    address: token,
    abi: parseAbi(['function asset() view returns (address)']),
    functionName: 'asset',
  })
  const plain = (owner: Address) =>
    ledger.readContract({ address, abi: erc20Abi, functionName: 'balanceOf', args: [owner] })
  expect(await plain(ann.address)).toBe(1_780_722_560n)
  // Those two, Bob's rest, the treasury, Ann's limit, and the sample firm's deposit.
  expect(await plain(token)).toBe(
    2_081_295_400n + 609_982_040n + (28n + 400n + 500n + 1_000_000n) * 1_000_000n,
  )
  const sent = browser.traffic.map(({ text }) => text).join('\n')
  expect(findLeaks(sent, { micros: [731_290_000n, 2_512_012_560n], keys: [ann.key] })).toEqual([])
})
