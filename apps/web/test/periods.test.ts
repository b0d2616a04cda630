/** What the employer's page makes of a pay file, after runs that were paid elsewhere. The tests share a firm. */

import { randomBytes } from 'node:crypto'
import { readFileSync } from 'node:fs'
import { veilActions } from '@veilpay/sdk'
import type { Page } from 'playwright-core'
import { encodeFunctionData, type Hex, stringToHex, toHex, zeroHash } from 'viem'
import { privateKeyToAddress } from 'viem/accounts'
import { beforeAll, expect, test } from 'vitest'
import { artifact } from '../../../sdk/test/support/localnet.ts'
import { type FingerprintKey, fingerprintKey, keyRequest } from '../src/payroll/fingerprint.ts'
import {
  approve,
  card,
  installWallet,
  press,
  see,
  spoilLastInput,
  upload,
  week,
} from './support/browser.ts'
import { useFirmWithoutPeriods } from './support/firms.ts'
import { bonusesIn } from './support/rules.ts'
import { browser, net, startForFile } from './support/stage.ts'

let key: FingerprintKey
let noBonus: Hex
let [ann, bob, cy] = [] as unknown as [Hex, Hex, Hex]

const employer = () =>
  net.walletOf(net.sample.employer.key).extend(veilActions({ network: net.network }))
const firm = () => ({ address: net.sample.payroll, abi: artifact('Payroll').abi })
const read = async (functionName: string) =>
  (await employer().readContract({ ...firm(), functionName })) as number
const fileOf = (...workers: Hex[]) =>
  ['address,bonus', ...workers.map((worker) => `${worker},`)].join('\n')

async function send(functionName: string, args: unknown[]) {
  const hash = await employer().writeContract({ ...firm(), functionName, args })
  return employer().waitForTransactionReceipt({ hash })
}

/** The batch that begins a run, and its new period, by paying the first of a file's workers. */
function firstBatch(run: number, workers: Hex[], name = '', fingerprints = key) {
  const file = fingerprints.payFile(bonusesIn(fileOf(...workers)).rows)(run)
  const periodName = stringToHex(name, { size: 32 })
  const start = { checkedRun: run - 1, period: run, periodName, despiteChange: false }
  return [run, file, start, workers.slice(0, 1), [noBonus]]
}

async function begin(workers: Hex[], name = '', fingerprints = key) {
  const run = (await read('latestRun')) + 1
  const { blockNumber } = await send('payFromFile', firstBatch(run, workers, name, fingerprints))
  return { run, blockNumber }
}

async function openCard() {
  const page = await browser.newPage()
  await page.goto('/#/employer')
  await press(page, `Continue as ${net.sample.employer.name}`)
  const payRun = card(page, 'Pay run')
  await payRun.getByLabel('Period').waitFor()
  const review = async (workers: Hex[], period = '') => {
    await payRun.getByLabel('Period').fill(period)
    await upload(payRun, 'pay.csv', fileOf(...workers))
    await see(payRun, 'pay.csv')
    return payRun.innerText()
  }
  return { payRun, review }
}

startForFile()
beforeAll(useFirmWithoutPeriods)

beforeAll(async () => {
  ;[ann, bob, cy] = net.sample.workers.map(({ key }) => privateKeyToAddress(key)) as [Hex, Hex, Hex]
  const app = net.sample.payroll
  key = fingerprintKey(await employer().signTypedData(keyRequest(net.network.chainId, app)))
  noBonus = (await employer().encryptInput({ app, value: 0n, limbs: 4 })).input
})

// First, since an abandoned run gives a review other reasons to read the record.
test("a review reads a worker's record once, since a block's state is soon gone", async () => {
  const { payRun, review } = await openCard()
  const data = encodeFunctionData({ ...firm(), functionName: 'workerOf', args: [bob] })
  let reads = 0
  await payRun.page().route(net.network.ledger, async (route) => {
    const calls = [route.request().postDataJSON()].flat()
    const json = await (await route.fetch()).json()
    // A read that a slow machine made too late has no result, and is repeated.
    for (const reply of [json].flat())
      if (reply.result && calls.find(({ id }) => id === reply.id).params?.[0]?.data === data)
        reads++
    await route.fulfill({ json })
  })
  await review([bob], week('october'))
  await payRun.page().unrouteAll({ behavior: 'wait' })
  expect(reads).toBe(1)
})

