/** The pages send money only where somebody can spend it, and find it there. The tests tell one story. */

import type { Page } from 'playwright-core'
import { privateKeyToAddress } from 'viem/accounts'
import { expect, test } from 'vitest'
import { veilActions } from '../../../sdk/src/index.ts'
import { card, press, type Quirks, see } from './support/browser.ts'
import { type Clerk, foundFirm } from './support/clerk.ts'
import { deployWallet } from './support/contract-wallet.ts'
import {
  act,
  apply,
  createFirm,
  deposit,
  enter,
  giveGas,
  openOffice,
  pageOf,
  pay,
  type Somebody,
  somebody,
  turnTo,
  veilpay,
} from './support/office.ts'
import { net, startForFile } from './support/stage.ts'
import { balancesOn, MONEY, move } from './support/token.ts'

const PAYEES = 'Who gets what is withheld'
const [SPARE, LOST] = ['In case you lose your key', 'Have you lost a key?']
const [boss, ann, dee, eve, spare, taxman] = [
  somebody(),
  somebody(),
  somebody(),
  somebody(),
  somebody(),
  somebody(),
]
const rowsOf = (cells: string) => [ann, dee, eve].map((it) => `${it.address},${cells}`)
let clerk: Clerk
/** What the card said after a send and a reload. */

const visit = async (who: Somebody, quirks?: Quirks) =>
  enter((await pageOf(who, quirks)).page, clerk.firm, 'worker')
const collect = (page: Page) => act(page, 'Pay to collect', 'Collect my pay')

async function name(page: Page, address: string) {
  await page.getByLabel('Recovery address').fill(address)
  return act(page, SPARE, 'Name it')
}

async function takeOver(page: Page, lost: Somebody) {
  await page.getByLabel('The lost address').fill(lost.address)
  expect(await act(page, LOST, 'Take over')).toContain('is now yours')
}

startForFile()

test('a change of one payee or rate leaves those that were changed elsewhere, with a wallet that signs in 0 or 1', async () => {
  clerk = await foundFirm(boss)
  await clerk.run('hire rows.csv --yes', 'address,salary', ...rowsOf('4000.10'))
  const { page } = await openOffice(boss, clerk.firm, { endsInParity: true })
  await turnTo(page, 'Settings')
  await page.getByLabel('Payee of state').fill(privateKeyToAddress(net.sample.auditor.key))
  expect(await act(page, PAYEES, 'Change the payees')).toContain('sample account')
  const change = async (line: string, rate: string) => {
    await page.getByLabel(`Payee of ${line}`).fill(somebody().address)
    expect(await act(page, PAYEES, 'Change the payees')).toContain('are changed')
    await card(page, 'The firm').getByLabel(line).fill(rate)
    expect(await act(page, 'The firm', 'Change the rates')).toContain('are changed')
  }
  await page.getByLabel('Payee of state').clear()
  await change('federal', '21')
  await clerk.run(`payees --federal-to ${taxman.address}`)
  await clerk.run('rates --federal 24 --state 5 --social 6 --retirement 4')
  await change('retirement', '0')
  await expect.poll(() => page.getByLabel('Payee of federal').inputValue()).toBe(taxman.address)

  await clerk.run('pay rows.csv --period 2027-01 --yes', 'address,bonus', ...rowsOf('0'))
  const taxmans = await visit(taxman)
  await see(taxmans, 'You are a payee')
  await press(taxmans, 'Show balance')
  expect(await balancesOn(taxmans)).toEqual(['$2,880.072', '$0.00'])
})

