// What the pages' scripts share: Chromium (CHROMIUM, or `chromium` on the PATH), a stand-in wallet, and a firm.
import { execFile, execSync } from 'node:child_process'
import { readFileSync, writeFileSync } from 'node:fs'
import { createRequire } from 'node:module'
import { promisify } from 'node:util'
import { privateKeyToAccount } from 'viem/accounts'
import { connect, network } from './app.mjs'

const { chromium } = createRequire(`${process.env.VEILPAY_REPO}/apps/web/`)('playwright-core')
const executablePath = process.env.CHROMIUM ?? execSync('command -v chromium', { encoding: 'utf8' }).trim()
let browser

export async function cli(who, line) {
  const words = [...line.split(' '), '--json', ...(who ? ['--key', `${who}.key`] : [])]
  const { stdout } = await promisify(execFile)(process.env.VEILPAY_BIN, words)
  return JSON.parse(stdout)
}
export const keyOf = (who) => privateKeyToAccount(readFileSync(`${who}.key`, 'utf8').trim())
export const people = (...names) => Promise.all(names.map((it) => cli(null, `keygen ${it}.key`).then(() => keyOf(it).address)))
export const file = (name, ...lines) => (writeFileSync(name, `${lines.join('\n')}\n`), name)

// The key `boss` runs it, and `ann` and `bo` earn $4,000.
export async function usualFirm(options = '') {
  const [boss, ann, bo] = await people('boss', 'ann', 'bo')
  await cli(null, `fund ${boss} --dollars 1000000`)
  const { payroll } = await cli('boss', `payroll create --name Acme --year 2027 --federal 20 --state 5 --social 6 --retirement 4${options}`)
  process.env.VEILPAY_PAYROLL = payroll
  await cli('boss', 'payroll fund 100000')
  await cli('boss', `payroll hire ${file('staff.csv', 'name,address,salary', `Ann,${ann},4000`, `Bo,${bo},4000`)} --yes`)
  return { boss, ann, bo, payroll }
}

// `hooks.before(method, params)` runs while the wallet's prompt is open. Every question of the page gets a yes.
export async function open(who, path, hooks = {}) {
  browser ??= await chromium.launch({ executablePath })
  const context = await browser.newContext({ baseURL: JSON.parse(readFileSync('up.json')).pages, locale: 'en-US' })
  context.setDefaultTimeout(60_000)
  const [page, wallet] = [await context.newPage(), connect(keyOf(who))]
  page.on('dialog', (it) => it.accept('A slip'))
  await page.exposeFunction('askWallet', async ({ method, params }) => {
    if (method === 'eth_chainId') return `0x${network.chainId.toString(16)}`
    if (['eth_accounts', 'eth_requestAccounts'].includes(method)) return [wallet.account.address]
    await hooks.before?.(method, params)
    if (method === 'eth_signTypedData_v4') return wallet.signTypedData(JSON.parse(params[1])).then(hooks.signature)
    if (method !== 'eth_sendTransaction') throw new Error(`the wallet cannot ${method}`)
    const { to, data, gas, value } = params[0]
    return wallet.sendTransaction({ to, data, gas: gas && BigInt(gas), value: value && BigInt(value) })
  })
  await page.addInitScript('window.ethereum = { request: (call) => window.askWallet(call) }')
  const firm = process.env.VEILPAY_PAYROLL
  await page.goto(firm ? `/?firm=${firm}#/${path}` : `/#/${path}`)
  if (firm) await press(page, /^Connect/)
  return page
}
export const card = (page, name) => page.getByRole('region', { name, exact: true })
export const press = (within, name) => within.getByRole('button', { name }).click()
export const see = (within, text) => within.getByText(text).first().waitFor()
export const turnTo = (page, name) => page.getByRole('navigation').getByRole('button', { name, exact: true }).click()
export const upload = (within, name, text) => within.locator('input[type=file]').setInputFiles({ name, mimeType: 'text/plain', buffer: Buffer.from(text) })
export const textOf = async (within) => (await within.innerText()).replace(/\s+/g, ' ')
// Presses a button, and gives what its card then says.
export async function act(within, name, timeout) {
  await press(within, name)
  await new Promise((resolve) => setTimeout(resolve, 300))
  return within.locator('.notice.good, .notice.bad, .notice.info').last().innerText({ timeout })
}
export async function savedBy(page, work) {
  const [download] = await Promise.all([page.waitForEvent('download'), work()])
  return readFileSync(await download.path(), 'utf8')
}
