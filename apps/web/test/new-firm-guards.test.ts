/** What a new firm's pages refuse, ask and wait for. The command line sets up their firm. */

import { writeFileSync } from 'node:fs'
import { join } from 'node:path'
import { AccessDeniedError, decryptionAbi, executorAbi, veilActions } from '@veilpay/sdk'
import type { Page } from 'playwright-core'
import {
  type Address,
  concat,
  createWalletClient,
  decodeFunctionData,
  encodeAbiParameters,
  encodeFunctionData,
  type Hex,
  http,
  keccak256,
  parseAbiParameters,
  slice,
  stringToHex,
  toFunctionSelector,
  zeroAddress,
} from 'viem'
import { beforeAll, expect, test } from 'vitest'
import type { Json } from '../../../sdk/test/support/fronts.ts'
import { plantedCopy } from '../../../sdk/test/support/impostors.ts'
import { inRepository } from '../../../sdk/test/support/localnet.ts'
import { card, PHONE, press, see, tableOf } from './support/browser.ts'
import {
  act,
  apply,
  choosePay,
  drop,
  enter,
  firmAbi,
  giveGas,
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

const SETTLE = toFunctionSelector('settleAdvance(bytes32,bytes)')
const RELAY = '**/v1/relay'
const DECLINE = "throw { code: 4001, message: 'User rejected the request.' }"
const [boss, penniless] = [somebody(), somebody()]
const BORROWERS = Array.from({ length: 5 }, somebody)
const [ann] = BORROWERS as [Somebody]
const STAFF = [...BORROWERS, penniless]
let firm: Address

const run = (line: string, as = boss) => veilpay(`${line} --payroll ${firm}`, as)
function runOn(lines: string[], line: string) {
  writeFileSync(join(net.dir, 'file.csv'), lines.join('\n'))
  return run(line)
}
/** `first` ends the first worker's line, and the others' cells are empty. */
const fileOf = (header = 'bonus', first = '', workers = STAFF) => [
  `address,${header}`,
  ...workers.map((it, i) => `${it.address},${i === 0 ? first : header.replace(/[^,]/g, '')}`),
]
const read = (functionName: string, ...args: unknown[]) =>
  net.walletOf(boss.key).readContract({ address: firm, abi: firmAbi, functionName, args })
const advancesOf = async ({ address }: Somebody) =>
  ((await read('workerOf', address)) as [{ advances: number }])[0].advances

async function asWorker(who: Somebody, device = PHONE) {
  const { page, prompts } = await pageOf(who, {}, device)
  await card(await enter(page, firm, 'worker'), 'Payslip').waitFor()
  prompts.length = 0
  return { page, prompts }
}

async function askFor(page: Page, dollars: string) {
  await press(page, 'Show headroom')
  await page.getByLabel('Amount of the advance').fill(dollars)
  return act(page, 'Advance', 'Take advance')
}

/** What a card says of the file that was just chosen, and whether it would send it. */
async function verdictIn(page: Page, title: string) {
  const within = card(page, title)
  await within.getByText('file.csv').or(within.getByRole('alert')).first().waitFor()
  const asks = (await within.getByLabel('I have checked').count()) > 0
  const sends = (await within.locator('button.primary:enabled').count()) > 0
  const verdict = [sends ? 'sends' : asks ? 'asks' : 'refuses', await within.innerText()]
  for (const cancel of await within.getByRole('button', { name: 'Cancel' }).all())
    await cancel.click()
  return verdict
}

/** Runs `work` when the wallet is next asked for a signature, and before it answers. */
async function beforeSigning(page: Page, work: () => Promise<unknown>) {
  await page.exposeFunction('meanwhile', work)
  await page.evaluate(`{
    const ask = askWallet
    window.askWallet = async (call) => {
      window.askWallet = ask
      await meanwhile()
      return ask(call)
    }
  }`)
}

/** A worker's input with one digit of its proof changed, and a tag that the contract takes. */
function spoiled(input: Hex, { address }: Somebody): Hex {
  const hashOf = (types: string, ...values: unknown[]) =>
    keccak256(encodeAbiParameters(parseAbiParameters(types), values))
  const body =
    `${input.slice(0, -104)}${input.at(-104) === '0' ? 1 : 0}${input.slice(-103, -16)}` as Hex
  const sender = slice(hashOf('bytes32, address', stringToHex('worker', { size: 32 }), address), 12)
  const { chainId, contracts } = net.network
  const context = [BigInt(chainId), contracts.executor, firm, sender, 4, keccak256(body)]
  return concat([
    body,
    slice(hashOf('uint256, address, address, address, uint8, bytes32', ...context), 0, 8),
  ])
}

startForFile()

beforeAll(async () => {
  await giveGas(boss, ...BORROWERS)
  const rates = '--federal 22 --state 5 --social 6.2 --retirement 4'
  firm = (await veilpay(`payroll create --books-only --name Acme --year 2027 ${rates}`, boss))
    .payroll
  await run('payroll fund 1000000')
  await runOn(
    ['address,salary,limit', ...STAFF.map((it) => `${it.address},4000,1000`)],
    'payroll hire file.csv',
  )
  await runOn(fileOf('bonus', '100'), 'payroll pay file.csv --period 2027-01')
})

test('a copy of a firm opens no page, and a genuine one says whose it is', async () => {
  const { page, prompts } = await pageOf(ann)
  await enter(page, await plantedCopy(net, firm), 'worker')
  await see(page, 'not a genuine payroll')
  expect(prompts).toEqual([])
  await see((await asWorker(ann)).page, boss.address)
})

test('the net pay shows while the other lines are held up, and its limbs are searched for in full', async () => {
  const { page, prompts } = await asWorker(ann)
  const searches: unknown[] = []
  page.on('request', (request) => {
    for (const { method, params } of [request.postDataJSON() ?? []].flat())
      if (method === 'eth_getLogs' && !params[0].blockHash) searches.push(params)
  })
  // Or a gateway could tell the size of the pay from how soon the page goes on.
  await page.evaluate(`{
    const post = Worker.prototype.postMessage
    window.areFull = []
    Worker.prototype.postMessage = function (job) {
      if (job.name === 'decodeLimbs')
        for (const { bound, expected = bound } of job.argument.flat()) areFull.push(expected >= bound)
      post.call(this, job)
    }
  }`)
  const net = see(card(page, 'Payslip').locator('.figure'), '$2,574.80')
  await page.route('**/v1/decrypt', async (route) => {
    if (route.request().postDataJSON().ask.direct.reads[0].handles.length > 1) await net
    await route.continue()
  })
  await press(page, 'Open payslip')
  await card(page, 'Payslip').getByRole('table').waitFor()
  expect((await tableOf(card(page, 'Payslip')))['Net pay']).toEqual(['$2,574.80', '$2,574.80'])
  expect(prompts).toEqual(['eth_signTypedData_v4'])
  expect(await page.evaluate('[...new Set(areFull)]')).toEqual([true])
  expect(searches).toEqual([])
})

test('with too few key nodes the page says so, and the payslip opens when they return', async () => {
  const { page } = await asWorker(ann)
  const wakers = ['key-00', 'key-01'].map(net.pause)
  await press(page, 'Open payslip')
  await see(page, 'Waiting for more key nodes to answer (2 of the 3 needed)').finally(() => {
    for (const wake of wakers) wake()
  })
  await see(page, '$2,574.80')
})

test('an account without gas or a relayer, and a lost connection, are called that', async () => {
  const { page } = await pageOf(penniless, {}, PHONE)
  await page.route('/network.json', async (route) => {
    const json = { ...(await (await route.fetch()).json()), registrar_url: undefined }
    await route.fulfill({ json })
  })
  await enter(page, firm, 'worker')
  expect(await askFor(page, '1')).toContain(`send gas to ${penniless.address}`)
  await page.context().setOffline(true)
  await see(page, 'The ledger cannot be reached')
})

test('a worker who has no gas takes an advance, which the relayer sends and cannot read', async () => {
  const [{ page, prompts }, relayer] = [await asWorker(penniless), net.identityOf('registrar')]
  const ledger = net.walletOf(boss.key)
  const before = await ledger.getTransactionCount(relayer)
  const hash = await ledger.sendTransaction({ to: boss.address })
  for (const [answer, words] of [
    [{ status: 429, body: 'it is spent' }, `send gas to ${penniless.address}`],
    [{ status: 409 }, 'only the relayer says'],
    [{ status: 503 }, 'relayer did not answer'],
    [{ json: { hash } }, 'named another transaction'],
  ] as const) {
    await page.route(RELAY, (route) => route.fulfill(answer), { times: 1 })
    expect(await askFor(page, '73.21')).toContain(words)
  }
  // As if a reorganization had dropped it.
  await page.route(RELAY, (route) => route.fulfill({ json: { hash: `0x${'11'.repeat(32)}` } }), {
    times: 1,
  })
  expect(await act(page, 'Advance', 'Take advance')).toContain('$73.21 advanced')
  await press(page, 'Show headroom')
  await see(card(page, 'Advance'), '$926.79')
  await press(page, 'Show what I owe')
  await see(page, 'You owe $73.21')

  expect(prompts).not.toContain('eth_sendTransaction')
  expect(await advancesOf(penniless)).toBe(1)
  expect(await ledger.getBalance(penniless)).toBe(0n)
  expect(await ledger.getTransactionCount(penniless)).toBe(0)
  // The secret of its references, and then the proof of the limit and the request, each with its settlement.
  expect(await ledger.getTransactionCount(relayer)).toBe(before + 5)
  const [, headroom] = (await read('creditOf', penniless.address)) as [number, Hex]
  const reading = ledger.extend(veilActions({ network: net.network }))
  await expect(reading.decrypt({ account: relayer, handles: [headroom] })).rejects.toThrow(
    AccessDeniedError,
  )
})

test("the relayer pays once for a call that is posted many times, and for no call but a worker's own", async () => {
  const [{ page }, ledger] = [await asWorker(penniless), net.walletOf(boss.key)]
  const sentSoFar = () =>
    ledger.getTransactionCount({ ...net.identityOf('registrar'), blockTag: 'pending' })
  const post = (call: { to: Address; data: Hex }) =>
    fetch(`${net.network.registrarUrl}/v1/relay`, {
      method: 'POST',
      headers: { 'content-type': 'application/json' },
      body: JSON.stringify(call),
    }).then(({ status }) => status)
  const [before, copy] = [await sentSoFar(), await plantedCopy(net, firm)]
  const asked = page.waitForRequest(RELAY)
  await page.route(RELAY, (route) => route.abort())
  await page.getByLabel('Recovery address').fill(somebody().address)
  await press(page, 'Name it')
  const call = (await asked).postDataJSON()

  expect(await post({ ...call, to: copy })).toBe(403)
  const statuses = await Promise.all(Array.from({ length: 50 }, () => post(call)))
  expect(statuses.filter((it) => it !== 429 && it !== 409)).toEqual([200])
  expect(await post(call)).toBe(409)
  // The firm would take this one any number of times.
  const [proved] = await ledger.getContractEvents({
    address: firm,
    abi: firmAbi,
    eventName: 'CoverProved',
    fromBlock: net.network.deployedAt,
  })
  const { input } = await ledger.getTransaction({ hash: proved?.transactionHash as Hex })
  for (const data of [input, toFunctionSelector('summary()'), '0x'] as const)
    expect(await post({ to: firm, data })).toBe(403)
  expect(await sentSoFar()).toBe(before + 1)
})

test.each([
  {
    seat: 0,
    name: 'sends it after a stranger has',
    isCopied: true,
    script: "return ask({ ...call, params: [{ ...call.params[0], gas: '0x1e8480' }] })",
    words: 'advanced',
  },
  { seat: 1, name: 'declines it, and a stranger sends it', isCopied: true, script: DECLINE },
  { seat: 2, name: 'declines it, and nobody has sent it yet', isCopied: false, script: DECLINE },
  {
    seat: 3,
    name: 'sends it, and loses the reply',
    isCopied: false,
    script: "await ask(call); throw { code: -32603, message: 'no answer' }",
    words: 'outcome is unknown',
  },
])(
  'an advance is not shown as refused, and is drawn once, if the wallet with its settlement $name',
  async ({ seat, isCopied, script, words = 'anyone can still settle it' }) => {
    const worker = BORROWERS[seat] as Somebody
    const { page } = await asWorker(worker)
    const stranger = net.walletOf(net.sample.auditor.key)
    await page.exposeFunction('copy', async ({ to, data }: { to: Hex; data: Hex }) => {
      if (!isCopied) return
      await stranger.waitForTransactionReceipt({
        hash: await stranger.sendTransaction({ to, data }),
      })
    })
    await page.evaluate(`{
      const ask = window.askWallet
      window.askWallet = async (call) => {
        if (call.method !== 'eth_sendTransaction' || !call.params[0].data.startsWith('${SETTLE}'))
          return ask(call)
        window.askWallet = ask
        await window.copy(call.params[0])
        ${script}
      }
    }`)
    expect(await askFor(page, '100')).toContain(words)
    if (words !== 'advanced')
      expect(await act(page, 'Advance', 'Take advance')).toContain('advanced')
    expect(await advancesOf(worker)).toBe(1)
  },
)

test.each([
  { worker: BORROWERS[1] as Somebody, name: 'itself' },
  { worker: penniless, name: 'the relayer' },
])(
  'a wallet that signs at random, and loses a reply, does not draw twice: sent by $name',
  async ({ worker }) => {
    const page = await enter((await pageOf(worker, { signsAtRandom: true })).page, firm, 'worker')
    await page.evaluate(`{
    const ask = window.askWallet
    window.askWallet = async (call) => {
      const result = await ask(call)
      if (call.params?.[0].data?.startsWith('${SETTLE}')) throw { code: -32603, message: 'no answer' }
      return result
    }
  }`)
    await page.route(RELAY, async (route) => {
      const response = await route.fetch()
      await (route.request().postDataJSON().data.startsWith(SETTLE)
        ? route.abort()
        : route.fulfill({ response }))
    })
    expect(await askFor(page, '1')).toContain('outcome is unknown')
    await card(page, 'Advance').getByRole('img', { name: 'encrypted' }).waitFor()
    expect(await act(page, 'Advance', 'Take advance')).toContain(
      'advanced already, and nothing more was drawn',
    )
    expect(await advancesOf(worker)).toBe(2)
  },
)

test('an advance whose proof is spoiled on its way draws nothing, and can be asked for again', async () => {
  const worker = BORROWERS[2] as Somebody
  const { page } = await asWorker(worker)
  await page.exposeFunction('spoil', (data: Hex) => {
    const { functionName, args }: Json = decodeFunctionData({ abi: firmAbi, data })
    const request = { ...args[0], remainder: spoiled(args[0].remainder, worker) }
    return encodeFunctionData({ abi: firmAbi, functionName, args: [request] })
  })
  await page.evaluate(`{
    const ask = window.askWallet
    window.askWallet = async (call) => {
      if (call.method !== 'eth_sendTransaction') return ask(call)
      window.askWallet = ask
      call.params[0].data = await spoil(call.params[0].data)
      return ask(call)
    }
  }`)
  expect(await askFor(page, '1')).toContain('rejected a proof')
  expect(await advancesOf(worker)).toBe(1)
  expect(await act(page, 'Advance', 'Take advance')).toContain('$1.00 advanced')
  expect(await advancesOf(worker)).toBe(2)
})

test('a worker who has an advance from the command line is asked before another is drawn', async () => {
  const worker = BORROWERS[4] as Somebody
  await run('advance 100 --reference february', worker)
  const { page } = await asWorker(worker)
  page.removeAllListeners('dialog')
  page.once('dialog', (dialog) => dialog.dismiss())
  expect(await askFor(page, '100')).toContain('Nothing more was drawn')
  expect(await advancesOf(worker)).toBe(1)
  const asked = page.waitForEvent('dialog').then((it) => it.accept().then(() => it.message()))
  expect(await askFor(page, '8')).toContain('$8.00 advanced')
  expect(await asked).toContain('Take another $8.00?')
  await press(page, 'Show headroom')
  await see(card(page, 'Advance'), '$892.00')
})

test('what is surely wrong in a pay file is refused, and what may be meant needs a yes', async () => {
  const { page, prompts } = await openOffice(boss, firm)
  const cases = [
    [
      fileOf('bonus,name', '0.50,Ann'),
      'sends',
      /2027-02-01 to 2027-02-28, in tax year 2027.*Gross pay\s\$24,000.50.*afterwards\s\$951,899.50/s,
    ],
    [fileOf('bonus,hours,rate', ',160,25'), 'refuses', 'the column "hours" has "160"'],
    [fileOf('bonus,salary', ',2000'), 'refuses', 'has a salary of $4,000.00'],
    [fileOf('bonus', '', BORROWERS), 'asks', penniless.address],
    [fileOf('bonus', '15000'), 'asks', 'gets a bonus of $15,000.00'],
    [fileOf('bonus', '15000000'), 'asks', 'and the treasury holds'],
    [fileOf('bonus,note', '1,250.50'), 'refuses', 'Line 2'],
    [[...fileOf(), `${ann.address},2`], 'refuses', 'is already on line 2'],
    [fileOf('bonus', '2'), 'refuses', 'still in tax year 2027', '2028-01'],
    [fileOf('bonus', '2'), 'refuses', 'does not say which days are paid', 'bonus-for-ann'],
    [fileOf('bonus', '2'), 'refuses', 'was paid other amounts', '202701'],
    [fileOf('bonus', '2'), 'refuses', 'was paid for 7 of these days', '2027-W02'],
  ] as const
  for (const [file, verdict, words, period = '2027-02'] of cases) {
    await choosePay(page, period, [...file])
    const said =
      typeof words === 'string' ? expect.stringContaining(words) : expect.stringMatching(words)
    expect.soft(await verdictIn(page, 'Pay run')).toEqual([verdict, said])
  }
  expect(prompts).toEqual([])
})

test('a hire file is held against the staff and the rates, and a workbook is read once its parts are chosen', async () => {
  const { page } = await openOffice(boss, firm)
  await turnTo(page, 'Staff')
  const { address } = somebody()
  const cases = [
    [`salary\n${zeroAddress},100`, 'refuses', 'Nobody could ever open a payslip'],
    [`salary\n${firm},100`, 'refuses', 'Nobody could ever open a payslip'],
    [`salary\n${net.sample.payroll},100`, 'asks', 'a contract that is not a wallet'],
    [`salary,advance cap\n${address},4000,500`, 'refuses', 'the column "advance cap" has'],
    [`salary,limit\n${address},420,263.77`, 'refuses', 'the salary leaves only $263.76'],
    [`salary\n${ann.address},9999`, 'refuses', 'works here already, with a salary of $4,000.00'],
  ] as const
  for (const [file, verdict, words] of cases) {
    await drop(page, 'Hire', [`address,${file}`])
    expect.soft(await verdictIn(page, 'Hire')).toEqual([verdict, expect.stringContaining(words)])
  }
  const hire = card(page, 'Hire')
  await hire.locator('input[type=file]').setInputFiles(inRepository('vectors/staff.xlsx'))
  await hire.getByLabel('Sheet').selectOption('Bakery')
  await hire.getByLabel('Salary is in').selectOption({ label: 'Monthly pay' })
  await see(hire, 'has 2 workers still to do')
  expect(await tableOf(hire)).toEqual({
    'Salaries for each period': ['$7,250.50'],
    'Credit limits': ['$500.00'],
  })
})

test('somebody whom another file hires, while the wallet holds the approval, is not reported as hired', async () => {
  const [{ page }, { address }] = [await openOffice(boss, firm), somebody()]
  await beforeSigning(page, () =>
    runOn(['address,salary', `${address},1`], 'payroll hire file.csv'),
  )
  const file = ['address,salary', `${address},5000`]
  expect(await apply(page, 'Hire', file)).toContain('have changed since')
  await drop(page, 'Hire', file)
  await see(page, 'works here already, with a salary of $1.00')

  const other = (await openOffice(boss, firm)).page
  await beforeSigning(other, () => run(`payroll dismiss ${address}`))
  const wages = ['address,bonus', `${address},0`]
  expect(await pay(other, '2027-02', wages)).toContain('have changed since')
  await choosePay(other, '2027-02', wages)
  await see(other, `${address} does not work for this firm`)
})

test('an employer is warned before a file that the quota would not cover, and may go on', async () => {
  const { page } = await openOffice(boss, firm)
  const small = ['address,net', `${ann.address},50`, `${penniless.address},50`]
  await choosePay(page, '2027-02', small)
  await see(page, 'has 2 workers')
  expect(await page.getByText('Nothing is refused').count()).toBe(0)
  const { chain } = net.walletOf(boss.key)
  await createWalletClient({
    account: net.identityOf('registrar'),
    chain,
    transport: http(),
  }).writeContract({
    address: net.network.contracts.executor,
    abi: executorAbi,
    functionName: 'setQuota',
    args: [boss.address, 300n, 0n],
  })
  // Two payments and their funding take 1.94, and the proofs and instalments of both debts the rest.
  await see(card(page, 'Pay run'), 'This takes 2.795 core-seconds, and the quota has 0.3.')
  await send(page, 'Pay run')
  expect(await outcomeOf(card(page, 'Pay run'))).toContain('final and due')
})

test('a pay too small for a debt repays a part, and nothing more is offered', async () => {
  const { page } = await asWorker(ann)
  await press(page, 'Show what I owe')
  await see(page, 'You owe $95.00')
  expect(await act(page, 'Advance', 'Show headroom')).toContain('until the debt is repaid')
  expect(await page.getByLabel('Amount of the advance').count()).toBe(0)
})

test('an outsider whose grant has not landed can be revoked, which voids that grant', async () => {
  const [{ page }, { address }] = [await openOffice(boss, firm), somebody()]
  await turnTo(page, 'Reports')
  await page.getByLabel("outsider's address").fill(address)
  expect(await act(page, 'Auditors and tax authorities', 'Take back all')).toMatch(
    /^Nothing was taken back.*on its way is void/,
  )
  expect(await read('revocationsOf', address)).toBe(1n)
})

test('no page overflows a phone whose text is twice as large', async () => {
  const tiny = { ...PHONE, viewport: { width: 180, height: 370 } }
  const overflow = (page: Page) =>
    page.evaluate(() => document.documentElement.scrollWidth - screen.width)
  const worker = (await asWorker(ann, tiny)).page
  await press(worker, 'Open payslip')
  await worker.getByRole('table').waitFor()
  expect.soft(await overflow(worker)).toBe(0)
  const page = await enter((await pageOf(boss, {}, tiny)).page, firm)
  await card(page, 'Totals').getByRole('table').waitFor()
  for (const tab of ['Staff', 'Reports', 'Settings', 'Pay']) {
    await turnTo(page, tab)
    expect.soft(await overflow(page), tab).toBe(0)
  }
})

test("none of those reads left a record, and the worker's page says so", async () => {
  const requests = await net.walletOf(boss.key).getContractEvents({
    address: net.network.contracts.decryption,
    abi: decryptionAbi,
    eventName: 'Requested',
    fromBlock: net.network.deployedAt,
  })
  expect(requests.filter(({ args }) => !args.isPublic)).toEqual([])
  const { page } = await asWorker(ann)
  await press(page, 'Look up')
  await see(page, 'No request is on record')
})