test('pay that another tab collected is not called $0.00, and a recovery brings it back', async () => {
  const [page, late] = [await visit(ann, { endsInParity: true }), await visit(ann)]
  // A button that the next poll has taken away still does what it did.
  const button = await late.getByRole('button', { name: 'Collect my pay' }).elementHandle()
  expect(await collect(page)).toBe('$2,600.065 collected.')
  await button?.evaluate((it: HTMLElement) => it.click())
  expect(await card(late, 'Pay to collect').locator('.notice').innerText()).toContain(
    'collected already',
  )

  expect(await name(page, spare.address)).toContain('is now your')
  await see(card(page, SPARE), 'What you have withdrawn stays with this key')
  const later = await visit(spare)
  await see(later, `You are the recovery address of ${ann.address}`)
  expect(await later.getByText('has not hired you').count()).toBe(0)
  await takeOver(later, ann)
  await card(later, 'Pay to collect').waitFor()
  await press(later, 'Show balance')
  expect(await balancesOn(later)).toEqual(['$2,600.065', '$0.00'])
})

test("a tax authority opens a worker's year by the address that took over", async () => {
  await clerk.run(`grant-tax ${taxman.address} rows.csv`, 'address', spare.address)
  const page = await enter((await pageOf(taxman)).page, clerk.firm)
  await page.getByLabel("The worker's address").fill(spare.address)
  await press(page, 'Open taxes')
  expect(await page.getByRole('table').or(page.getByRole('alert')).innerText()).toContain(
    '$4,000.10',
  )
})

test("a spare key that is the employer's is questioned, and one can be removed", async () => {
  const page = await visit(dee)
  page.removeAllListeners('dialog')
  page.once('dialog', (dialog) => dialog.dismiss())
  expect(await name(page, boss.address)).toContain('Nothing was changed')
  expect(await name(page, somebody().address)).toContain('is now your')
  expect(await act(page, SPARE, 'Remove it')).toContain('no recovery address')
  await see(page, 'Name another address')
  expect(await name(page, eve.address)).toContain('is now your')
})

test('a colleague who is the spare takes over, and nothing is sent to the lost key', async () => {
  const page = await visit(eve)
  expect(await collect(page)).toBe('$2,600.065 collected.')
  await takeOver(page, dee)
  await see(page, `This is the pay of ${dee.address}`)
  await press(page, 'Open payslip')
  await see(card(page, 'Payslip'), '$4,000.10')
  expect(await collect(page)).toBe('$2,600.065 collected.')
  await press(page, 'Back to my own pay')
  await press(page, 'Show balance')
  for (const lost of [ann, dee])
    expect(await move(page, 'Send', '1', lost.address)).toContain('was replaced')
  expect(await balancesOn(page)).toEqual(['$5,200.13', '$0.00'])
})

test('an amount can be entered as the page shows it', async () => {
  const page = await visit(eve)
  await press(page, 'Show balance')
  expect(await page.getByLabel('Amount, in dollars').getAttribute('inputmode')).toBe('decimal')
  expect(await move(page, 'Withdraw', '1.125')).toContain('Enter an amount')
  expect(await move(page, 'Send', '$5,199.005', spare.address)).toBe('$5,199.005 sent.')
  await see(card(page, MONEY), '$1.125')
  expect(await move(page, 'Withdraw', '$1.125')).toBe('$1.125 withdrawn.')
  await page.reload()
  await press(page, 'Show balance')
  expect(await balancesOn(page)).toEqual(['$0.00', '$1.125'])
  await see(card(page, MONEY), `Payment of $5,199.005 to ${spare.address}`)
})

test('a worker with a little gas pays for itself while the relayer is away', async () => {
  await clerk.run('pay rows.csv --period 2027-02 --yes', 'address,bonus', ...rowsOf('0'))
  const wallet = net.walletOf(boss.key)
  const value = 3_000_000n * (await wallet.getGasPrice())
  const hash = await wallet.sendTransaction({ to: eve.address, value })
  await wallet.waitForTransactionReceipt({ hash })
  const page = await visit(eve)
  await page.route('**/v1/relay', (route) => route.abort())
  const asked = page.waitForRequest('**/v1/relay')
  expect(await collect(page)).toBe('$2,600.065 collected.')
  await asked
})

