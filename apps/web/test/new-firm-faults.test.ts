/** A new firm's pages when tabs close, clerks race and the ledger loses things. They share one firm. */

import type { Page } from 'playwright-core'
import {
  type Address,
  decodeFunctionData,
  decodeFunctionResult,
  encodeFunctionResult,
  getAddress,
  type Hex,
  numberToHex,
  toFunctionSelector,
  zeroHash,
} from 'viem'
import { expect, test } from 'vitest'
import type { Json } from '../../../sdk/test/support/fronts.ts'
import { card, press, see } from './support/browser.ts'
import {
  act,
  apply,
  choosePay,
  createFirm,
  deposit,
  drop,
  enter,
  firmAbi,
  giveGas,
  openOffice,
  outcomeOf,
  pageOf,
  pay,
  savedBy,
  send,
  somebody,
  turnTo,
} from './support/office.ts'
import { net, startForFile } from './support/stage.ts'

const SETTLE = toFunctionSelector('settleAdvance(bytes32,bytes)')
const boss = somebody()
/** Three batches. */
const STAFF = Array.from({ length: 134 }, somebody)
const FILE = ['address,bonus', ...STAFF.map((it, i) => `${it.address},${i}`)]
/** 134 salaries of $1,000, and the bonuses. */
const GROSS = '$142,911.00'
let firm: Address

type Verdict = 'pass' | 'drop' | 'lose the reply' | 'hold'

/** Decides what becomes of each large transaction that the page sends, by their order. */
async function meddle(
  page: Page,
  verdictOn: (index: number, raw: Hex) => Verdict | Promise<Verdict>,
) {
  let count = 0
  await page.route(net.network.ledger, async (route) => {
    const body = route.request().postDataJSON()
    const isStep = ({ method, params }: Json) =>
      method === 'eth_sendRawTransaction' && params[0].length > 5000
    if (![body].flat().some(isStep)) return route.continue()
    const verdict = await verdictOn(count++, [body].flat().find(isStep).params[0])
    if (verdict === 'hold') return
    if (verdict === 'pass') return route.continue()
    if (verdict === 'lose the reply') return route.fetch().then(() => route.abort())
    const others = [body].flat().filter((call) => !isStep(call))
    const replies = others.length > 0 ? await (await route.fetch({ postData: others })).json() : []
    for (const { id } of [body].flat().filter(isStep))
      replies.push({ jsonrpc: '2.0', id, result: zeroHash })
    return route.fulfill({ json: Array.isArray(body) ? replies : replies[0] })
  })
  return () => count
}

async function expectAllPaidOnce(page: Page, period: string) {
  const totals = card(page, 'Totals')
  await see(totals, `134 payments for ${period}-01`)
  await see(totals, GROSS)
  await press(page, "Open the period's register")
  const lines = (await savedBy(page, () => press(page, 'Export the register'))).trim().split('\n')
  expect(
    lines.slice(1).map((line) => line.split(',').filter((_, i) => i === 1 || i === 5)),
  ).toEqual(STAFF.map((it, i) => [it.address, `${1000 + i}.00`]))
}

startForFile()

test('a firm of 134 is hired, with the time left on show, and a question before that is left', async () => {
  await giveGas(boss)
  const { page } = await pageOf(boss)
  firm = await createFirm(page)
  await deposit(page, '2000000')
  const staff = ['name,address,salary', ...STAFF.map((it, i) => `Baker ${i},${it.address},1000`)]
  const batches = new Set<Hex>()
  await meddle(page, (_, raw) => {
    batches.add(raw)
    return 'drop'
  })
  await turnTo(page, 'Staff')
  await drop(page, 'Hire', staff)
  await send(page, 'Hire')
  await expect.poll(() => batches.size).toBeGreaterThanOrEqual(2)
  const pass = (index: number) =>
    net.walletOf(boss.key).sendRawTransaction({ serializedTransaction: [...batches][index] as Hex })
  await pass(0)
  await see(page, '1 of 12 batches')
  await pass(1)
  await see(page, /2 of 12 batches are final. About \d+ \w+ left/)
  page.removeAllListeners('dialog')
  const asked = page.waitForEvent('dialog').then((it) => it.dismiss().then(() => it.message()))
  await press(page, 'Sign out')
  expect(await asked).toContain('still being sent')
  await page.unrouteAll({ behavior: 'wait' })
  expect(await outcomeOf(card(page, 'Hire'))).toContain('is hired')
  await page.context().grantPermissions(['clipboard-read', 'clipboard-write'])
  await press(page, /^Baker 0$/)
  await see(page, 'Copied')
  expect(await page.evaluate('navigator.clipboard.readText()')).toBe(STAFF[0]?.address)
})

