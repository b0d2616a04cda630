/** Running a new firm through the pages. */

import { execFile } from 'node:child_process'
import { readFileSync, writeFileSync } from 'node:fs'
import { join } from 'node:path'
import { promisify } from 'node:util'
import type { BrowserContextOptions, Locator, Page } from 'playwright-core'
import type { Abi, Address, Hex } from 'viem'
import { generatePrivateKey, privateKeyToAddress } from 'viem/accounts'
import { expect } from 'vitest'
import { asReleased } from '../../../../sdk/test/support/first-release.ts'
import { inRepository } from '../../../../sdk/test/support/localnet.ts'
import { approve, card, installWallet, press, type Quirks, upload } from './browser.ts'
import { browser, net } from './stage.ts'

export const firmAbi: Abi = JSON.parse(
  readFileSync(inRepository('contracts/artifacts/Firm.abi.json'), 'utf8'),
)

export type Somebody = { key: Hex; address: Address }

export function somebody(): Somebody {
  const key = generatePrivateKey()
  return { key, address: privateKeyToAddress(key) }
}

/** Runs a command in the network's folder, and gives its JSON. */
export async function veilpay(line: string, as?: Somebody) {
  if (as) writeFileSync(join(net.dir, `${as.address}.key`), as.key, { mode: 0o600 })
  const { stdout } = await promisify(execFile)(
    process.env.VEILPAY_BIN ?? inRepository('target/debug/veilpay'),
    `${line} --json${as ? ` --key ${as.address}.key` : ''}`.split(' '),
    { cwd: net.dir, env: { ...process.env, VEILPAY_NETWORK: 'network.toml' } },
  )
  return JSON.parse(stdout)
}

/** The same with the first release's program. */
export function oldVeilpay(line: string, as: Somebody) {
  writeFileSync(join(net.dir, `${as.address}.key`), as.key, { mode: 0o600 })
  return asReleased(net.dir, `${line} --key ${as.address}.key`)
}

export const giveGas = (...people: Pick<Somebody, 'address'>[]) =>
  veilpay(`fund --key funder.key ${people.map((it) => it.address).join(' ')}`)

/** What a card says once its job has ended. */
export async function outcomeOf(within: Locator) {
  await within.getByRole('button', { name: 'Stop' }).waitFor({ state: 'detached' })
  return within.locator('.notice.good, .notice.bad, .notice.info').last().innerText()
}

/** A page with a wallet. It says yes to every question of the page's. */
export async function pageOf(who: Somebody, quirks?: Quirks, device?: BrowserContextOptions) {
  const page = await browser.newPage(device)
  page.on('dialog', (dialog) => dialog.accept('A slip'))
  return { page, prompts: await installWallet(page, net, who.key, quirks) }
}

export async function enter(page: Page, firm: Address, path = 'employer') {
  await page.goto(`/?firm=${firm}#/${path}`)
  await press(page, /^Connect/)
  return page
}

/** The firm only keeps books, unless `more` has a token. */
export async function askToCreate(page: Page, more: Record<string, string> = {}) {
  await page.goto('/#/employer')
  await page.getByText('Create a firm').click()
  await page.getByLabel('The token').clear()
  const rates = { Federal: '22', State: '5', Social: '6.2%', Retirement: '4' }
  for (const [label, value] of Object.entries({
    name: 'Crumb & Co',
    'tax year': '2027',
    ...rates,
    ...more,
  }))
    await page.getByLabel(label).fill(value)
  await press(page, /^Create with/)
}

export async function createFirm(page: Page, more?: Record<string, string>) {
  await askToCreate(page, more)
  await expectOffice(page)
  return new URL(page.url()).searchParams.get('firm') as Address
}

export async function expectOffice(page: Page) {
  const shown = card(page, 'Pay run').or(page.getByRole('alert')).first()
  expect(await shown.innerText()).toContain('Pay run')
}

export async function openOffice(who: Somebody, firm: Address, quirks?: Quirks) {
  const { page, prompts } = await pageOf(who, quirks)
  await expectOffice(await enter(page, firm))
  prompts.length = 0
  return { page, prompts }
}

export const turnTo = (page: Page, name: string) =>
  page.getByRole('navigation').getByRole('button', { name, exact: true }).click()

export const drop = (page: Page, title: string, lines: string[]) =>
  upload(card(page, title), 'file.csv', lines.join('\n'))

/** Approves the review in a card. A refusal fails the test at once. */
export async function send(page: Page, title: string) {
  const within = card(page, title)
  const button = within.getByRole('button', { name: /^Approve/ })
  await button.or(within.getByRole('alert')).first().waitFor()
  expect(await within.getByRole('alert').allInnerTexts()).toEqual([])
  await approve(within, /^Approve/)
}

export async function apply(page: Page, title: string, lines: string[]) {
  await turnTo(page, 'Staff')
  await drop(page, title, lines)
  await send(page, title)
  return outcomeOf(card(page, title))
}

export async function choosePay(page: Page, period: string, lines: string[], reference = '') {
  await turnTo(page, 'Pay')
  await page.getByLabel('Period:').fill(period)
  await page.getByLabel('off-cycle').fill(reference)
  await drop(page, 'Pay run', lines)
}

export async function pay(page: Page, period: string, lines: string[], reference?: string) {
  await choosePay(page, period, lines, reference)
  await send(page, 'Pay run')
  return outcomeOf(card(page, 'Pay run'))
}

/** Presses a button, and gives what its card then says. */
export async function act(page: Page, title: string, button: string | RegExp) {
  await press(card(page, title), button)
  return outcomeOf(card(page, title))
}

export async function deposit(page: Page, dollars: string) {
  await turnTo(page, 'Pay')
  await page.getByLabel('Deposit, in dollars').fill(dollars)
  return act(page, 'Treasury', 'Deposit')
}

/** The text of the file that the page saves during `work`. */
export async function savedBy(page: Page, work: () => Promise<unknown>) {
  const [download] = await Promise.all([page.waitForEvent('download'), work()])
  return readFileSync(await download.path(), 'utf8').replace(/^\uFEFF/, '')
}

/** The message whose signature gives a reader. */
export const signIn = () =>
  ({
    domain: {
      name: 'Veilpay',
      version: '1',
      chainId: net.network.chainId,
      verifyingContract: net.network.contracts.executor,
    },
    types: { PayrollKey: [{ name: 'purpose', type: 'string' }] },
    primaryType: 'PayrollKey',
    message: {
      purpose: 'Read all figures of my firms. Sign this only on a payroll page that you trust.',
    },
  }) as const
