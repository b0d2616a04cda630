/** The employer's page counts nothing as done while a reorganization could drop it. */

import { veilActions } from '@veilpay/sdk'
import { type Hex, toHex, zeroHash } from 'viem'
import { generatePrivateKey, privateKeyToAddress } from 'viem/accounts'
import { beforeAll, expect, test } from 'vitest'
import { artifact, type Person } from '../../../sdk/test/support/localnet.ts'
import { card, press, see, upload } from './support/browser.ts'
import { useFirmWithoutPeriods } from './support/firms.ts'
import { browser, net, startForFile } from './support/stage.ts'

const employer = () =>
  net.walletOf(net.sample.employer.key).extend(veilActions({ network: net.network }))
const firm = () => ({ address: net.sample.payroll, abi: artifact('Payroll').abi })
const read = (functionName: string) => employer().readContract({ ...firm(), functionName })
const stranger = () => privateKeyToAddress(generatePrivateKey())
const encrypt = async (value: bigint) =>
  (await employer().encryptInput({ app: firm().address, value, limbs: 4 })).input
const finalHeight = async () => (await employer().getBlock({ blockTag: 'finalized' })).number

/** Returns the height of its block, which is not final yet. */
async function send(functionName: string, args: unknown[]) {
  const hash = await employer().writeContract({ ...firm(), functionName, args })
  return (await employer().waitForTransactionReceipt({ hash })).blockNumber
}

const hire = async (worker: Hex) =>
  send('hire', [0, 0n, [{ worker, salary: await encrypt(100_000n), limit: '0x' }]])

async function open(name: string) {
  const page = await browser.newPage()
  await page.goto('/#/employer')
  await press(page, `Continue as ${net.sample.employer.name}`)
  await card(page, name).waitFor()
  return card(page, name)
}

// Slow blocks, so that a page which does not wait is well ahead of finality.
startForFile('--operators 4 --key-nodes 4 --gateways 2 --block-ms 750 --pad-scale 0')
beforeAll(useFirmWithoutPeriods)

test('a resumed hire leaves out its earlier batch only once that is final', async () => {
  const [staff, first] = [await open('Staff'), stranger()]
  const hiredAt = await hire(first)
  await upload(staff, 'staff.csv', `address,salary\n${first},1000\n${stranger()},1000`)
  await see(staff, 'has 1 new worker')
  expect(await finalHeight()).toBeGreaterThanOrEqual(hiredAt)
})

test('a run is said to be abandoned only once that is final', async () => {
  const run = Number(await read('latestRun')) + 1
  const worker = privateKeyToAddress(net.sample.workers[0]?.key as Hex)
  const file = { fingerprint: toHex(1, { size: 16 }), size: 2 }
  const start = { checkedRun: run - 1, period: run, periodName: zeroHash, despiteChange: false }
  await send('payFromFile', [run, file, start, [worker], [await encrypt(0n)]])
  const payRun = await open('Pay run')
  payRun.page().once('dialog', (dialog) => dialog.accept())
  await press(payRun, `Abandon run ${run}`)
  await see(payRun, `Run ${run} was abandoned`)
  const final = { ...firm(), functionName: 'runOf', args: [run], blockTag: 'finalized' } as const
  expect(await employer().readContract(final)).toMatchObject({ isAbandoned: true })
})

test('a pay that frees the headroom shows only once it is final', async () => {
  const { name, key } = net.sample.workers[1] as Person
  const page = await browser.newPage()
  await page.goto('/#/worker')
  await press(page, `Continue as ${name}`)
  await press(page, 'Show headroom')
  await page.getByLabel('Amount of the advance').fill('100')
  await press(page, 'Take advance')
  const figure = card(page, 'Advance').locator('.figure')
  await see(figure, '$900.00')
  const run = Number(await read('latestRun')) + 1
  const paidAt = await send('pay', [run, [privateKeyToAddress(key)], [await encrypt(0n)]])
  await see(figure, '$1,000.00')
  expect(await finalHeight()).toBeGreaterThanOrEqual(paidAt)
})
