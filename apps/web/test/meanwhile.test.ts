/** A new firm's pages while another clerk changes it, and while the ledger's answers are stale. They share the sample firm. */

import type { Page } from 'playwright-core'
import {
  type Address,
  decodeFunctionResult,
  encodeFunctionData,
  encodeFunctionResult,
  type Hex,
  zeroHash,
} from 'viem'
import { privateKeyToAddress } from 'viem/accounts'
import { expect, test } from 'vitest'
import type { Json } from '../../../sdk/test/support/fronts.ts'
import { SHAPE } from '../../../sdk/test/support/localnet.ts'
import { answerAsStale, card, press, see } from './support/browser.ts'
import { payroll, payrollOn } from './support/firms.ts'
import {
  act,
  choosePay,
  drop,
  enter,
  firmAbi,
  openOffice,
  outcomeOf,
  pageOf,
  pay,
  type Somebody,
  send,
  somebody,
  turnTo,
  veilpay,
} from './support/office.ts'
import { net, startForFile } from './support/stage.ts'

const personOf = ({ key }: { key: Hex }) => ({ key, address: privateKeyToAddress(key) })
const worker = (seat: number) => personOf(net.sample.workers[seat] as { key: Hex })
const read = (blockTag: 'latest' | 'finalized', functionName: string, ...args: unknown[]): Json =>
  net
    .walletOf(net.sample.employer.key)
    .readContract({ address: net.sample.payroll, abi: firmAbi, functionName, args, blockTag })
const recordOf = (address: Address) => read('finalized', 'workerOf', address)
const hires = (...people: Somebody[]) => [
  'address,salary',
  ...people.map((it) => `${it.address},1000`),
]
const wages = (bonus: number) => ['address,bonus', `${worker(0).address},${bonus}`]
const rates = (federal: number) =>
  payroll(`rates --federal ${federal} --state 5 --social 6.2 --retirement 4`)

async function office(tab = 'Pay') {
  const { page } = await openOffice(personOf(net.sample.employer), net.sample.payroll)
  await turnTo(page, tab)
  return page
}

/** Runs `work` as soon as `change` is in a block, which is not final yet. */
async function during(change: () => Promise<unknown>, work: () => Promise<unknown>) {
  const before = await read('latest', 'summary')
  const changed = change()
  await expect.poll(() => read('latest', 'summary')).not.toEqual(before)
  await Promise.all([changed, work()])
}

/** What a card says of the file that was just chosen. */
async function reviewIn(page: Page, title: string) {
  await see(card(page, title), 'file.csv')
  return card(page, title).innerText()
}

/** Lets `alter` change each of the ledger's replies. */
const alterReplies = (page: Page, alter: (call: Json, reply: Json) => unknown) =>
  page.route(net.network.ledger, async (route) => {
    const calls = [route.request().postDataJSON()].flat()
    const json = await (await route.fetch()).json()
    for (const reply of [json].flat())
      alter(
        calls.find(({ id }) => id === reply.id),
        reply,
      )
    await route.fulfill({ json })
  })

// Slow blocks, so that a page which does not wait is well ahead of finality.
startForFile(SHAPE.replace('--block-ms 250', '--block-ms 500'), [])

test('a hire leaves out, and leaves alone, those whom an earlier batch hired, once that is final', async () => {
  const [page, first] = [await office('Staff'), somebody()]
  await during(
    () => payrollOn(hires(first).join('\n'), 'hire'),
    () => drop(page, 'Hire', hires(first, somebody())),
  )
  expect(await reviewIn(page, 'Hire')).toContain('has 1 worker still to do')
  const before = await recordOf(first.address)
  await send(page, 'Hire')
  expect(await outcomeOf(card(page, 'Hire'))).toContain('is hired')
  expect(await recordOf(first.address)).toEqual(before)
})

test('a worker is not reported as hired again while the final block is from before the dismissal', async () => {
  const leaver = somebody()
  await payrollOn(hires(leaver).join('\n'), 'hire')
  const page = await office('Staff')
  await during(
    () => payroll(`dismiss ${leaver.address}`),
    () => drop(page, 'Hire', hires(leaver)),
  )
  expect(await reviewIn(page, 'Hire')).toContain('was dismissed')
})