test('a file is reviewed only once the latest run is final', async () => {
  const { review } = await openCard()
  const { blockNumber } = await begin([ann])
  await review([bob])
  const final = await employer().getBlock({ blockTag: 'finalized' })
  expect(final.number).toBeGreaterThanOrEqual(blockNumber)
})

test('a corrected file is said to pay again whom a run before the latest has paid', async () => {
  const { run } = await begin([ann])
  await begin([cy])
  const { payRun, review } = await openCard()
  const earlier = new RegExp(`Run ${run}, of [^.]* paid 1 of them`)
  expect(await review([ann, bob], week('again'))).toMatch(earlier)
  await press(payRun, 'Cancel')
  expect(await review([ann, cy], week('again'))).toMatch(earlier)
})

test('a correction that equals an older file does not hide the run that it corrects', async () => {
  await begin([ann])
  const payFile: typeof key.payFile = (rows) =>
    key.payFile(rows.map((row) => ({ ...row, cents: { bonus: 100n } })))
  const { run } = await begin([ann], '', { ...key, payFile })
  const { review } = await openCard()
  const text = await review([ann], week('again'))
  expect(text).toContain('has already paid this very file')
  expect(text).toMatch(new RegExp(`Run ${run}, of [^.]* was the last to pay 1 worker`))
})

test("another key's run of just these workers is named, although it is not the latest", async () => {
  const { run } = await begin([bob], '', fingerprintKey(toHex(randomBytes(65))))
  await begin([cy])
  const { review } = await openCard()
  expect(await review([bob])).toMatch(new RegExp(`Run ${run}, .* cannot tell from which file`))
})

test('a file is recognized after a hundred more runs', async () => {
  const { run } = await begin([ann])
  const nonce = await employer().getTransactionCount({ address: employer().account.address })
  for (let i = 0; i < 100; i++) {
    const args = firstBatch(run + 1 + i, [cy])
    const call = { functionName: 'payFromFile', args, nonce: nonce + i, gas: 1_500_000n }
    await employer().writeContract({ ...firm(), ...call })
  }
  await expect.poll(() => read('latestRun')).toBe(run + 100)
  const { review } = await openCard()
  expect(await review([ann])).toMatch(new RegExp(`Run ${run}, .* has already paid this very file`))
})

test('a rest is not paid unasked to one who was paid since, or in another year', async () => {
  const { run } = await begin([ann, bob])
  await send('abandonRun', [run])
  await begin([bob])
  await send('startYear', [(await read('year')) + 1, await read('latestRun')])
  const { payRun, review } = await openCard()
  const text = await review([ann, bob])
  expect(text).toContain(`Some whom run ${run} left unpaid were paid since, for another period`)
  expect(text).toContain(`A new tax year was started since run ${run}`)
  expect(await payRun.getByRole('radio', { checked: true }).count()).toBe(0)
  await payRun.getByLabel('Pay the rest').check()
  await approve(payRun, 'Encrypt and pay 1 worker')
  await see(payRun, `Run ${run + 2} is final`)
})

test("the rest of a file is that of its own run, although another's was abandoned since", async () => {
  const { run } = await begin([ann, cy, bob])
  await send('abandonRun', [run])
  await begin([bob, ann])
  await send('abandonRun', [run + 1])
  const { payRun, review } = await openCard()
  const text = await review([ann, cy, bob])
  await payRun.getByLabel('Pay the rest').first().check()
  await approve(payRun, /Encrypt and pay/)
  await see(payRun, `Run ${run + 2} is final`)
  const call = { ...firm(), functionName: 'arePaid', args: [run + 2, [ann, cy, bob]] }
  expect(await employer().readContract(call)).toEqual([false, true, true])
  expect(text).toContain(`for the period of run ${run}.`)
})

