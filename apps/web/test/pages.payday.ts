/**
 * `make bench-pages`: one large run through the employer's page, with every payslip checked.
 * `WORKERS` is its size, `NETWORK` has more options for `veilpay up`, and `BROWSER_CORES` is a list such as 0-7.
 */

import { execFileSync } from 'node:child_process'
import { writeFileSync } from 'node:fs'
import { veilActions } from '@veilpay/sdk'
import type { Hex } from 'viem'
import { generatePrivateKey, privateKeyToAccount } from 'viem/accounts'
import { expect, test } from 'vitest'
import { inRepository } from '../../../sdk/test/support/localnet.ts'
import { exactDollars } from '../src/format.ts'
import {
  act,
  apply,
  createFirm,
  deposit,
  expectOffice,
  giveGas,
  pageOf,
  pay,
  somebody,
} from './support/office.ts'
import { viewOf } from './support/secrets.ts'
import { net, startForTest } from './support/stage.ts'
import { threadEngine } from './support/threads.ts'

const { WORKERS = '2000', REPORT = 'target/report.json', NETWORK = '', BROWSER_CORES } = process.env
const LIMIT_MS = 3_600_000
/** As many are hired by name and given raises, both timed. Any others are only hired. */
const NAMED = 2000
const READS_AT_ONCE = 32
/** Gross, the four withholdings and net, in basis points. */
const SHARES = [10_000n, 2200n, 500n, 620n, 400n, 6280n]

test('a payday in the browser', { timeout: LIMIT_MS }, async () => {
  if (BROWSER_CORES) {
    const browser = execFileSync(inRepository('tools/chromium.sh'), { encoding: 'utf8' }).trim()
    const script = `#!/bin/sh\nexec taskset -c ${BROWSER_CORES} ${browser} "$@"\n`
    process.env.CHROMIUM = inRepository('target/pinned-chromium')
    writeFileSync(process.env.CHROMIUM, script, { mode: 0o755 })
  }
  await startForTest(`--pad-scale 0 ${NETWORK}`.trim())
  const cents = (most: number) => BigInt(Math.floor(Math.random() * most))
  const staff = Array.from({ length: Number(WORKERS) }, () => ({
    account: privateKeyToAccount(generatePrivateKey()),
    salary: 300_000n + cents(600_000),
    bonus: cents(100_000),
  }))
  const fileOf = (
    header: string,
    amount: (worker: (typeof staff)[number]) => bigint,
    workers = staff.slice(0, NAMED),
  ) => [
    `address,${header}`,
    ...workers.map((it) => `${it.account.address},${exactDollars(amount(it) * 10_000n)}`),
  ]
  const boss = somebody()
  await giveGas(boss)
  const { page, prompts } = await pageOf(boss)
  let onPhase = (_phase: string): unknown => undefined
  await page.exposeFunction('onPhase', (phase: string) => onPhase(phase))
  await page.addInitScript(`setInterval(() => {
    const text = [...document.querySelectorAll('[role=status]')].map((it) => it.textContent).join()
    const [phase] = text.match(/Reviewing|Checking|Encrypting|Approve this|Sending/) ?? []
    if (phase) onPhase(phase)
  }, 100)`)
  const firm = await createFirm(page, { 'The token': `${net.network.token}` })
  page.setDefaultTimeout(LIMIT_MS)
  await deposit(page, `${staff.length * 10_000}`)

  /** The seconds that `work` takes, which must end in these words. */
  async function timed(words: string, work: () => Promise<string>) {
    const began = performance.now()
    const seconds = () => Math.round((performance.now() - began) / 100) / 10
    const phases = new Map<string, number>()
    onPhase = (phase) => phases.has(phase) || phases.set(phase, seconds())
    expect(await work()).toContain(words)
    console.log(
      `${words}: ${seconds()} s. ${[...phases].map((it) => it.join(' from ')).join(', ')}`,
    )
    return seconds()
  }
  const named = fileOf('salary', () => 300_000n).map(
    (it, i) => `${it},${i ? `Worker ${i}` : 'name'}`,
  )
  const hire_s = await timed('is hired', () => apply(page, 'Hire', named))
  const raises = fileOf('salary', (it) => it.salary)
  const raise_s = await timed('are changed', () => apply(page, 'Raises and other changes', raises))
  if (staff.length > NAMED)
    await timed('is hired', () =>
      apply(
        page,
        'Hire',
        fileOf('salary', (it) => it.salary, staff.slice(NAMED)),
      ),
    )

  // A payday begins in a tab that has opened no salary yet.
  await page.reload()
  await expectOffice(page)
  const client = net
    .walletOf(boss.key)
    .extend(veilActions({ network: net.network, engine: threadEngine() }))
  const bonuses = fileOf('bonus', (it) => it.bonus, staff)
  prompts.length = 0
  const pay_s = await timed('final and due', () => pay(page, '2027-01', bonuses))
  const approvals = prompts.length
  const fund_s = await timed('is paid', () => act(page, 'Treasury', 'Release what is due'))

  const unchecked = [...staff]
  const check = async () => {
    for (let it = unchecked.pop(); it; it = unchecked.pop()) {
      const { account, salary, bonus } = it
      const [, postings] = await viewOf<[Hex, { payslip: Hex[] }[]]>(
        boss,
        firm,
        'postingsOf',
        account.address,
        0,
        2n,
      )
      expect(postings).toHaveLength(1)
      const payslip = postings[0]?.payslip ?? []
      const figures = await client.decrypt({
        account,
        handles: payslip.slice(0, 6),
      })
      expect(figures).toEqual(SHARES.map((share) => (salary + bonus) * share))
    }
  }
  await Promise.all(Array.from({ length: READS_AT_ONCE }, check))
  writeFileSync(
    REPORT,
    `${JSON.stringify({ workers: staff.length, pay_s, approvals, fund_s, hire_s, raise_s })}\n`,
  )
})