test('a hire file is not sent if somebody in it is dismissed, or the rates change, while it lies open', async () => {
  const [leaver, newcomer] = [somebody(), somebody()]
  await payrollOn(hires(leaver).join('\n'), 'hire')
  const page = await office('Staff')
  for (const [file, change] of [
    [hires(leaver, newcomer), () => payroll(`dismiss ${leaver.address}`)],
    [['address,salary,limit', `${newcomer.address},420,263.76`], () => rates(23)],
  ] as const) {
    await drop(page, 'Hire', [...file])
    expect(await reviewIn(page, 'Hire')).toContain('has 1 worker still to do')
    await change()
    await send(page, 'Hire')
    expect(await outcomeOf(card(page, 'Hire'))).toMatch(
      /have changed since|was dismissed|leaves only/,
    )
  }
  for (const { address } of [leaver, newcomer])
    expect((await recordOf(address))[0].isEmployed).toBe(false)
})

test('a pay file is reviewed only once a payment, or its reversal, is final', async () => {
  const page = await office()
  await during(
    () => payrollOn(wages(1).join('\n'), 'pay --period 2027-02 --hold'),
    () => choosePay(page, '2027-02', wages(2)),
  )
  expect(await reviewIn(page, 'Pay run')).toContain('was paid other amounts')
  await during(
    () => payroll(`reverse ${worker(0).address} --period 2027-02 --note slip`),
    () => choosePay(page, '2027-02', wages(1)),
  )
  await see(page, 'still to do')
  expect(await reviewIn(page, 'Pay run')).toContain('has 1 worker still to do')
})

test('an approval that the wallet signs with another account pays nobody', async () => {
  const [page, before] = [await office(), await read('latest', 'summary')]
  await page.exposeFunction('signAsAnother', (message: string) =>
    net.walletOf(somebody().key).signTypedData(JSON.parse(message)),
  )
  await page.evaluate(`{
    const ask = askWallet
    window.askWallet = (call) =>
      call.method === 'eth_signTypedData_v4' ? signAsAnother(call.params[1]) : ask(call)
  }`)
  expect(await pay(page, '2027-02', wages(1))).toMatch(/sign/)
  expect(await read('latest', 'summary')).toEqual(before)
})

test.each([
  { period: '2027-02', name: 'behind', stale: () => null },
  {
    period: '2027-03',
    name: 'on a fork',
    stale: (real: object) => ({ ...real, logs: [], blockHash: zeroHash }),
  },
])(
  'a run is called final only once it is, and can be reversed, although a backend is $name',
  async ({ period, stale }) => {
    const page = await office()
    const [asked, searches] = [new Set<string>(), [] as unknown[]]
    await alterReplies(page, ({ method, params }, reply) => {
      if (method === 'eth_getLogs' && !params[0].blockHash) searches.push(params)
      if (method !== 'eth_getTransactionReceipt' || !reply.result || asked.has(params[0])) return
      asked.add(params[0])
      reply.result = stale(reply.result)
    })
    await answerAsStale(page, net, ['summary()'])
    const { treasury } = await read('finalized', 'summary')
    expect(await pay(page, period, wages(3))).toContain('final and due')
    expect((await read('finalized', 'summary')).treasury).not.toBe(treasury)

    await see(card(page, 'Totals'), `1 payment for ${period}`)
    await press(page, "Open the period's register")
    await page.getByRole('button', { name: 'Reverse: Ada' }).waitFor()
    asked.clear()
    expect(await act(page, 'Totals', 'Reverse: Ada')).toContain('is reversed')
    await page.unrouteAll({ behavior: 'wait' })
    expect(searches).toEqual([])
  },
)

test.each([
  { period: '2027-04', code: 4444, message: 'pruned', words: 'Reverse' },
  { period: '2027-05', code: -32603, message: 'damaged', words: 'Reverse' },
  { period: '2027-06', code: -32007, message: 'slow down', words: 'slow down' },
])(
  'only history that is lost for good is done without: "$message"',
  async ({ period, words, ...error }) => {
    const page = await office()
    await alterReplies(page, ({ method }, reply) => {
      if (method === 'eth_getLogs') Object.assign(reply, { result: undefined, error })
    })
    expect(await pay(page, period, wages(4))).toContain('final and due')
    await see(card(page, 'Totals'), `for ${period}`)
    await press(page, "Open the period's register")
    await see(card(page, 'Totals'), words)
    await page.unrouteAll({ behavior: 'wait' })
  },
)

