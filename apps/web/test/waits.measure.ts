/**
 * How long a person waits, on all 37 processes with one-second blocks. `npm run measure` prints it.
 * No figure is asserted, since each depends on the machine.
 */

import { availableParallelism, loadavg } from 'node:os'
import { type Handle, veilActions } from '@veilpay/sdk'
import { beforeAll, test } from 'vitest'
import { BAD_GATEWAYS } from '../../../sdk/test/support/fronts.ts'
import type { Person } from '../../../sdk/test/support/localnet.ts'
import { payrollAbi } from '../src/payroll/abi.ts'
import { installWallet, press, see } from './support/browser.ts'
import { browser, net, startForFile } from './support/stage.ts'

const ROUNDS = 11
/** A quick person reads the wallet's question for this long. */
const APPROVAL_MS = 1000

/** Times the payslip's card from the moment at which the wallet hands over its signature. */
const STOPWATCH = `{
  const ask = window.askWallet
  window.times = {}
  window.askWallet = async (call) => {
    const result = await ask(call)
    await new Promise((resolve) => setTimeout(resolve, ${APPROVAL_MS}))
    const approved = performance.now()
    const card = document.querySelector('[aria-label=Payslip]')
    new MutationObserver(() => {
      if (!card.querySelector('.figure .veiled')) times.net ??= performance.now() - approved
      if (!card.querySelector('.veiled')) times.all ??= performance.now() - approved
    }).observe(card, { subtree: true, childList: true, attributes: true })
    return result
  }
}`

/** The first two gateways that the page calls never answer. */
const SILENCE = `{
  const [real, silent] = [fetch, new Set()]
  window.fetch = (url, options) => {
    if (String(url).endsWith('/v1/decrypt') && silent.size < 2) silent.add(url)
    return silent.has(url) ? new Promise(() => {}) : real(url, options)
  }
}`

const workerOf = (round: number) => net.sample.workers[round % net.sample.workers.length] as Person

function print(what: string, timesMs: number[]) {
  const sorted = timesMs.map(Math.round).sort((a, b) => a - b)
  const spread = `median ${sorted[sorted.length >> 1]} ms, from ${sorted[0]} to ${sorted.at(-1)}`
  const load = `load ${loadavg()[0]?.toFixed(0)} on ${availableParallelism()} cores`
  process.stdout.write(`${what}: ${spread} (${sorted.length} runs, ${load})\n`)
}

startForFile('--pad-scale 0')

beforeAll(async () => {
  // A payslip is old once its block is final.
  const ledger = net.walletOf(net.sample.employer.key)
  const paid = await ledger.getBlockNumber()
  while ((await ledger.getBlock({ blockTag: 'finalized' })).number <= paid)
    await new Promise((resolve) => setTimeout(resolve, 500))
})

test.for([
  ['honest gateways', ''],
  ['two silent gateways', SILENCE],
] as const)('an old payslip in a fresh browser profile, with %s', async ([name, script]) => {
  const runs: { net: number; all: number }[] = []
  for (let round = 0; round < ROUNDS; round++) {
    const page = await browser.newPage()
    await installWallet(page, net, workerOf(round).key)
    await page.goto('/#/worker')
    await press(page, 'Connect wallet')
    await see(page, 'Open payslip')
    await page.evaluate(STOPWATCH + script)
    await press(page, 'Open payslip')
    await see(page, 'Verified and decrypted on this device')
    runs.push(await page.evaluate('times'))
    await page.goto('about:blank')
  }
  print(
    `Net pay, ${name}`,
    runs.map(({ net }) => net),
  )
  print(
    `All lines, ${name}`,
    runs.map(({ all }) => all),
  )
})

test("a new client's first read of its salary, in Node", async () => {
  const urls = net.network.gateways.map(({ url }) => url)
  const kinds = { honest: async (url: string) => url, ...BAD_GATEWAYS }
  for (const [kind, start] of Object.entries(kinds)) {
    const fronted = await Promise.all(urls.map((url, i) => (i < 2 ? start(url) : url)))
    const gateways = net.network.gateways.map((each, i) => ({ ...each, url: `${fronted[i]}` }))
    const timesMs: number[] = []
    for (let round = 0; round < ROUNDS; round++) {
      const client = net
        .walletOf(workerOf(round).key)
        .extend(veilActions({ network: { ...net.network, gateways }, firstGateway: 0 }))
      const { salary } = await client.readContract({
        address: net.sample.payroll,
        abi: payrollAbi,
        functionName: 'workerOf',
        args: [client.account.address],
      })
      await client.prepareToDecrypt()
      const startedMs = performance.now()
      await client.decrypt({ handles: [salary as Handle] })
      timesMs.push(performance.now() - startedMs)
    }
    print(`First two gateways ${kind}`, timesMs)
  }
})