test('of two unpaid rests none is chosen for a cut file, and either can be paid', async () => {
  const { run } = await begin([ann, cy])
  await send('abandonRun', [run])
  await begin([ann, cy])
  await send('abandonRun', [run + 1])
  const { payRun, review } = await openCard()
  await upload(payRun, 'cut.csv', `${fileOf(cy)}7`)
  await see(payRun, 'cut.csv')
  expect(await payRun.getByRole('radio', { checked: true }).count()).toBe(0)
  await payRun.getByLabel(`for the period of run ${run}.`).check()
  await approve(payRun, /Encrypt and pay/)
  await see(payRun, `Run ${run + 2} is final`)
  const call = { ...firm(), functionName: 'runOf', args: [run + 2] }
  expect(await employer().readContract(call)).toMatchObject({ period: run })
  expect(await review([ann, cy])).toContain(
    `1 worker not yet paid for the period of run ${run + 1}.`,
  )
})

test("a newcomer's pay does not hide an unpaid rest", async () => {
  const { run } = await begin([ann, bob])
  await send('abandonRun', [run])
  const start = { checkedRun: run, period: run, periodName: zeroHash, despiteChange: true }
  await send('payFromFile', firstBatch(run + 1, [cy]).with(2, start))
  await begin([ann, bob, cy])
  await send('abandonRun', [run + 2])
  const { payRun } = await openCard()
  await upload(payRun, 'cut.csv', `${fileOf(bob)}8`)
  await see(payRun, 'cut.csv')
  for (const period of [run, run + 2])
    expect(await payRun.innerText()).toContain(`not yet paid for the period of run ${period}.`)
})

test('an abandoned rest does not hide who was paid since the first abandoned run', async () => {
  const { run } = await begin([ann, bob, cy])
  await send('abandonRun', [run])
  await begin([bob])
  const start = { checkedRun: run + 1, period: run, periodName: zeroHash, despiteChange: false }
  await send('payFromFile', firstBatch(run + 2, [cy, bob, ann]).with(2, start))
  await send('abandonRun', [run + 2])
  const { payRun } = await openCard()
  await upload(payRun, 'cut.csv', `${fileOf(bob)}9`)
  await see(payRun, 'cut.csv')
  const text = await payRun.innerText()
  expect(text).toContain(`Some whom run ${run} left unpaid were paid since, for another period`)
  expect(text).toContain(`not yet paid for the period of run ${run}.`)
})

test('a run that paid the same file for another period is not reported as this one', async () => {
  const { payRun, review } = await openCard()
  expect(await review([cy], '2027-2')).toContain('It is for 2027-02-01 to 2027-02-28')
  const { run } = await begin([cy], '2027-01')
  await payRun.getByLabel(`Start run ${run}`).check()
  await approve(payRun, /Encrypt and pay/)
  await see(payRun, `Run ${run} paid this file for another period`)
})

test("a period's name that is forgotten or lacks a zero does not pay it again", async () => {
  const { payRun, review } = await openCard()
  expect(await review([bob, cy])).toContain('A new run needs its period')
  expect(await payRun.getByRole('radio').count()).toBe(0)
  await press(payRun, 'Cancel')
  expect(await review([bob, cy], '2027-1')).toContain('Nobody is paid twice for a period')
})

test("no rest pays again whom the file's own abandoned run has paid", async () => {
  const { run } = await begin([ann, bob], 'march')
  await send('abandonRun', [run])
  await begin([cy, bob], 'extra')
  await send('abandonRun', [run + 1])
  const { payRun, review } = await openCard()
  await review([ann, bob])
  await payRun.getByLabel('Pay the rest').first().check()
  await approve(payRun, /Encrypt and pay/)
  await see(payRun, `Run ${run + 2} is final`)
  const call = { ...firm(), functionName: 'arePaid', args: [run + 2, [ann, bob]] }
  expect(await employer().readContract(call)).toEqual([false, true])
})

