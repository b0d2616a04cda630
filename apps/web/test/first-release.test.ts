/** The employer's page of a firm of the first release, while other programs change that firm. */

import { readFileSync } from 'node:fs'
import { veilActions } from '@veilpay/sdk'
import type { Page } from 'playwright-core'
import { type Hex, stringToHex, toHex, zeroHash } from 'viem'
import { generatePrivateKey, privateKeyToAddress } from 'viem/accounts'
import { expect, test } from 'vitest'
import { artifact } from '../../../sdk/test/support/localnet.ts'
import { formatMicros } from '../src/format.ts'
import { card, press, see } from './support/browser.ts'
import { payroll } from './support/firms.ts'
import { browser, net, startForFile } from './support/stage.ts'

const employer = () =>
  net.walletOf(net.sample.employer.key).extend(veilActions({ network: net.network }))
const firm = () => ({ address: net.sample.payroll, abi: artifact('Payroll').abi })
const staff = () => net.sample.workers.map(({ key }) => privateKeyToAddress(key))

async function send(functionName: string, args: unknown[]) {
  const hash = await employer().writeContract({ ...firm(), functionName, args })
  await employer().waitForTransactionReceipt({ hash })
}

const encrypt = async (value: bigint, limbs: number) =>
  (await employer().encryptInput({ app: net.sample.payroll, value, limbs })).input

async function asEmployer(): Promise<Page> {
  const page = await browser.newPage()
  await page.goto('/#/employer')
  await press(page, `Continue as ${net.sample.employer.name}`)
  return page
}

/** Answers as the ledger does when a range of blocks is too full to search. */
function refuseSearches(
  page: Page,
  isTooFull: (filter: { fromBlock: Hex; topics: unknown[] }) => boolean,
) {
  const error = { code: -32005, message: 'too many logs' }
  return page.route(net.network.ledger, async (route) => {
    const calls = [route.request().postDataJSON()].flat()
    const response = await route.fetch()
    const json = await response.json()
    for (const [i, reply] of [json].flat().entries()) {
      const { method, params } = calls[i]
      if (method === 'eth_getLogs' && params[0].fromBlock && isTooFull(params[0]))
        Object.assign(reply, { result: undefined, error })
    }
    await route.fulfill({ response, json })
  })
}

startForFile()

test('an open page follows the firm again after blocks that are too full to search', async () => {
  const page = await asEmployer()
  await see(card(page, 'Staff'), `${staff().length} workers`)
  const full = await employer().getBlockNumber({ cacheTime: 0 })
  await refuseSearches(page, ({ fromBlock }) => BigInt(fromBlock) <= full)
  const worker = privateKeyToAddress(generatePrivateKey())
  await send('hire', [0, 0n, [{ worker, salary: await encrypt(1n, 4), limit: '0x' }]])
  await see(card(page, 'Staff'), `${staff().length + 1} workers`)
  await page.unrouteAll({ behavior: 'ignoreErrors' })
  await send('dismiss', [worker])
})

test('the treasury is shown with a deposit that no run has followed', async () => {
  const handle = (await employer().readContract({ ...firm(), functionName: 'treasury' })) as Hex
  const [before = 0n] = await employer().decrypt({ handles: [handle] })
  await send('fund', [zeroHash, await encrypt(25_000_000n, 6)])
  const page = await asEmployer()
  await see(page, 'Auditors')
  expect(await card(page, 'Treasury').count()).toBe(1)
  await press(page, 'Open treasury')
  await see(card(page, 'Treasury'), formatMicros(before + 250_000_000_000n))
})

test('an auditor whose grant has not landed can be revoked, which voids that grant', async () => {
  const auditors = card(await asEmployer(), 'Auditors')
  await auditors.getByLabel("Auditor's address").fill(privateKeyToAddress(net.sample.auditor.key))
  expect(await auditors.getByRole('button', { name: 'Take back' }).count()).toBe(1)
  await press(auditors, 'Take back')
  await see(auditors, 'any grant that was on its way is void')
  const args = [privateKeyToAddress(net.sample.auditor.key)]
  expect(await employer().readContract({ ...firm(), functionName: 'revocationsOf', args })).toBe(1n)
})

test('totals of a part of a run say so, also in a copy that an auditor keeps', async () => {
  const [run, [ann, bob]] = [2, staff()]
  const file = { fingerprint: toHex(1, { size: 16 }), size: 2 }
  const periodName = stringToHex('2027-02', { size: 32 })
  const start = { checkedRun: 1, period: run, periodName, despiteChange: false }
  await send('payFromFile', [run, file, start, [ann], [await encrypt(0n, 4)]])
  const page = await asEmployer()
  const openTotals = async (page: Page) => {
    const totals = card(page, 'Totals')
    await totals.getByLabel('Run').selectOption(`${run}`)
    await press(totals, 'Open totals')
    const download = page.waitForEvent('download')
    await press(totals, 'Export CSV')
    const lines = readFileSync(await (await download).path(), 'utf8').split('\n')
    const [header = [], row = []] = lines.map((line) => line.split(','))
    const unpaid = row[header.indexOf('workers_unpaid')]
    return { isMarked: (await totals.innerText()).includes('leave out 1 of the 2 workers'), unpaid }
  }
  expect.soft(await openTotals(page)).toEqual({ isMarked: true, unpaid: '1' })
  await payroll(`grant-auditor ${privateKeyToAddress(net.sample.auditor.key)} --run ${run}`)
  await see(page, `May read run ${run}`)

  await send('payFromFile', [
    run,
    file,
    { ...start, periodName: zeroHash },
    [bob],
    [await encrypt(0n, 4)],
  ])
  await page.getByRole('option', { name: `Run ${run} · 2 workers` }).waitFor({ state: 'attached' })
  expect.soft(await openTotals(page)).toEqual({ isMarked: false, unpaid: '0' })

  const auditor = await browser.newPage()
  await auditor.goto('/#/employer')
  await press(auditor, `Continue as ${net.sample.auditor.name}`)
  expect(await openTotals(auditor)).toEqual({ isMarked: true, unpaid: '1' })
  await see(auditor, 'has paid 1 more since this copy was granted')
})

test('the page takes no file, and leaves the sample firm where its accounts can reach it', async () => {
  const page = await asEmployer()
  await see(page, 'veilpay payroll move')
  await card(page, 'Auditors').waitFor()
  expect(await page.locator('input[type=file]').count()).toBe(0)
  await press(card(page, 'Move this firm'), 'Move')
  await see(page, 'the sample firm stays here')
})
