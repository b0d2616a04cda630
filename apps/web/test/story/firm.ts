/** The network, the browser and the people that all chapters share. */

import type { Page } from 'playwright-core'
import { parseEther } from 'viem'
import { generatePrivateKey, privateKeyToAddress } from 'viem/accounts'
import { beforeAll } from 'vitest'
import { decryptLimbs } from '../../../../sdk/src/actions/decrypt.ts'
import { createContext } from '../../../../sdk/src/context.ts'
import { Wait } from '../../../../sdk/src/gateway/wait.ts'
import { artifact, type Person } from '../../../../sdk/test/support/localnet.ts'
import { exactDollars, formatMicros } from '../../src/format.ts'
import { payrollAbi } from '../../src/payroll/abi.ts'
import { installWallet, PHONE, press } from '../support/browser.ts'
import { browser, net, startForFile } from '../support/stage.ts'

/** Three batches. Amounts are in cents, and unlike any other number on the wire. */
export const STAFF = Array.from({ length: 45 }, (_, i) => {
  const key = generatePrivateKey()
  const [salary, bonus] = [3_412_357n + 7919n * BigInt(i), 1_170_131n + 613n * BigInt(i)]
  return { key, address: privateKeyToAddress(key), salary, bonus }
})
export const [ANN, BEN] = STAFF as [(typeof STAFF)[number], (typeof STAFF)[number]]
export const [LIMIT, DRAW] = [2_050_077n, 1_234_519n]

export const dollars = (cents: bigint) => exactDollars(cents * 10_000n)
export const csv = (header: string, line: (worker: typeof ANN) => string) =>
  [header, ...STAFF.map((worker) => `${worker.address},${line(worker)}`)].join('\n')
export const PAY_FILE = csv('address,bonus', ({ bonus }) => dollars(bonus))

export { browser, net }

let rates: number[]

/** Gross, the four withholdings and net, in micro-dollars. */
export function split(cents: bigint): bigint[] {
  const withheld = rates.map((rate) => cents * BigInt(rate))
  return [cents * 10_000n, ...withheld, withheld.reduce((net, part) => net - part, cents * 10_000n)]
}
export const totals = () =>
  split(STAFF.reduce((sum, { salary, bonus }) => sum + salary + bonus, 0n))

export const asShown = (amounts: bigint[]) =>
  amounts.map((amount, i) => formatMicros(i % 5 === 0 ? amount : -amount))

export const ledger = () => net.walletOf(net.sample.employer.key)

export async function signIn(page: Page, path: string, { name }: Person) {
  await page.goto(path)
  await press(page, `Continue as ${name}`)
  return page
}
export const asEmployer = async () =>
  signIn(await browser.newPage(), '/#/employer', net.sample.employer)

export async function asAnn() {
  const page = await browser.newPage(PHONE)
  const prompts = await installWallet(page, net, ANN.key)
  await page.goto('/#/worker')
  await press(page, 'Connect wallet')
  return { page, prompts }
}

export async function limbsShownToAuditor() {
  const [grant] = await ledger().getContractEvents({
    address: net.sample.payroll,
    abi: payrollAbi,
    eventName: 'AuditorGranted',
    args: { run: 2 },
    fromBlock: net.network.deployedAt,
    strict: true,
  })
  if (!grant) throw new Error('Run 2 was not granted.')
  const context = createContext(net.walletOf(net.sample.auditor.key), { network: net.network })
  return Wait.run({}, (wait) =>
    decryptLimbs(context, { handles: grant.args.figures }, wait, 'none'),
  )
}

export const overflow = (page: Page) =>
  page.evaluate(() => document.documentElement.scrollWidth - screen.width)

startForFile()

beforeAll(async () => {
  const firm = { address: net.sample.payroll, abi: artifact('Payroll').abi }
  rates = (await ledger().readContract({ ...firm, functionName: 'rates' })) as number[]
  for (const { address } of [ANN, BEN]) {
    const hash = await ledger().sendTransaction({ to: address, value: parseEther('0.01') })
    await ledger().waitForTransactionReceipt({ hash })
  }
})
