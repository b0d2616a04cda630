/** Answers of the pages that a user would act on, in the cases in which they are easy to get wrong. */

import { execFile } from 'node:child_process'
import { mkdtempSync, rmSync, writeFileSync } from 'node:fs'
import { tmpdir } from 'node:os'
import { join } from 'node:path'
import { promisify } from 'node:util'
import type { Page } from 'playwright-core'
import { type Address, numberToHex } from 'viem'
import { privateKeyToAddress } from 'viem/accounts'
import { afterAll, beforeAll, expect, test } from 'vitest'
import { asReleased } from '../../../sdk/test/support/first-release.ts'
import { inRepository, type Person } from '../../../sdk/test/support/localnet.ts'
import { card, installWallet, press, see } from './support/browser.ts'
import { browser, net, startForFile } from './support/stage.ts'

const dir = mkdtempSync(join(tmpdir(), 'answers-'))
const READERS = 'Who has asked to read my data'

/** A firm besides the sample's. Its first run paid `paid` alone, and the auditor has read that run. */
let firm: Address
const people = () => {
  const [paid, boss, auditor] = net.sample.workers as [Person, Person, Person]
  return { paid, boss, auditor }
}
const addressOf = ({ key }: Person) => privateKeyToAddress(key)

async function veilpay({ key }: Person, line: string) {
  writeFileSync(join(dir, 'person.key'), key, { mode: 0o600 })
  const { stdout } = await promisify(execFile)(
    process.env.VEILPAY_BIN ?? inRepository('target/debug/veilpay'),
    `${line} --key person.key --network network.toml --json`.split(' '),
    { cwd: dir, env: { ...process.env, VEILPAY_PAYROLL: firm } },
  )
  return JSON.parse(stdout)
}

async function signIn(path: string, { key }: Person, prepare?: (page: Page) => Promise<unknown>) {
  const page = await browser.newPage()
  await installWallet(page, net, key)
  await prepare?.(page)
  await page.goto(`/?firm=${firm}#/${path}`)
  await press(page, 'Connect wallet')
  return page
}

type Call = { method: string; params?: [{ blockHash?: string; topics?: unknown[] }] }

const alterReplies = (page: Page, alter: (call: Call, result: string) => unknown) =>
  page.route(net.network.ledger, async (route) => {
    const calls = [route.request().postDataJSON()].flat()
    // The page polls until it is closed.
    const response = await route.fetch().catch(() => undefined)
    const json = await response?.json().catch(() => undefined)
    if (!json) return
    for (const [i, reply] of [json].flat().entries()) reply.result = alter(calls[i], reply.result)
    await route.fulfill({ response, json }).catch(() => {})
  })

startForFile()

beforeAll(async () => {
  const network = await (await fetch(`${net.pages}/network.json`)).json()
  const toml = Object.entries(network as object).map(
    ([name, value]) => `${name} = ${JSON.stringify(value).replace(/"(\w+)":/g, '$1=')}`,
  )
  writeFileSync(join(dir, 'network.toml'), toml.join('\n'))
  const { paid, boss, auditor } = people()
  writeFileSync(join(dir, 'hire.csv'), `address,salary,limit\n${addressOf(paid)},4000,1000`)
  writeFileSync(join(dir, 'pay.csv'), `address,bonus\n${addressOf(paid)},1`)
  const terms = '--year 2027 --federal 22 --state 5 --social 6.2 --retirement 4'
  writeFileSync(join(dir, 'boss.key'), boss.key, { mode: 0o600 })
  const before = (line: string) => asReleased(dir, `payroll ${line} --key boss.key`)
  firm = (await before(`create ${terms}`)).payroll
  for (const line of ['fund 100000', 'hire hire.csv', 'pay pay.csv --run 1 --period 2027-01'])
    await before(`${line} --payroll ${firm}`)
  await veilpay(boss, `payroll grant-auditor ${addressOf(auditor)} --run 1`)
  await veilpay(auditor, 'payroll totals --run 1')
})

afterAll(() => rmSync(dir, { recursive: true }))

test('a worker sees that an auditor read a run of that worker alone, however long ago', async () => {
  const page = await signIn('worker', people().paid, (page) =>
    alterReplies(page, ({ method }, result) =>
      method === 'eth_blockNumber' ? numberToHex(BigInt(result) + 5000n) : result,
    ),
  )
  await press(page, 'Look up')
  await see(card(page, READERS).locator('li, p:not(.muted)'), /./)
  expect(await card(page, READERS).getByRole('listitem').allInnerTexts()).toEqual([
    expect.stringContaining('your pay in run 1'),
  ])
})

test('a worker is not told that nobody asked by a ledger that has lost the grants', async () => {
  const page = await signIn('worker', people().paid, (page) =>
    alterReplies(page, ({ method, params }, result) =>
      method === 'eth_getLogs' && Array.isArray(params?.[0].topics?.[0]) ? [] : result,
    ),
  )
  await press(page, 'Look up')
  await see(card(page, READERS), /No request|cannot say/)
  expect(await card(page, READERS).innerText()).toContain('cannot say who asked')
})

test('taking back from a mistyped address says that the auditor may still read', async () => {
  const auditors = card(await signIn('employer', people().boss), 'Auditors')
  const meant = addressOf(people().auditor)
  const takeBack = async (address: string) => {
    await auditors.getByLabel("Auditor's address").fill(address)
    await press(auditors, 'Take back')
    await see(auditors, 'Waiting for the change')
    return auditors.locator('.notice').innerText()
  }
  const typed = `${meant.slice(0, 20)}${meant[20] === '0' ? 1 : 0}${meant.slice(21)}`.toLowerCase()
  expect(await takeBack(typed)).toMatch(
    new RegExp(`^Nothing was taken back.*${meant} may still read`, 's'),
  )
  expect(await takeBack(meant)).toContain(`${meant} may no longer read`)
})