test('a tab that is closed during a run loses nothing, and another browser pays only the rest', async () => {
  const first = (await openOffice(boss, firm)).page
  await meddle(first, (index) => (index === 0 ? 'pass' : 'hold'))
  await choosePay(first, '2027-01', FILE)
  await send(first, 'Pay run')
  await see(first, /of 3 batches are final/)
  const { page } = await openOffice(boss, firm)
  await see(page, 'No pay for these days yet: 70 workers')
  await first.goto('about:blank')

  await choosePay(page, '2027-01', FILE)
  await see(page, 'has 70 workers still to do')
  await send(page, 'Pay run')
  expect(await outcomeOf(card(page, 'Pay run'))).toContain('final and due')
  await expectAllPaidOnce(page, '2027-01')
})

test('a run ends by itself although the ledger forgets one batch, and the reply to another is lost', async () => {
  const { page, prompts } = await openOffice(boss, firm)
  await meddle(page, (index) => (['drop', 'lose the reply'] as const)[index] ?? 'pass')
  expect(await pay(page, '2027-02', FILE)).toContain('final and due')
  expect(prompts.filter((it) => it !== 'eth_sendTransaction')).toHaveLength(1)
  await expectAllPaidOnce(page, '2027-02')
})

test('a stop before the approval sends nothing', async () => {
  const { page } = await openOffice(boss, firm)
  const sent = await meddle(page, () => 'pass')
  await choosePay(page, '2027-03', FILE)
  // The wallet holds the approval until Stop is pressed.
  await page.evaluate(`{
    const ask = askWallet
    window.askWallet = (call) => {
      for (const it of document.querySelectorAll('button')) if (it.innerText === 'Stop') it.click()
      return ask(call)
    }
  }`)
  await send(page, 'Pay run')
  expect(await outcomeOf(card(page, 'Pay run'))).toContain('You stopped this')
  expect(sent()).toBe(0)
})

test('a file that another clerk paid with other amounts, while its review lay open, is not called paid', async () => {
  const [one, other] = [(await openOffice(boss, firm)).page, (await openOffice(boss, firm)).page]
  await choosePay(one, '2027-03', FILE.with(1, `${STAFF[0]?.address},5`))
  await see(one, 'has 134 workers still to do')
  expect(await pay(other, '2027-03', FILE)).toContain('final and due')
  await send(one, 'Pay run')
  expect(await outcomeOf(card(one, 'Pay run'))).toMatch(/line 2: .* was paid other amounts/)
  await expectAllPaidOnce(one, '2027-03')
})

test('a salary that is raised while the review lies open is not paid unseen', async () => {
  const [one, other] = [(await openOffice(boss, firm)).page, (await openOffice(boss, firm)).page]
  await choosePay(one, '2027-04', FILE)
  await see(card(one, 'Pay run'), GROSS)
  const raise = (salary: number) =>
    apply(other, 'Raises and other changes', ['address,salary', `${STAFF[0]?.address},${salary}`])
  expect(await raise(1500)).toContain('are changed')
  await send(one, 'Pay run')
  expect(await outcomeOf(card(one, 'Pay run'))).toContain('have changed since')
  expect(await raise(1000)).toContain('are changed')
})

test('a run is paid while an operator and a key node are frozen, and a gateway is dead', async () => {
  const { page } = await openOffice(boss, firm)
  await choosePay(page, '2027-04', FILE)
  const wakers = ['operator-00', 'key-00'].map(net.pause)
  net.kill('gateway-00')
  try {
    await send(page, 'Pay run')
    expect(await outcomeOf(card(page, 'Pay run'))).toContain('final and due')
    expect(await act(page, 'Treasury', 'Release what is due')).toContain('is paid')
    await expectAllPaidOnce(page, '2027-04')
  } finally {
    for (const wake of wakers) wake()
  }
})

test.each([
  { period: '2027-05', at: 0, words: /^You stopped this.* 1 of 3 steps are done/, paid: 64 },
  { period: '2027-06', at: 2, words: /final and due/, paid: 134 },
])(
  'a stop at batch $at says how much is done, and no more follows',
  async ({ period, at, words, paid }) => {
    const { page } = await openOffice(boss, firm)
    const sent = await meddle(page, async (index) => {
      if (index === at) await press(page, 'Stop')
      return 'pass' as const
    })
    expect(await pay(page, period, FILE)).toMatch(words)
    await see(card(page, 'Totals'), `${paid} payments for ${period}`)
    expect(sent()).toBe(at + 1)
    expect(await page.getByText('too late to stop').count()).toBe(paid === 134 ? 1 : 0)
  },
)