test('a rest names the rejected bonus of a worker whom it leaves out', async () => {
  const run = (await read('latestRun')) + 1
  const { input } = await employer().encryptInput({ app: ann, value: 0n, limbs: 4 })
  await send('payFromFile', firstBatch(run, [bob, cy], 'april').with(4, [input]))
  await send('abandonRun', [run])
  const { payRun, review } = await openCard()
  await review([bob, cy])
  await payRun.getByLabel(`for the period of run ${run}.`).check()
  await approve(payRun, /Encrypt and pay/)
  await see(payRun, new RegExp(`run ${run + 1} is paid and final|Run ${run + 1} is final`))
  expect(await payRun.innerText()).toContain(
    `The bonus of ${bob}: run ${run} paid the salary alone`,
  )
})

test('a rejected bonus is named when its run is abandoned', async () => {
  const run = (await read('latestRun')) + 1
  const { input } = await employer().encryptInput({ app: ann, value: 0n, limbs: 4 })
  await send('payFromFile', firstBatch(run, [bob, ann], 'may').with(4, [input]))
  const { payRun } = await openCard()
  payRun.page().once('dialog', (dialog) => dialog.accept())
  await press(payRun, `Abandon run ${run}`)
  await see(payRun, `The bonus of ${bob}: run ${run} paid the salary alone`)
})

test('that bonus is named again on a page that is opened later', async () => {
  const { payRun } = await openCard()
  const named = payRun.getByText(`The bonus of ${bob}`)
  await expect.poll(() => named.count(), { timeout: 100_000 }).toBe(1)
})

test('an earlier error does not hide the rejected bonus that abandoning names', async () => {
  const run = (await read('latestRun')) + 1
  const { input } = await employer().encryptInput({ app: ann, value: 0n, limbs: 4 })
  await send('payFromFile', firstBatch(run, [bob, ann], 'hidden').with(4, [input]))
  const { payRun } = await openCard()
  const page = payRun.page()
  await page.evaluate(
    "File.prototype.arrayBuffer = () => Promise.reject(new Error('Unreadable file'))",
  )
  await upload(payRun, 'pay.csv', '')
  await see(payRun, 'Unreadable file')
  page.once('dialog', (dialog) => dialog.accept())
  await press(payRun, `Abandon run ${run}`)
  await see(payRun, `Run ${run} was abandoned`)
  expect(await payRun.innerText()).toContain(
    `The bonus of ${bob}: run ${run} paid the salary alone`,
  )
})

test('a cut file names the rejected bonus of a run that was abandoned unseen', async () => {
  const run = (await read('latestRun')) + 1
  const { input } = await employer().encryptInput({ app: ann, value: 0n, limbs: 4 })
  await send('payFromFile', firstBatch(run, [cy, ann], 'unseen').with(4, [input]))
  await send('abandonRun', [run])
  const { payRun, review } = await openCard()
  await review([ann], 'unseen')
  await payRun.getByRole('radio').first().check()
  await approve(payRun, /Encrypt and pay/)
  await see(payRun, `The bonus of ${cy}: run ${run} paid the salary alone`)
})

test('a rest that is not offered because of a dismissed worker is explained', async () => {
  const { run } = await begin([ann, cy, bob], 'june')
  await send('abandonRun', [run])
  await begin([cy, bob], 'july')
  await send('abandonRun', [run + 1])
  await send('dismiss', [cy])
  const { review } = await openCard()
  const text = await review([ann, cy, bob])
  expect(text).not.toContain(`not yet paid for the period of run ${run}.`)
  expect(text).toContain('would pay somebody who does not work here (line 3)')
})

test('totals of a part of a run say so, also in a copy that an auditor keeps', async () => {
  const { payRun, review } = await openCard()
  const { run } = await begin([ann, bob], 'august')
  const page = payRun.page()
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
  await press(card(page, 'Auditors'), 'Grant')
  await see(page, `May read run ${run}`)

  await review([ann, bob], 'august')
  await approve(payRun, 'Encrypt and pay 1 worker')
  await see(payRun, `Run ${run} is final`)
  await page.getByRole('option', { name: `Run ${run} · 2 workers` }).waitFor({ state: 'attached' })
  expect.soft(await openTotals(page)).toEqual({ isMarked: false, unpaid: '0' })

  const auditor = await browser.newPage()
  await auditor.goto('/#/employer')
  await press(auditor, `Continue as ${net.sample.auditor.name}`)
  expect(await openTotals(auditor)).toEqual({ isMarked: true, unpaid: '1' })
  await see(auditor, 'has paid 1 more since this copy was granted')
})

