/** What the pages ask of the ledger when they load. None of it may depend on the ledger's age. */

import { veilActions } from '@veilpay/sdk'
import type { Page } from 'playwright-core'
import { type Hex, numberToHex, toFunctionSelector } from 'viem'
import { privateKeyToAddress } from 'viem/accounts'
import { beforeAll, expect, test, vi } from 'vitest'
import { artifact, type Person } from '../../../sdk/test/support/localnet.ts'
import { card, press, see } from './support/browser.ts'
import { payroll, useFirmWithoutPeriods } from './support/firms.ts'
import { browser, net, startForFile } from './support/stage.ts'

const LATEST_RUN = 15

type Filter = { data?: Hex; blockHash?: Hex; fromBlock?: Hex; toBlock?: string }
type Call = { method: string; params?: [Filter] }

const worker = () => net.sample.workers[0] as Person
const employer = () =>
  net.walletOf(net.sample.employer.key).extend(veilActions({ network: net.network }))
const finalHeight = async () => (await employer().getBlock({ blockTag: 'finalized' })).number

async function load(path: string, { name }: Person): Promise<[Page, Call[]]> {
  const page = await browser.newPage()
  const calls: Call[] = []
  page.on('request', (request) => {
    if (request.url().startsWith(net.network.ledger) && request.method() === 'POST')
      calls.push(...[request.postDataJSON()].flat())
  })
  await page.goto(path)
  await press(page, `Continue as ${name}`)
  return [page, calls]
}

/** A page repeats some calls as long as it is open, each time at a newer block. */
const distinct = (calls: Call[]) => [
  ...new Set(calls.map(({ method, params }) => `${method} ${JSON.stringify(params?.[0])}`)),
]

/** The first block of each search for logs that spans more than one. */
const searchedFrom = (calls: Call[]) =>
  calls.flatMap(({ method, params }) =>
    method === 'eth_getLogs' && params?.[0].fromBlock !== params?.[0].toBlock
      ? BigInt(params?.[0].fromBlock ?? 0)
      : [],
  )

startForFile()
beforeAll(useFirmWithoutPeriods)

beforeAll(async () => {
  const firm = { address: net.sample.payroll, abi: artifact('Payroll').abi }
  const { input } = await employer().encryptInput({ app: firm.address, value: 0n, limbs: 4 })
  let paidAt = 0n
  for (let run = 2; run <= LATEST_RUN; run++) {
    const args = [run, [privateKeyToAddress(worker().key)], [input]]
    const hash = await employer().writeContract({ ...firm, functionName: 'pay', args })
    paidAt = (await employer().waitForTransactionReceipt({ hash })).blockNumber
  }
  await vi.waitUntil(async () => (await finalHeight()) >= paidAt, 60_000)
})

test("the worker's page opens the newest payslip with a few small calls, and reads no other", async () => {
  const [page, calls] = await load('/#/worker', worker())
  await press(page, 'Open payslip')
  await see(page, 'Verified and decrypted on this device')
  expect(await page.getByLabel('Pay run').inputValue()).toBe(String(LATEST_RUN))
  expect(distinct(calls).length).toBeLessThanOrEqual(9)
  expect(calls.filter(({ method }) => method === 'eth_getLogs').length).toBe(1)
  expect(searchedFrom(calls)).toEqual([])
  expect(distinct(calls).filter((call) => call.length > 3000)).toEqual([])
})

test('earlier payslips are listed on request, down to the first', async () => {
  const [page] = await load('/#/worker', worker())
  const options = page.getByLabel('Pay run').locator('option')
  for (const count of [13, LATEST_RUN]) {
    await press(page, 'List earlier payslips')
    await expect.poll(() => options.count(), { timeout: 60_000 }).toBe(count)
  }
  expect(await page.getByRole('button', { name: 'List earlier payslips' }).count()).toBe(0)
  await page.getByLabel('Pay run').selectOption('1')
  await press(page, 'Open payslip')
  await see(page, 'Verified and decrypted on this device')
})

test("the employer's page shows the whole firm, and searches no block from before it was opened", async () => {
  await payroll(
    `grant-auditor ${privateKeyToAddress(net.sample.auditor.key)} --run ${LATEST_RUN} --yes`,
  )
  const opened = await finalHeight()
  const [page, calls] = await load('/#/employer', net.sample.employer)
  await see(card(page, 'Staff'), `${net.sample.workers.length} workers`)
  await see(card(page, 'Auditors'), `May read run ${LATEST_RUN}`)
  expect(await card(page, 'Totals').locator('option').count()).toBe(LATEST_RUN)
  expect(searchedFrom(calls).filter((block) => block < opened)).toEqual([])
})

test("the employer's page shows a firm whose creation is not final yet", async () => {
  const page = await browser.newPage()
  const beforeTheFirm = `"${numberToHex(net.network.deployedAt)}"`
  // The ledger no longer has the state of that block, in which these calls would have met no code.
  const snapshot = ['members(uint256,uint256)', 'recentRuns(uint256)', 'disclosureBlocks(address)']
  const meetsNoCode = ({ params }: Call) =>
    snapshot.some((signature) => params?.[0].data?.startsWith(toFunctionSelector(signature)))
  await page.route(net.network.ledger, async (route) => {
    const postData = route.request().postData()?.replaceAll('"finalized"', beforeTheFirm)
    const calls: Call[] = [route.request().postDataJSON()].flat()
    const response = await route.fetch({ postData })
    const json = await response.json()
    for (const [i, reply] of [json].flat().entries())
      if (meetsNoCode(calls[i] as Call)) Object.assign(reply, { result: '0x', error: undefined })
    await route.fulfill({ response, json })
  })
  await page.goto('/#/employer')
  await press(page, `Continue as ${net.sample.employer.name}`)
  await see(card(page, 'Staff'), `${net.sample.workers.length} workers`)
  expect(await card(page, 'Totals').locator('option').count()).toBe(LATEST_RUN)
  await page.unrouteAll({ behavior: 'ignoreErrors' })
})