test('headroom returns only with a final pay, and an advance that it repaid is not drawn again unasked', async () => {
  const ben = worker(1)
  await payroll('release')
  await veilpay(`advance 100 --payroll ${net.sample.payroll}`, ben)
  const page = await enter((await pageOf(ben)).page, net.sample.payroll, 'worker')
  const figure = card(page, 'Advance').locator('.figure')
  await press(page, 'Show headroom')
  await see(figure, '$900.00')
  await during(
    () => payrollOn(`address,bonus\n${ben.address},0`, 'pay --period 2027-02'),
    async () => {
      await page.getByRole('button', { name: 'Show what I owe' }).waitFor({ state: 'detached' })
      expect((await recordOf(ben.address))[0].advances).toBe(0)
    },
  )
  await press(page, 'Show headroom')
  await see(figure, '$1,000.00')
  await page.getByLabel('Amount of the advance').fill('100')
  page.removeAllListeners('dialog')
  page.once('dialog', (dialog) => dialog.dismiss())
  expect(await act(page, 'Advance', 'Take advance')).toContain('Nothing more was drawn')
  page.once('dialog', (dialog) => dialog.accept())
  await press(page, 'Take advance')
  await see(page, '$100.00 advanced')
  expect((await recordOf(ben.address))[0].advances).toBe(1)
})

test('nothing is offered under a limit that is above what the salary leaves', async () => {
  const { page } = await pageOf(worker(2))
  // Both clients refuse to set such terms, so the ledger's answer gives the limit as the salary.
  const call = { abi: firmAbi, functionName: 'workerOf' }
  const data = encodeFunctionData({ ...call, args: [worker(2).address] })
  await alterReplies(page, ({ method, params }, reply) => {
    if (method !== 'eth_call' || params[0].data !== data || !reply.result) return
    const [record] = decodeFunctionResult({ ...call, data: reply.result }) as Json
    reply.result = encodeFunctionResult({ ...call, result: [record, record.limit] })
  })
  await enter(page, net.sample.payroll, 'worker')
  expect(await act(page, 'Advance', 'Show headroom')).toContain('above what the salary leaves')
  expect(await page.getByLabel('Amount of the advance').count()).toBe(0)
  await page.unrouteAll({ behavior: 'ignoreErrors' })
})

test("a headroom that is not the firm's own is not opened", async () => {
  const { page, prompts } = await pageOf(worker(1))
  // No genuine firm would say this, so the ledger's answer is changed on its way.
  const call = { abi: firmAbi, functionName: 'creditOf' }
  const data = encodeFunctionData({ ...call, args: [worker(1).address] })
  const foreign = `0x${'ab'.repeat(25)}040000000000ff`
  await alterReplies(page, ({ method, params }, reply) => {
    if (method === 'eth_call' && params[0].data === data)
      reply.result = encodeFunctionResult({ ...call, result: [0, foreign] })
  })
  await enter(page, net.sample.payroll, 'worker')
  expect(await act(page, 'Advance', 'Show headroom')).toContain('does not hold')
  expect(prompts).toEqual(['eth_requestAccounts'])
  expect(await page.getByLabel('Amount of the advance').count()).toBe(0)
  await page.unrouteAll({ behavior: 'ignoreErrors' })
})

test('an input that a faulty prover makes is refused before the wallet is asked', async () => {
  const { page, prompts } = await openOffice(personOf(net.sample.employer), net.sample.payroll)
  // One bit of the next proof flips on its way out of the thread.
  await page.evaluate(`{
    const [post, data] = [Worker.prototype.postMessage, Object.getOwnPropertyDescriptor(MessageEvent.prototype, 'data')]
    Worker.prototype.postMessage = function (job) {
      post.call(this, job)
      if (job.name !== 'encryptBatch') return
      const thread = this
      Worker.prototype.postMessage = post
      Object.defineProperty(MessageEvent.prototype, 'data', { get() {
        const reply = data.get.call(this)
        if (this.target !== thread || reply.id !== job.id) return reply
        Object.defineProperty(MessageEvent.prototype, 'data', data)
        reply.result[reply.result.length - 52] ^= 1
        return reply
      } })
    }
  }`)
  const [before, file] = [await read('latest', 'summary'), wages(7)]
  expect(await pay(page, '2027-02', file, 'spot')).toContain('encrypted an amount wrongly')
  expect(prompts).toEqual([])
  expect(await read('latest', 'summary')).toEqual(before)
  expect(await pay(page, '2027-02', file, 'spot')).toContain('final and due')
})