async function openCardWithFaultyWallet() {
  const page = await browser.newPage()
  await installWallet(page, net, net.sample.employer.key, { alter: spoilLastInput })
  await page.goto('/#/employer')
  await press(page, 'Connect wallet')
  return { page, payRun: card(page, 'Pay run') }
}

test('a rejected bonus in the last batch does not hide one that nobody stayed to see', async () => {
  const run = (await read('latestRun')) + 1
  const { input } = await employer().encryptInput({ app: ann, value: 0n, limbs: 4 })
  await send('payFromFile', firstBatch(run, [ann, bob], 'twice').with(4, [input]))
  const { payRun } = await openCardWithFaultyWallet()
  await upload(payRun, 'pay.csv', fileOf(ann, bob))
  await approve(payRun, 'Encrypt and pay 1 worker')
  await see(payRun, `The bonus of ${bob}: run ${run}`)
  expect(await payRun.innerText()).toContain(`The bonus of ${ann}: run ${run}`)
})

test('a bonus is said to have counted as zero only once its batch is final', async () => {
  const { page, payRun } = await openCardWithFaultyWallet()
  await payRun.getByLabel('Period').fill(week('september'))
  await upload(payRun, 'pay.csv', `${fileOf(ann)}500`)
  await payRun.getByLabel('Start run').check()

  // For the page, no later block becomes final.
  const head = await employer().getBlockNumber({ cacheTime: 0 })
  await page.route(net.network.ledger, async (route) => {
    const calls = [route.request().postDataJSON()].flat()
    const json = await (await route.fetch()).json()
    for (const reply of [json].flat()) {
      const { method, params } = calls.find(({ id }) => id === reply.id)
      if (method === 'ledger_getFinalizedHash' && BigInt(params[0]) > head) reply.result = null
    }
    await route.fulfill({ json })
  })
  await approve(payRun, /Encrypt and pay/)
  await see(payRun, /paid the salary alone|Waiting for the blocks to become final/)
  expect(await payRun.innerText()).not.toContain('paid the salary alone')
  await page.unrouteAll({ behavior: 'wait' })
  await see(payRun, new RegExp(`The bonus of ${ann}: run \\d+ paid the salary alone`))
})

test('a salary that is rejected while the file lies open is not paid as zero', async () => {
  const { payRun, review } = await openCard()
  await review([bob], week('october'))
  const latest = await read('latestRun')
  const { input } = await employer().encryptInput({ app: ann, value: 100n, limbs: 4 })
  const { blockNumber } = await send('setSalary', [await read('termsVersion'), bob, input])
  await expect
    .poll(async () => (await employer().getBlock({ blockTag: 'finalized' })).number)
    .toBeGreaterThanOrEqual(blockNumber)
  await payRun.getByLabel('Start run').check()
  await approve(payRun, /Encrypt and pay/)
  const outcome = payRun.locator('.notice.good, .notice.bad')
  expect(await outcome.innerText()).toContain('Line 2: The network rejected this salary')
  expect(await read('latestRun')).toBe(latest)
})

test('the correction of a rejected salary counts only once it is final', async () => {
  const { payRun, review } = await openCard()
  const { blockNumber } = await send('setSalary', [await read('termsVersion'), bob, noBonus])
  expect(await review([bob], week('october'))).not.toContain('rejected this salary')
  await payRun.getByLabel('Start run').waitFor()
  const final = await employer().getBlock({ blockTag: 'finalized' })
  expect(final.number).toBeGreaterThanOrEqual(blockNumber)
})