test('any of 50,000 staff can be found by name or address, or paged to', async () => {
  const abi = firmAbi
  const accountOf = (index: bigint) => numberToHex(0xabc000000n + index, { size: 20 })
  const { page } = await pageOf(boss)
  const reads = new Map<Hex, number>()
  let sealed: Json
  // The first 134 are the real ones. The others have a name that does not open, which takes as long.
  function enlarge(data: Hex, real?: Hex) {
    const { functionName, args } = decodeFunctionData({ abi, data }) as Json
    const own: Json = real && decodeFunctionResult({ abi, functionName, data: real })
    const answers: Record<string, () => unknown> = {
      // The real ledger too may have lost the block's state, and then its error goes through.
      summary: () => own && { ...own, members: 50_000n },
      members: () =>
        Array.from({ length: Number(args[1]) }, (_, i) => {
          const salary = numberToHex(1, { size: 32 })
          return own?.[i] ?? { account: accountOf(args[0] + BigInt(i)), salary, owed: zeroHash }
        }),
      profilesOf() {
        sealed ??= own?.[0]
        return own?.map((it: Json) => (it.text === '0x' ? sealed : it))
      },
    }
    const result = answers[functionName]?.()
    return result ? encodeFunctionResult({ abi, functionName, result }) : undefined
  }
  await page.route(net.network.ledger, async (route) => {
    const json = await (await route.fetch()).json()
    for (const { id, method, params } of [route.request().postDataJSON()].flat()) {
      if (method !== 'eth_call' || params[0].to?.toLowerCase() !== firm.toLowerCase()) continue
      const reply = [json].flat().find((it) => it.id === id)
      const result = enlarge(params[0].data, reply.result)
      if (result) Object.assign(reply, { result, error: undefined })
      // No block's state lasts for all of the reads.
      reads.set(params[1].blockHash, (reads.get(params[1].blockHash) ?? 0) + 1)
      if ((reads.get(params[1].blockHash) ?? 0) > 150)
        Object.assign(reply, { result: undefined, error: { code: -32001, message: 'it is gone' } })
    }
    await route.fulfill({ json })
  })
  await turnTo(await enter(page, firm), 'Staff')
  const staff = card(page, 'Staff')
  await press(staff, 'Last page')
  await see(staff, '49,991–50,000 of 50,000')
  const wanted = getAddress(accountOf(31_337n))
  await staff.getByRole('searchbox').fill(wanted.slice(-9))
  await press(staff, /^0x0000…7a69/i)
  await see(staff, wanted)
  await staff.getByRole('searchbox').fill('baker')
  await see(staff, '1–10 of 134')
  await page.unrouteAll({ behavior: 'ignoreErrors' })
})

test('advances without gas are drawn once, although the relayer is killed with their requests on the way', async () => {
  const workers = Array.from({ length: 4 }, somebody)
  const staff = ['address,salary,limit', ...workers.map((it) => `${it.address},4000,500`)]
  expect(await apply((await openOffice(boss, firm)).page, 'Hire', staff)).toContain('is hired')
  const [ledger, { address }] = [net.walletOf(boss.key), net.identityOf('registrar')]
  const relayed = () => ledger.getTransactionCount({ address, blockTag: 'pending' })
  const before = await relayed()
  // Each worker first has two calls relayed, which prove its limit.
  const killed = expect
    .poll(relayed)
    .toBeGreaterThan(before + 2 * workers.length)
    .then(() => net.kill('registrar'))
  const draw = async (worker: (typeof workers)[number]) => {
    const page = await enter((await pageOf(worker)).page, firm, 'worker')
    // Or a worker who is far ahead could finish first.
    await page.route('**/v1/relay', async (route) => {
      if (route.request().postDataJSON().data.startsWith(SETTLE)) await killed
      await route.continue()
    })
    await press(page, 'Show headroom')
    await page.getByLabel('Amount of the advance').fill('120')
    expect(await act(page, 'Advance', 'Take advance')).toContain('relayer did not answer')
    return page
  }
  const pages = await Promise.all(workers.map(draw))
  await giveGas(...workers)
  await Promise.all(
    pages.map(async (page) => {
      expect(await act(page, 'Advance', 'Take advance')).toContain('advanced')
      await press(page, 'Show headroom')
      await see(card(page, 'Advance'), '$380.00')
    }),
  )
})
