/** A worker who is unsure of an advance from the command line asks for it again on the page. */

import { execFile } from 'node:child_process'
import { mkdtempSync, rmSync, writeFileSync } from 'node:fs'
import { tmpdir } from 'node:os'
import { join } from 'node:path'
import { promisify } from 'node:util'
import { privateKeyToAddress } from 'viem/accounts'
import { afterAll, beforeAll, expect, test } from 'vitest'
import { artifact, inRepository, type Person } from '../../../sdk/test/support/localnet.ts'
import { card, press } from './support/browser.ts'
import { browser, net, startForFile } from './support/stage.ts'

const dir = mkdtempSync(join(tmpdir(), 'advance-'))

startForFile()

beforeAll(async () => {
  const network = await (await fetch(`${net.pages}/network.json`)).json()
  const toml = Object.entries(network as object).map(
    ([name, value]) => `${name} = ${JSON.stringify(value).replace(/"(\w+)":/g, '$1=')}`,
  )
  writeFileSync(join(dir, 'network.toml'), toml.join('\n'))
})

afterAll(() => {
  rmSync(dir, { recursive: true })
})

async function veilpay({ key }: Person, line: string) {
  writeFileSync(join(dir, 'person.key'), key, { mode: 0o600 })
  await promisify(execFile)(
    process.env.VEILPAY_BIN ?? inRepository('target/debug/veilpay'),
    `${line} --key person.key --network network.toml --payroll ${net.sample.payroll}`.split(' '),
    { cwd: dir },
  )
}

test.each([
  { seat: 0, line: 'advance 100', owed: 1 },
  { seat: 1, line: 'advance 100 --reference february', owed: 1 },
  { seat: 2, line: 'advance 100 --reference repaid', owed: 0 },
])('the page asks before it draws the amount of `veilpay $line` again', async (given) => {
  const worker = net.sample.workers[given.seat] as Person
  const { name, key } = worker
  await veilpay(worker, given.line)
  if (given.owed === 0) {
    writeFileSync(join(dir, 'pay.csv'), `address,bonus\n${privateKeyToAddress(key)},1`)
    await veilpay(net.sample.employer, 'payroll pay pay.csv --run 2 --period 2027-02 --yes')
  }

  const page = await browser.newPage()
  await page.goto('/#/worker')
  await press(page, `Continue as ${name}`)
  await press(page, 'Show headroom')
  await page.getByLabel('Amount of the advance').fill('100')
  await press(page, 'Take advance')
  const notice = card(page, 'Advance').locator('.notice').first()
  await notice.waitFor()

  const record = await net.walletOf(key).readContract({
    address: net.sample.payroll,
    abi: artifact('Payroll').abi,
    functionName: 'workerOf',
    args: [privateKeyToAddress(key)],
  })
  expect(await notice.innerText()).toContain('Take another')
  expect(record).toMatchObject({ advances: given.owed })
})