test('a salary that is rejected while its batch waits is named, and not paid as zero again', async () => {
  const page = await browser.newPage()
  const meanwhile = async () => {
    const { input } = await employer().encryptInput({ app: bob, value: 100n, limbs: 4 })
    await send('setSalary', [await read('termsVersion'), ann, input])
  }
  await installWallet(page, net, net.sample.employer.key, { beforeSending: meanwhile })
  await page.goto('/#/employer')
  await press(page, 'Connect wallet')
  const payRun = card(page, 'Pay run')
  const run = (await read('latestRun')) + 1
  await payRun.getByLabel('Period').fill(week('november'))
  await upload(payRun, 'pay.csv', `${fileOf(ann)}7`)
  await payRun.getByLabel('Start run').check()
  await approve(payRun, /Encrypt and pay/)
  const outcome = payRun.locator('.notice.good, .notice.bad')
  expect(await outcome.innerText()).toContain(
    `The salary of ${ann}: run ${run} paid the bonus alone`,
  )

  await payRun.getByLabel('Period').fill(week('december'))
  await upload(payRun, 'pay.csv', `${fileOf(ann)}8`)
  await see(payRun, 'pay.csv')
  expect(await payRun.innerText()).toContain(`Run ${run} paid the bonus alone`)
})

test('a salary that was paid as zero is named, although it was set again since', async () => {
  const { input } = await employer().encryptInput({ app: bob, value: 200n, limbs: 4 })
  await send('setSalary', [await read('termsVersion'), ann, input])
  const { run } = await begin([ann, bob], 'corrected')
  for (const worker of [ann, bob])
    await send('setSalary', [await read('termsVersion'), worker, noBonus])
  const { payRun, review } = await openCard()
  await review([ann, bob])
  await approve(payRun, 'Encrypt and pay 1 worker')
  const outcome = await payRun.locator('.notice.good, .notice.bad').innerText()
  expect(outcome).toContain(`The salary of ${ann}: run ${run} paid the bonus alone`)
  expect(outcome).not.toContain(bob)
})

test('a batch is judged again if its first receipt was of a block that did not last', async () => {
  await send('setSalary', [await read('termsVersion'), ann, noBonus])
  const { page, payRun } = await openCardWithFaultyWallet()
  await payRun.getByLabel('Period').fill(week('reorganized'))
  await upload(payRun, 'pay.csv', `${fileOf(ann)}600`)
  await payRun.getByLabel('Start run').check()

  // Its first receipt is of another block, in which it paid nobody.
  const head = await employer().getBlockNumber({ cacheTime: 0 })
  let isForged = false
  await page.route(net.network.ledger, async (route) => {
    const json = await (await route.fetch()).json()
    for (const { result } of [json].flat()) {
      if (isForged || !result?.logs || BigInt(result.blockNumber) <= head) continue
      Object.assign(result, { logs: [], blockHash: toHex(randomBytes(32)) })
      isForged = true
    }
    await route.fulfill({ json })
  })
  await approve(payRun, /Encrypt and pay/)
  const outcome = await payRun.locator('.notice.good, .notice.bad').innerText()
  await page.unrouteAll({ behavior: 'wait' })
  expect(outcome).toContain(`The bonus of ${ann}`)
  expect(outcome).toContain('All else in run')
})