test('a spare that is lost in turn hands its tokens on once it has said so, with the references that it used', async () => {
  const [page, next] = [await visit(spare), somebody()]
  const sdkOf = ({ key }: Somebody) =>
    net.walletOf(key).extend(veilActions({ network: net.network }))
  const funded = await veilpay(`fund --key funder.key ${spare.address} --dollars 1`)
  const token = await sdkOf(spare).verifyToken({ address: funded.token })
  const rent = { token, kind: 'unwrap', amount: 1_000_000n, reference: 'rent' } as const
  await sdkOf(spare).moveTokens(rent)
  await press(page, 'Show balance')
  expect(await move(page, 'Withdraw', '2')).toBe('$2.00 withdrawn.')
  const left = await sdkOf(spare).getTokenBalance({ token })

  expect(await name(page, next.address)).toContain('say whether its tokens')
  await page.getByLabel('I am this worker').check()
  expect(await name(page, next.address)).toContain('is now your')
  const later = await visit(next)
  await takeOver(later, spare)
  await see(card(later, LOST), 'Its plain balance of $4.00 stays there')
  await expect(sdkOf(next).moveTokens(rent)).rejects.toThrow(`earlier key ${spare.address}`)
  expect(await sdkOf(next).getTokenBalance({ token })).toBe(left)
  await card(later, 'Pay to collect').waitFor()
  await press(later, 'Show balance')
  expect(await move(later, 'Withdraw', '3')).toBe('$3.00 withdrawn.')

  await giveGas(next)
  await sdkOf(next).moveTokens({ ...rent, kind: 'transfer', to: spare.address, reference: 'late' })
  expect(await act(later, LOST, 'Take over')).toContain('may still hold tokens')
  expect(await sdkOf(spare).getTokenBalance({ token })).toBe(rent.amount)
  await press(later, 'Show balance')
  await balancesOn(later)
  await later.getByLabel('Fetch those tokens too').check()
  expect(await act(later, LOST, 'Take over')).not.toContain('may still hold')
  expect(await sdkOf(spare).getTokenBalance({ token })).toBe(0n)
  await see(card(later, MONEY), 'It has changed')
})

test("a contract wallet's firm pays its employer where the employer can spend", async () => {
  const contract = await deployWallet(boss)
  const { token } = await veilpay(`fund --key funder.key ${contract} --dollars 20000`)
  const { page } = await pageOf(boss, { contract })
  const firm = await createFirm(page, { 'The token': token, 'Payee of state': taxman.address })
  await turnTo(page, 'Settings')
  await page.getByLabel('Payee of state').clear()
  expect(await act(page, PAYEES, 'Change the payees')).toContain('are changed')
  expect(await deposit(page, '5000')).toContain('is final')
  await apply(page, 'Hire', ['address,salary', ...rowsOf('1000')])
  await pay(page, '2027-01', ['address,bonus', ...rowsOf('0')])
  expect(await act(page, 'Treasury', 'Release what is due')).toContain('is paid')
  await turnTo(page, 'Settings')
  await expect
    .poll(async () => {
      // The release hides a balance that was opened before the page had seen it.
      await press(page, 'Show balance')
      await card(page, MONEY)
        .getByRole('button', { name: 'Show balance', disabled: false })
        .waitFor()
      return card(page, MONEY).locator('.figure').innerText()
    })
    .toBe('$1,116.00')

  const asWorker = await enter((await pageOf(boss, { contract })).page, firm, 'worker')
  await press(asWorker, 'Show balance')
  expect(await move(asWorker, 'Withdraw', '1000')).toBe('$1,000.00 withdrawn.')
  expect(await balancesOn(asWorker)).toEqual(['$116.00', '$16,000.00'])

  await veilpay(`fund --key funder.key ${boss.address} --dollars 700`)
  const asSigner = (line: string) =>
    veilpay(`payroll ${line} --payroll ${firm} --wallet ${contract}`, boss)
  await asSigner('reader')
  await asSigner('fund 700 --reference april')
  expect((await asSigner('withdraw 50 --reference back')).when).toBe('now')
  await press(card(page, 'Open the books'), 'Sign')
  await page.getByLabel('Its reference').fill('april')
  expect(await deposit(page, '7000')).toContain('used for another amount')
})
