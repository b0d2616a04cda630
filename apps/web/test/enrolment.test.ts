/** From a hire file without addresses to money in the hands of a worker who has only a phone. */

import type { Page } from 'playwright-core'
import { erc20Abi } from 'viem'
import { mnemonicToAccount } from 'viem/accounts'
import { expect, test } from 'vitest'
import { card, installWallet, press, see } from './support/browser.ts'
import { foundFirm } from './support/clerk.ts'
import { deployWallet } from './support/contract-wallet.ts'
import {
  act,
  apply,
  createFirm,
  deposit,
  giveGas,
  pageOf,
  pay,
  savedBy,
  somebody,
  turnTo,
  veilpay,
} from './support/office.ts'
import { newPhone, pagesByName, setUp, signInWith, wordsOn } from './support/phone.ts'
import { browser, net, startForFile } from './support/stage.ts'

startForFile(undefined, [])

const HIRES = ['Employee ID,Name,Salary', 'E1,Ann Oak,4000', 'E2,Bob Elm,3000', 'E3,Cy Fir,2000']

async function openPayslip(page: Page, dollars: string) {
  await press(page, 'Open payslip')
  await see(card(page, 'Payslip').locator('.headline'), dollars)
  await see(card(page, 'Payslip'), '2027 to date')
}

test('a phone with a passkey and no gas claims, reads, collects, sends and withdraws', async () => {
  const [boss, friend] = [somebody(), somebody()]
  const { firm, run } = await foundFirm(boss)
  await run('hire rows.csv', ...HIRES)
  await run('pay rows.csv --period 2027-01', 'Employee ID,Bonus', 'E1,0', 'E2,0', 'E3,0')
  const [{ link }] = await run(`links --pages ${pagesByName()}`)

  const { page, wipe, passkeys } = await newPhone({ hasPrf: true })
  await page.goto(link)
  await press(page, 'Set up')
  await see(page, 'Your passkey signs you in')
  await press(page, 'I have saved them')
  await see(page, 'Check your words')
  for (const field of await page.getByLabel(/^Word \d+$/).all()) await field.fill('xxx')
  await press(page, 'Claim my pay')
  await see(page, 'Those are not the words')
  expect(await run('links')).toHaveLength(3)
  await press(page, 'Show the words again')
  const words = await setUp(page)
  await see(page, 'Acme knows you as Ann Oak')
  expect(page.url()).toBe(`${pagesByName()}/?firm=${firm.toLowerCase()}#/worker`)
  // Each takes transactions of the same key, and an eager worker does not wait.
  await press(page, 'Collect my pay')
  await openPayslip(page, '$2,600.00')
  expect((await run('links')).map((it: { name: string }) => it.name)).toEqual(['Bob Elm', 'Cy Fir'])

  await see(page, '$2,600.00 collected')
  const money = card(page, 'Your money')
  await press(money, 'Show balance')
  for (const [verb, dollars, done] of [
    ['Send', '100', '$100.00 sent'],
    ['Withdraw', '500', '$500.00 withdrawn'],
  ] as const) {
    await money.getByLabel('Amount').fill(dollars)
    await money.getByLabel('Recipient').fill(friend.address)
    await press(money, verb)
    await see(money, done)
  }
  await see(money.locator('.figure'), '$2,000.00')
  const ledger = net.walletOf(friend.key)
  const asset = (await money.locator('code').first().innerText()) as `0x${string}`
  const call = { address: asset, abi: erc20Abi, functionName: 'balanceOf' } as const
  expect(await ledger.readContract({ ...call, args: [friend.address] })).toBe(500_000_000n)
  // The words are a wallet's, and the key never had gas.
  const { address } = mnemonicToAccount(words.join(' '))
  await page.getByTitle('Show and copy the address').click()
  await see(page, address)
  expect(await ledger.getBalance({ address })).toBe(0n)

  // As on another device that the passkey is synced to, where not even the firm is known.
  await wipe()
  await page.goto(`${pagesByName()}/#/worker`)
  await press(page, 'Use my passkey')
  await openPayslip(page, '$2,600.00')
  expect(await passkeys()).toBe(1)

  // The phone is lost. The old link says when it was claimed, and the words bring the key back.
  const next = await newPhone({ hasPrf: true })
  await next.page.goto(link)
  await see(next.page, /This link was claimed on .*\d{4}/)
  await signInWith(next.page, words.slice(1))
  await see(next.page, 'These are 11')
  await signInWith(next.page, words)
  await openPayslip(next.page, '$2,600.00')
  await press(next.page, 'Sign out')
  await press(next.page, 'Use my passkey')
  await press(card(next.page, 'Your 12 words'), 'Show them')
  expect(await wordsOn(next.page)).toEqual(words)
  await next.wipe()
  await next.page.goto(`${pagesByName()}/#/worker`)
  await press(next.page, 'Use my passkey')
  await see(next.page, 'Enter your 12 words')

  const secret = link.slice(-40, -8)
  const sent = browser.traffic.filter(({ url }) => !url.includes('#/claim/'))
  expect(
    sent.filter(({ text }) => text.includes(secret) || text.includes(words.join(' '))),
  ).toEqual([])
})

