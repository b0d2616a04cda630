/** What a stranger can do with a link to the pages, in Chromium, on a real network. */

import { once } from 'node:events'
import { readFile } from 'node:fs/promises'
import { createServer } from 'node:http'
import type { AddressInfo } from 'node:net'
import { join } from 'node:path'
import type { Page } from 'playwright-core'
import type { Address } from 'viem'
import { privateKeyToAddress } from 'viem/accounts'
import { beforeAll, expect, onTestFinished, test } from 'vitest'
import { create, plantedCopy, startStranger } from '../../../sdk/test/support/impostors.ts'
import { inRepository, type Person } from '../../../sdk/test/support/localnet.ts'
import { payrollAbi } from '../src/payroll/abi.ts'
import { installWallet, press, see } from './support/browser.ts'
import { browser, net, startForFile } from './support/stage.ts'

let worker: Person

startForFile()

beforeAll(async () => {
  worker = net.sample.workers[0] as Person
})

async function follow(firm: Address, path: string, { key }: Person) {
  const page = await browser.newPage()
  const prompts = await installWallet(page, net, key)
  await page.goto(`/?firm=${firm}#/${path}`)
  await press(page, 'Connect wallet')
  return { page, prompts }
}

/** Whether the page, given time to decide, let the user in. */
async function isSignedIn(page: Page) {
  const signOut = page.getByRole('button', { name: 'Sign out' })
  await signOut.or(page.getByRole('alert')).first().waitFor()
  return signOut.isVisible()
}

test('a link to a contract that poses as a payroll opens no page, for worker or employer', async () => {
  const { employer, payroll } = net.sample
  const { salary } = await net.walletOf(worker.key).readContract({
    address: payroll,
    abi: payrollAbi,
    functionName: 'workerOf',
    args: [privateKeyToAddress(worker.key)],
  })
  const fake = await create(net, 'FakePayroll', privateKeyToAddress(employer.key), salary)

  for (const firm of [fake, await plantedCopy(net, payroll)])
    for (const [path, who] of Object.entries({ worker, employer })) {
      const { page, prompts } = await follow(firm, path, who)
      expect(await isSignedIn(page)).toBe(false)
      await see(page, 'not a genuine payroll')
      expect(prompts).toEqual([])
    }
})

test('a link to a genuine payroll shows whose it is', async () => {
  const { page } = await follow(net.sample.payroll, 'worker', worker)
  await see(page, privateKeyToAddress(net.sample.employer.key))
})

test('a linked contract cannot send the browser to a stranger', async () => {
  const stranger = await startStranger()
  const lure = await create(net, 'OffchainLure', `${stranger.url}/{data}`)
  const { page } = await follow(lure, 'worker', worker)
  await page.getByRole('alert').waitFor()
  expect(stranger.visits).toEqual([])
})

/** Serves the built pages as a bucket would: the files, and no headers of ours. */
async function serveStatically(html?: string) {
  const network = await (await fetch(`${net.pages}/network.json`)).text()
  const types = { js: 'text/javascript', css: 'text/css', svg: 'image/svg+xml', '/': 'text/html' }
  const server = createServer(async ({ url = '' }, response) => {
    const type = Object.entries(types).find(([ending]) => url.endsWith(ending))?.[1]
    const file = join(inRepository('apps/web/dist'), url === '/' ? 'index.html' : url)
    const body = html ?? (url === '/network.json' ? network : await readFile(file).catch(() => ''))
    response.writeHead(body ? 200 : 404, { 'content-type': type ?? 'text/plain' }).end(body)
  }).listen(0, '127.0.0.1')
  await once(server, 'listening')
  onTestFinished(() => void server.close())
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`
}

test.each([
  ['by `veilpay up`', async () => net.pages],
  ['as static files', () => serveStatically()],
])('pages served %s can reach the network and nobody else', async (_, serve) => {
  const [origin, { url, visits }] = [await serve(), await startStranger()]
  const page = await browser.newPage()
  await page.goto(`${origin}/#/network`)
  await page.getByRole('navigation').waitFor()

  const reached = await page.evaluate(
    async ({ url, gateway }) => {
      const load = (tag: string, fields: object) =>
        new Promise((resolve) => {
          const events = { onload: resolve, onerror: resolve }
          document.body.append(Object.assign(document.createElement(tag), fields, events))
        })
      await Promise.allSettled([
        fetch(`${url}/fetch`),
        load('img', { src: `${url}/image` }),
        load('script', { src: `${url}/script` }),
        load('link', { rel: 'stylesheet', href: `${url}/style` }),
        load('iframe', { src: `${url}/frame` }),
      ])
      return (await fetch(`${gateway}/v1/overview`)).ok
    },
    { url, gateway: net.network.gateways[0]?.url },
  )
  expect({ reached, visits }).toEqual({ reached: true, visits: [] })
})

test('pages served as static files refuse to work inside a frame', async () => {
  const framer = await serveStatically(`<iframe src="${await serveStatically()}/"></iframe>`)
  const page = await browser.newPage()
  await page.goto(framer)
  expect(await page.frameLocator('iframe').getByRole('main').innerText()).toContain('own tab')
})