test.each([
  { period: 'behind', stale: () => null },
  { period: 'forked', stale: (real: object) => ({ ...real, logs: [], blockHash: zeroHash }) },
])('a read is repeated if its backend is $period', async ({ period, stale }) => {
  // It was made for another application, so it is rejected as a salary and as a bonus.
  const { input } = await employer().encryptInput({ app: bob, value: 0n, limbs: 4 })
  await send('setSalary', [await read('termsVersion'), ann, input])
  const run = (await read('latestRun')) + 1
  await send('payFromFile', firstBatch(run, [ann], period).with(4, [input]))
  const { payRun } = await openCard()

  // Each receipt, and each block that is asked for by its height, comes from there the first time.
  const asked = new Set<string>()
  type Call = { id: number; method: string; params?: [string] }
  await payRun.page().route(net.network.ledger, async (route) => {
    const calls: Call[] = [route.request().postDataJSON()].flat()
    const json = await (await route.fetch()).json()
    for (const reply of [json].flat()) {
      const { method, params: [what = ''] = [] } = calls.find(({ id }) => id === reply.id) ?? {}
      const isListed = method === 'eth_getTransactionReceipt' || method === 'eth_getBlockByNumber'
      if (!isListed || !what.startsWith('0x') || asked.has(what)) continue
      asked.add(what)
      reply.result = stale(reply.result)
    }
    await route.fulfill({ json })
  })
  await payRun.getByLabel('Period').fill(period)
  await upload(payRun, 'pay.csv', fileOf(ann))
  expect(await payRun.locator('.notice').first().innerText()).toContain(`Run ${run}, of`)
  await payRun.getByLabel(`Confirm run ${run}`).check()
  await press(payRun, 'Confirm that it is final')
  const outcome = await payRun.locator('.notice.good, .notice.bad').innerText()
  await payRun.page().unrouteAll({ behavior: 'wait' })
  expect(outcome).toContain(`The bonus of ${ann}`)
  expect(outcome).toContain(`The salary of ${ann}`)
})

test('a rejected salary that another program has paid twice is named before the next pay', async () => {
  const { input } = await employer().encryptInput({ app: ann, value: 300n, limbs: 4 })
  await send('setSalary', [await read('termsVersion'), bob, input])
  const runs = [await begin([bob], 'unchecked-one'), await begin([bob], 'unchecked-two')]
  const { review } = await openCard()
  const text = await review([bob], week('checked'))
  expect(text).toContain('The network rejected this salary')
  for (const { run } of runs) expect(text).toContain(`Run ${run} paid the bonus alone`)
})

test('that salary is named although the ledger has lost its input', async () => {
  const { payRun, review } = await openCard()
  await payRun.page().route(net.network.ledger, async (route) => {
    const calls = [route.request().postDataJSON()].flat()
    const json = await (await route.fetch()).json()
    for (const reply of [json].flat())
      if (calls.find(({ id }) => id === reply.id).method === 'eth_getTransactionReceipt')
        reply.result = null
    await route.fulfill({ json })
  })
  const text = await review([bob], week('forgotten'))
  await payRun.page().unrouteAll({ behavior: 'wait' })
  expect(text).toContain('The network rejected this salary')
})

test.each([
  { period: 'unindexed', lost: 'eth_getTransactionReceipt', answer: { result: null } },
  { period: 'pruned', lost: 'eth_getLogs', answer: { error: { code: 4444, message: 'pruned' } } },
  {
    period: 'damaged',
    lost: 'eth_getLogs',
    answer: { error: { code: -32603, message: 'damaged' } },
  },
])(
  '$period history holds up only a salary that was never paid',
  async ({ period, lost, answer }) => {
    const { input } = await employer().encryptInput({
      app: net.sample.payroll,
      value: 1n,
      limbs: 4,
    })
    const set = await send('setSalary', [await read('termsVersion'), bob, input])
    const names = [set.transactionHash, set.blockHash, toHex(set.blockNumber)]
    const { payRun, review } = await openCard()
    await payRun.page().route(net.network.ledger, async (route) => {
      const calls = [route.request().postDataJSON()].flat()
      const json = await (await route.fetch()).json()
      for (const reply of [json].flat()) {
        const { method, params } = calls.find(({ id }) => id === reply.id)
        const [what] = params ?? []
        const name = what?.fromBlock === what?.toBlock && (what?.toBlock ?? what?.blockHash ?? what)
        if (method === lost && names.includes(name))
          Object.assign(reply, { result: undefined }, answer)
      }
      await route.fulfill({ json })
    })
    await payRun.getByLabel('Period').fill(week(period))
    await upload(payRun, 'pay.csv', fileOf(bob))
    await see(payRun, `did not show the salary of ${bob}`)

    const { run } = await begin([bob], `first-${period}`)
    await review([bob], week(period))
    await payRun.getByLabel('Start run').check()
    await approve(payRun, /Encrypt and pay/)
    const outcome = await payRun.locator('.notice.good, .notice.bad').innerText()
    await payRun.page().unrouteAll({ behavior: 'wait' })
    expect(outcome).toContain(`Run ${run + 1} is final`)
  },
)