test('a clerk exports and replaces links on the page, and starts over after a wrong claim', async () => {
  const [boss, thief] = [somebody(), somebody()]
  await giveGas(boss)
  const { page } = await pageOf(boss)
  // The registrar is away, so the firm has no quota and the relayer would pay for no claim.
  await page.route('**/v1/quotas/*', (route) => route.abort())
  const firm = await createFirm(page)
  await page.unroute('**/v1/quotas/*')
  await deposit(page, '100000')
  expect(await apply(page, 'Roster', HIRES)).toContain('up to date')
  const links = card(page, 'Links')
  const exported = async () => {
    const text = await savedBy(page, () => press(links, 'Export the links'))
    const rows = text.trim().split('\n')
    return Object.fromEntries(rows.map((it) => it.split(',').slice(-2).reverse()))
  }
  await press(links, 'See who has not claimed')
  await see(links, 'until this firm has a quota')
  const first = await exported()
  await links.getByText('until this firm has a quota').waitFor({ state: 'detached' })
  const listed = await veilpay(`payroll links --payroll ${firm} --pages ${net.pages}`, boss)
  expect(listed.map((it: { link: string }) => it.link)).toEqual([first.E1, first.E2, first.E3])

  // This device makes passkeys, but none that can keep a key.
  const phone = (await newPhone({ hasPrf: false })).page
  const visit = (link: string) => phone.goto(link.replace(net.pages, pagesByName()))
  await visit(first.E1.slice(0, -3))
  await see(phone, 'That link is cut off')
  expect(await act(page, 'Links', 'New link: E1')).toContain('There is a new link')
  await visit(first.E1)
  await see(phone, 'That link no longer works')

  // Somebody else is quicker than the worker, who has the page open already.
  const second = await exported()
  expect(await act(page, 'Links', 'Show link: E1')).toContain(second.E1)
  await visit(second.E1)
  await press(phone, 'Set up')
  await see(phone, 'This browser keeps your key')
  await veilpay(`claim ${second.E1}`, thief)
  await setUp(phone)
  await see(phone, /That link was claimed on .* tell your employer at once/)

  await press(links, 'Look again')
  await links.getByText('Claimed: 1').click()
  expect(await act(page, 'Links', 'Start over: E1')).toContain('has a new link')
  await see(links, 'Not claimed: 3 workers')
  await visit((await exported()).E1)
  await phone.getByText('I have a wallet, or a key').click()
  await press(phone, /^Use the key/)
  await setUp(phone)
  await see(phone, 'Crumb & Co knows you as Ann Oak')

  const wallet = (await pageOf(somebody())).page
  await wallet.goto(first.E2)
  await wallet.getByText('I have a wallet, or a key').click()
  await press(wallet, /^Connect/)
  await press(wallet, 'Claim my pay')
  await see(wallet, 'knows you as Bob Elm')

  const file = ['Employee ID,Bonus', 'E1,0', 'E2,0', 'E3,0']
  expect(await pay(page, '2027-01', file)).toContain('final and due')
  await openPayslip(wallet, '$1,884.00')
  await phone.reload()
  await press(phone, /^Use the key/)
  await openPayslip(phone, '$2,512.00')
  await press(phone, 'Forget this browser')
  await see(phone, 'No wallet?')
  await phone.reload()
  await see(phone, 'I have my 12 words')
  expect(await phone.evaluate(countKept)).toBe(0)
  await turnTo(page, 'Staff')
  await press(links, 'Look again')
  await see(links, 'Not claimed: 1 worker')
})

test("a contract wallet's links follow from words that its browser does not keep", async () => {
  const boss = somebody()
  await giveGas(boss)
  const page = await browser.newPage()
  let words = ''
  page.on('dialog', (dialog) => dialog.accept(words))
  const contract = await deployWallet(boss)
  await giveGas({ address: contract })
  await installWallet(page, net, boss.key, { contract })
  await createFirm(page)
  const saved = await savedBy(page, async () =>
    expect(await apply(page, 'Hire', HIRES.slice(0, 2))).toContain('is hired'),
  )
  const shown = async () => {
    await page.reload()
    await turnTo(page, 'Staff')
    await press(page, 'See who has not claimed')
    return act(page, 'Links', 'Show link: E1')
  }
  expect(await shown()).toContain('made with other words')
  words = saved
  const [link] = (await shown()).match(/http\S+/) ?? []
  expect((await veilpay(`claim ${link}`, somebody())).done).toContain('This pay now goes to')
})

const countKept = () =>
  new Promise((resolve) => {
    const opening = indexedDB.open('veilpay')
    opening.onsuccess = () => {
      const counting = opening.result.transaction('readers').objectStore('readers').count()
      counting.onsuccess = () => resolve(counting.result)
    }
  })
