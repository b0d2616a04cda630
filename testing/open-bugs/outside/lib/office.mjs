// More for the pages' scripts: commands that may fail, and contract wallets. Those need `build Shared`.
import { execFile, execSync } from 'node:child_process'
import { readFileSync } from 'node:fs'
import { createRequire } from 'node:module'
import { getAddress } from 'viem'
import { artifact, connect, network, sleep } from './app.mjs'
import { card, cli, keyOf, press, turnTo, upload } from './page.mjs'

export * from './app.mjs'
export { card, cli, file, keyOf, people, press, savedBy, see, textOf, turnTo, upload, usualFirm } from './page.mjs'

// Gives the exit code too, and prints what the command said.
export const attempt = (who, line, bin = process.env.VEILPAY_BIN) => new Promise((resolve) => {
  execFile(bin, [...line.split(' '), '--json', ...(who ? ['--key', `${who}.key`] : [])], (error, stdout, stderr) => {
    const [code, text] = [error?.code ?? 0, `${stdout} ${stderr}`.replace(/\s+/g, ' ')]
    console.log(`${who}$ ${line}\n   exit ${code}: ${text.slice(0, 600)}`)
    let json
    try { json = JSON.parse(stdout) } catch {}
    resolve({ code, text, json })
  })
})

export async function walletOf(...signers) {
  await cli(null, `fund ${keyOf(signers[0]).address} --dollars 1000000`)
  const client = connect(keyOf(signers[0]))
  const hash = await client.deployContract({ ...artifact('Shared'), args: [signers.map((it) => keyOf(it).address)] })
  return getAddress((await client.waitForTransactionReceipt({ hash })).contractAddress)
}

const { chromium } = createRequire(`${process.env.VEILPAY_REPO}/apps/web/`)('playwright-core')
let browser
// As `open` of page.mjs. With `contract`, the key acts through that wallet.
export async function open(who, path, { contract, before, base } = {}) {
  browser ??= await chromium.launch({ executablePath: process.env.CHROMIUM ?? execSync('command -v chromium', { encoding: 'utf8' }).trim() })
  const context = await browser.newContext({ baseURL: base ?? JSON.parse(readFileSync('up.json')).pages, locale: 'en-US' })
  context.setDefaultTimeout(45_000)
  const [page, wallet] = [await context.newPage(), connect(keyOf(who))]
  page.on('dialog', (it) => (console.log(`The page asks: ${it.message()}`), it.accept('A slip')))
  page.on('pageerror', (it) => console.log(`The page threw: ${it.message}`))
  await page.exposeFunction('askWallet', async ({ method, params }) => {
    if (method === 'eth_chainId') return `0x${network.chainId.toString(16)}`
    if (['eth_accounts', 'eth_requestAccounts'].includes(method)) return [contract ?? wallet.account.address]
    await before?.(method, params)
    if (method === 'personal_sign') return wallet.signMessage({ message: { raw: params[0] } })
    if (method === 'eth_signTypedData_v4') return wallet.signTypedData(JSON.parse(params[1]))
    if (method !== 'eth_sendTransaction') throw new Error(`the wallet cannot ${method}`)
    const { to, data = '0x', gas, value = 0 } = params[0]
    if (contract) return wallet.writeContract({ address: contract, abi: artifact('Shared').abi, functionName: 'execute', args: [to, BigInt(value), data] })
    return wallet.sendTransaction({ to, data, gas: gas && BigInt(gas), value: BigInt(value) })
  })
  await page.addInitScript('window.ethereum = { request: (call) => window.askWallet(call) }')
  const firm = process.env.VEILPAY_PAYROLL
  await page.goto(firm ? `/?firm=${firm}#/${path}` : `/#/${path}`)
  if (firm) await press(page, /^Connect/)
  return page
}

// Presses a button of a card, and gives and prints what the card then says.
export async function act(page, title, button) {
  const within = card(page, title)
  await press(within, button)
  await sleep(300)
  await within.getByRole('button', { name: 'Stop' }).waitFor({ state: 'detached' })
  const said = await within.locator('.notice.good, .notice.bad, .notice.info').last().innerText()
  console.log(`[${title}] ${button}: ${said}`)
  return said
}
export async function payOnPage(page, period, lines, reference = '') {
  await turnTo(page, 'Pay')
  await page.getByLabel('Period:').fill(period)
  await page.getByLabel('off-cycle').fill(reference)
  await upload(card(page, 'Pay run'), 'pay.csv', lines.join('\n'))
  await card(page, 'Pay run').getByRole('button', { name: /^Approve/ }).waitFor()
  for (const box of await page.getByLabel('I have checked').all()) await box.check()
  return act(page, 'Pay run', /^Approve/)
}
export async function treasury(page, button, dollars, reference = '') {
  await page.getByLabel('Deposit, in dollars').fill(dollars)
  await page.getByLabel('Its reference').fill(reference)
  return act(page, 'Treasury', button)
}
export async function money(page) {
  const within = card(page, 'Your money')
  await press(within, 'Show balance')
  await within.getByText('Your plain balance is').or(within.locator('.notice.bad')).waitFor()
  return within.locator('.figure').innerText()
}
export async function createOnPage(page) {
  await page.getByText('Create a firm').click()
  for (const [label, text] of Object.entries({ name: 'Acme', 'tax year': '2027', Federal: '20', State: '5', Social: '6', Retirement: '4' }))
    await page.getByLabel(label).first().fill(text)
  await press(page, /^Create with/)
  await card(page, 'Pay run').waitFor()
  process.env.VEILPAY_PAYROLL = new URL(page.url()).searchParams.get('firm')
}
