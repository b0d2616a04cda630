/** Real Chromium, with all that its pages send written down. */

import { execFileSync } from 'node:child_process'
import { randomBytes } from 'node:crypto'
import { type BrowserContextOptions, chromium, type Locator, type Page } from 'playwright-core'
import { type Hex, hexToBigInt, numberToHex, toFunctionSelector, toHex } from 'viem'
import { expect, onTestFinished } from 'vitest'
import { artifact, inRepository, type Localnet } from '../../../../sdk/test/support/localnet.ts'

export const PHONE = { viewport: { width: 360, height: 740 }, isMobile: true }

export type Browser = Awaited<ReturnType<typeof launch>>

export async function launch(net: Localnet) {
  const executablePath = execFileSync(inRepository('tools/chromium.sh'), {
    encoding: 'utf8',
  }).trim()
  const browser = await chromium.launch({ executablePath })
  const sampleFirm = net.sample.payroll
  const traffic: { url: string; text: string }[] = []

  /** A page in a fresh profile, which lasts as long as the test and may throw no error. */
  async function newPage(options: BrowserContextOptions = {}): Promise<Page> {
    const context = await browser.newContext({ baseURL: net.pages, locale: 'en-US', ...options })
    context.setDefaultTimeout(120_000)
    // This includes the requests of Web Workers.
    context.on('request', (request) => {
      const parts = [request.url(), JSON.stringify(request.headers()), request.postData()]
      traffic.push({ url: request.url(), text: parts.join('\n') })
    })
    // A test may have put another firm in the sample's place.
    if (net.sample.payroll !== sampleFirm)
      await context.route('/sample.json', (route) => route.fulfill({ json: net.sample }))
    const page = await context.newPage()
    const surprises: string[] = []
    page.on('pageerror', (error) => surprises.push(error.message))
    page.on('websocket', (socket) => surprises.push(`an unrecorded socket to ${socket.url()}`))
    onTestFinished(async ({ task }) => {
      const name = task.name.replace(/\W+/g, '-')
      await page.screenshot({
        path: inRepository(`apps/web/test/screenshots/${name}.png`),
        fullPage: true,
      })
      traffic.push({ url: net.pages, text: JSON.stringify(await context.storageState()) })
      await context.close()
      expect(surprises).toEqual([])
    })
    return page
  }

  return { newPage, traffic, close: () => browser.close() }
}

/** What a wallet can do behind a page's back. They may be changed while the page is open. */
export type Quirks = {
  /** Only where a key is derived from the signature. */
  signsAtRandom?: boolean
  /** Its signatures end in 0 or 1, as those of some hardware wallets do. */
  endsInParity?: boolean
  /** The key acts through this `Wallet` contract, whose address the page is given. */
  contract?: Hex
  /** Awaited between sending a transaction and telling the page. */
  afterSending?: () => Promise<void>
}

/** Gives the page a wallet whose key stays in this process. Returns the prompts that it showed. */
export async function installWallet(
  page: Page,
  net: Localnet,
  key: Hex,
  quirks: Quirks = {},
): Promise<string[]> {
  const wallet = net.walletOf(key)
  const address = quirks.contract ?? wallet.account.address
  const prompts: string[] = []
  type Call = {
    method: string
    params: [{ to: Hex; data: Hex; gas?: Hex; value?: Hex }, string]
  }
  await page.exposeFunction('askWallet', async ({ method, params }: Call) => {
    if (method === 'eth_chainId') return numberToHex(net.network.chainId)
    if (method === 'eth_accounts') return [address]
    prompts.push(method)
    if (method === 'eth_requestAccounts') return [address]
    if (
      method === 'eth_signTypedData_v4' &&
      quirks.signsAtRandom &&
      params[1].includes('PayrollKey')
    )
      return toHex(randomBytes(65))
    if (method === 'personal_sign')
      return wallet.signMessage({ message: { raw: params[0] as unknown as Hex } })
    if (method === 'eth_signTypedData_v4') {
      const signature = await wallet.signTypedData(JSON.parse(params[1]))
      return quirks.endsInParity ? signature.replace(/1b$/, '00').replace(/1c$/, '01') : signature
    }
    if (method !== 'eth_sendTransaction') throw new Error(`the wallet cannot ${method}`)
    const { to, data, gas, value } = params[0]
    if (quirks.contract) {
      const args = [to, hexToBigInt(value ?? '0x0'), data ?? '0x']
      const { abi } = artifact('Wallet')
      return wallet.writeContract({ address, abi, functionName: 'execute', args })
    }
    const hash = await wallet.sendTransaction({
      to,
      data,
      gas: gas && hexToBigInt(gas),
      value: value && hexToBigInt(value),
    })
    await quirks.afterSending?.()
    return hash
  })
  await page.addInitScript('window.ethereum = { request: (call) => window.askWallet(call) }')
  return prompts
}

/**
 * Answers each call of these functions as a backend would that stopped before their values were
 * written. A call that names a block by hash gets past it, since it would not have that block.
 */
export async function answerAsStale(page: Page, net: Localnet, functions: string[]) {
  const selectors = functions.map((signature) => toFunctionSelector(signature))
  const isStale = ({ method, params }: { method: string; params: [{ data: Hex }, unknown] }) =>
    method === 'eth_call' &&
    typeof params[1] === 'string' &&
    selectors.some((selector) => params[0].data.startsWith(selector))
  await page.route(net.network.ledger, async (route) => {
    const calls = [route.request().postDataJSON()].flat()
    if (!calls.some(isStale)) return route.fallback()
    const response = await route.fetch()
    const json = await response.json()
    for (const [i, reply] of [json].flat().entries())
      if (isStale(calls[i])) reply.result = '0x'.padEnd(reply.result.length, '0')
    await route.fulfill({ response, json })
  })
}

export const card = (page: Page, name: string) => page.getByRole('region', { name, exact: true })

export const press = (within: Page | Locator, name: string | RegExp) =>
  within.getByRole('button', { name }).click()

export const see = (within: Page | Locator, text: string | RegExp) =>
  within.getByText(text).first().waitFor()

export const upload = (within: Locator, name: string, text: string) =>
  within
    .locator('input[type=file]')
    .setInputFiles({ name, mimeType: 'text/csv', buffer: Buffer.from(text) })

/** Says yes to the review's doubts, such as staff who are left out, if it has any. */
export async function approve(within: Page | Locator, name: string | RegExp) {
  await within.getByRole('button', { name }).waitFor()
  for (const box of await within.getByLabel('I have checked').all()) await box.check()
  await press(within, name)
}

/** A table's body, as its row headings and the cells beside each. */
export async function tableOf(within: Locator): Promise<Record<string, string[]>> {
  const rows = await within.locator('tbody tr').allInnerTexts()
  return Object.fromEntries(
    rows.map((row) => row.split('\t')).map(([label, ...cells]) => [label, cells]),
  )
}