test('a salary that was replaced, and whose logs are lost, is named as unchecked', async () => {
  const setSalary = async (app: Hex) => {
    const { input } = await employer().encryptInput({ app, value: 300n, limbs: 4 })
    return send('setSalary', [await read('termsVersion'), bob, input])
  }
  const { blockHash } = await setSalary(ann)
  await begin([bob], 'replaced-one')
  const { run } = await begin([bob], 'replaced-two')
  await setSalary(net.sample.payroll)
  const { payRun, review } = await openCard()
  await payRun.page().route(net.network.ledger, async (route) => {
    const calls = [route.request().postDataJSON()].flat()
    const json = await (await route.fetch()).json()
    for (const reply of [json].flat()) {
      const { method, params } = calls.find(({ id }) => id === reply.id)
      if (method === 'eth_getLogs' && params[0].blockHash === blockHash)
        Object.assign(reply, { result: undefined, error: { code: 4444, message: 'pruned' } })
    }
    await route.fulfill({ json })
  })
  await review([bob], 'replaced-two')
  await payRun.getByLabel(`Confirm run ${run}`).check()
  await press(payRun, 'Confirm that it is final')
  const outcome = await payRun.locator('.notice.good, .notice.bad').innerText()
  await payRun.page().unrouteAll({ behavior: 'wait' })
  expect(outcome).toContain(`The salary of ${bob}: ask whether the payslip of run ${run} shows it`)
  expect(outcome).not.toContain('rejected')
})

test('a read that is refused for now is not taken for lost history', async () => {
  const { payRun } = await openCard()
  await payRun.page().route(net.network.ledger, async (route) => {
    const calls = [route.request().postDataJSON()].flat()
    const json = await (await route.fetch()).json()
    for (const reply of [json].flat())
      if (calls.find(({ id }) => id === reply.id).method === 'eth_getTransactionReceipt')
        Object.assign(reply, { result: undefined, error: { code: -32007, message: 'slow down' } })
    await route.fulfill({ json })
  })
  await payRun.getByLabel('Period').fill(week('limited'))
  await upload(payRun, 'pay.csv', fileOf(bob))
  await see(payRun, /pay\.csv|slow down/)
  const text = await payRun.innerText()
  await payRun.page().unrouteAll({ behavior: 'wait' })
  expect(text).toContain('slow down')
})

test("salaries are verified although a block's reads never all reach a fresh backend", async () => {
  await send('setSalary', [await read('termsVersion'), bob, noBonus])
  const { payRun } = await openCard()
  let isStale = false
  await payRun.page().route(net.network.ledger, async (route) => {
    const calls = [route.request().postDataJSON()].flat()
    const json = await (await route.fetch()).json()
    for (const reply of [json].flat()) {
      const { method, params } = calls.find(({ id }) => id === reply.id)
      if (method === 'eth_getLogs' && params[0].fromBlock)
        isStale ||= params[0].fromBlock === params[0].toBlock
      if (method !== 'eth_getTransactionReceipt' || !isStale) continue
      reply.result = null
      isStale = false
    }
    await route.fulfill({ json })
  })
  await payRun.getByLabel('Period').fill(week('balanced'))
  await upload(payRun, 'pay.csv', fileOf(bob))
  await see(payRun, /pay\.csv|did not show/)
  const text = await payRun.innerText()
  await payRun.page().unrouteAll({ behavior: 'wait' })
  expect(text).not.toContain('did not show')
})

test('a file is reviewed only once the abandonment of the latest run is final', async () => {
  const final = async () => (await employer().getBlock({ blockTag: 'finalized' })).number
  const { review } = await openCard()
  const begun = await begin([ann, bob], 'given-up')
  await expect.poll(final).toBeGreaterThanOrEqual(begun.blockNumber)
  const { blockNumber } = await send('abandonRun', [begun.run])
  await review([bob], week('after'))
  expect(await final()).toBeGreaterThanOrEqual(blockNumber)
})
