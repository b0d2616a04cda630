/** The pages, while one stranger fills the ledger's blocks with transactions that do nothing. */

import type { Locator } from 'playwright-core'
import { type Hex, parseEther } from 'viem'
import { generatePrivateKey, privateKeyToAddress } from 'viem/accounts'
import { expect, test } from 'vitest'
import { SHAPE } from '../../../sdk/test/support/localnet.ts'
import { approve, card, press, see } from './support/browser.ts'
import { choosePay } from './support/office.ts'
import { browser, net, startForFile } from './support/stage.ts'

/** Two of these are within one sender's share of a block. */
const ZEROS: Hex = `0x${'00'.repeat(2_700_000)}`
const LARGE_BLOCKS = 15

/** Returns once enough is in the pool to make each of the next blocks 5.4 MB. */
async function stuffBlocks(blocks: number) {
  const [rich, stranger] = [
    net.walletOf(net.sample.auditor.key),
    net.walletOf(generatePrivateKey()),
  ]
  const to = stranger.account.address
  const hash = await rich.sendTransaction({ to, value: parseEther('0.000001') })
  await rich.waitForTransactionReceipt({ hash })
  const fees = { gas: 28_000_000n, maxFeePerGas: 1000n, maxPriorityFeePerGas: 0n }
  // The first goes last, so that none is sealed before all are there.
  for (let nonce = 2 * blocks - 1; nonce >= 0; nonce--)
    await stranger.sendTransaction({ to, data: ZEROS, nonce, ...fees })
  if (blocks > 0) await expect.poll(() => rich.getTransactionCount({ address: to })).not.toBe(0)
}

async function outcomeOf(within: Locator) {
  const notice = within.locator('.notice.good, .notice.bad').first()
  await notice.waitFor()
  return notice.innerText()
}

startForFile(SHAPE.replace('--block-ms 250', '--block-ms 1000'), [])

test.each([
  { blocks: 0, seats: [1] },
  { blocks: LARGE_BLOCKS, seats: [2, 3] },
])('a pay and advances go through $blocks large blocks', async ({ blocks, seats }) => {
  const [paid] = net.sample.workers
  const borrowers = net.sample.workers.filter((_, seat) => seats.includes(seat))
  const employer = await browser.newPage()
  await employer.goto('/#/employer')
  await press(employer, `Continue as ${net.sample.employer.name}`)
  const payRun = card(employer, 'Pay run')
  const line = `${privateKeyToAddress(paid?.key as Hex)},${blocks + 1}`
  await choosePay(employer, `2027-0${seats[0] === 1 ? 2 : 3}`, ['address,bonus', line])
  await see(payRun, 'file.csv')
  const advances: Locator[] = []
  for (const { name } of borrowers) {
    const page = await browser.newPage()
    await page.goto('/#/worker')
    await press(page, `Continue as ${name}`)
    await press(page, 'Show headroom')
    await page.getByLabel('Amount of the advance').fill(`${blocks + 1}`)
    advances.push(card(page, 'Advance'))
  }

  await stuffBlocks(blocks)
  await approve(payRun, 'Approve and pay')
  for (const advance of advances) await press(advance, 'Take advance')
  expect(await Promise.all([payRun, ...advances].map(outcomeOf))).toEqual([
    expect.stringContaining('final and due'),
    ...advances.map(() => expect.stringContaining('advanced')),
  ])
})
