/** What the employer's page does when the staff changes while a hire file lies open. */

import { veilActions } from '@veilpay/sdk'
import type { Page } from 'playwright-core'
import { createPublicClient, encodeFunctionData, type Hex, http, toFunctionSelector } from 'viem'
import { generatePrivateKey, privateKeyToAddress } from 'viem/accounts'
import { expect, test } from 'vitest'
import { artifact } from '../../../sdk/test/support/localnet.ts'
import { card, press, see, upload } from './support/browser.ts'
import { browser, net, startForFile } from './support/stage.ts'

const employer = () =>
  net.walletOf(net.sample.employer.key).extend(veilActions({ network: net.network }))
const firm = () => ({ address: net.sample.payroll, abi: artifact('Payroll').abi })
const stranger = () => privateKeyToAddress(generatePrivateKey())
const recordOf = async (worker: Hex) =>
  (await employer().readContract({ ...firm(), functionName: 'workerOf', args: [worker] })) as {
    employed: boolean
    salary: Hex
  }

/** Returns once it is final, as the command line does. */
async function send(functionName: string, args: unknown[]) {
  const hash = await employer().writeContract({ ...firm(), functionName, args })
  await employer().waitForTransactionReceipt({ hash, confirmations: 8 })
}

async function review(lines: string[]) {
  const page = await browser.newPage()
  await page.goto('/#/employer')
  await press(page, `Continue as ${net.sample.employer.name}`)
  const staff = card(page, 'Staff')
  await upload(staff, 'staff.csv', ['address,salary', ...lines].join('\n'))
  await see(staff, 'has 1 new worker')
  return async (prepare?: (page: Page) => Promise<unknown>) => {
    await prepare?.(page)
    await press(staff, 'Encrypt and hire')
    const notice = staff.locator('.notice.good, .notice.bad').first()
    await notice.waitFor()
    return notice.innerText()
  }
}

startForFile()

test('a hire leaves alone those of the file who already work here', async () => {
  const old = privateKeyToAddress(net.sample.workers[0]?.key as Hex)
  const before = await recordOf(old)
  const hire = await review([`${old},9999`, `${stranger()},1000`])
  expect(await hire()).toBe('Hired 1 worker. The terms of the other 1 did not change.')
  expect(await recordOf(old)).toEqual(before)
})

test('a worker who is dismissed while the file lies open is not hired again unasked', async () => {
  const old = privateKeyToAddress(net.sample.workers[1]?.key as Hex)
  const hire = await review([`${old},9999`, `${stranger()},1000`])
  await send('dismiss', [old])
  const said = await hire()
  const { employed, salary } = await recordOf(old)
  const [cents] = await employer().decrypt({ handles: [salary] })
  expect(employed, `the page said "${said}", and the salary is ${cents} cents`).toBe(false)
})

test('a worker whom another file hired meanwhile, on other terms, is not reported as hired', async () => {
  const worker = stranger()
  const hire = await review([`${worker},5000`])
  const { input } = await employer().encryptInput({ app: firm().address, value: 100n, limbs: 4 })
  await send('hire', [0, 0n, [{ worker, salary: input, limit: '0x' }]])
  const said = await hire()
  const [cents] = await employer().decrypt({ handles: [(await recordOf(worker)).salary] })
  expect(said, `the salary is ${cents} cents`).not.toMatch(/^Hired 1 worker/)
})

test('nor is one whom another file hires after the button was pressed', async () => {
  const worker = stranger()
  const hire = await review([`${worker},5000`])
  const { input } = await employer().encryptInput({ app: firm().address, value: 100n, limbs: 4 })
  let otherHire: Promise<void> | undefined
  // The page has passed its checks when it first asks who is left to hire.
  const said = await hire((page) =>
    page.route(net.network.ledger, async (route) => {
      const body = route.request().postData() ?? ''
      if (!body.includes(toFunctionSelector('areEmployed(address[])'))) return route.continue()
      otherHire ??= send('hire', [0, 0n, [{ worker, salary: input, limit: '0x' }]])
      await otherHire
      await route.continue({ postData: body.replaceAll(/\{"blockHash":[^}]*\}/g, '"latest"') })
    }),
  )
  expect(said).toContain(`got their terms from elsewhere in the meantime: ${worker}`)
})

test('a worker is not reported as hired again while the final block is from before the dismissal', async () => {
  const old = privateKeyToAddress(net.sample.workers[2]?.key as Hex)
  const page = await browser.newPage()
  await page.goto('/#/employer')
  await press(page, `Continue as ${net.sample.employer.name}`)
  const staff = card(page, 'Staff')
  await see(staff, 'Hire from a file')

  // Finality stands still. The real ledger soon forgets that block's state, so it is read first.
  const state = new Map<Hex, Hex | undefined>()
  for (const call of [
    { functionName: 'areEmployed', args: [[old]] },
    { functionName: 'workerOf', args: [old] },
  ]) {
    const data = encodeFunctionData({ ...firm(), ...call })
    state.set(data, (await employer().call({ to: firm().address, data })).data)
  }
  const ledger = createPublicClient({ transport: http(net.network.ledger) })
  let pinned: Promise<{ hash: Hex | null } | null> | undefined
  const final = () => {
    pinned ??= ledger.request({ method: 'eth_getBlockByNumber', params: ['finalized', false] })
    return pinned
  }
  type Call = { id: number; method: string; params?: [{ data: Hex } | string, { blockHash?: Hex }] }
  await page.route(net.network.ledger, async (route) => {
    const block = await final()
    const calls: Call[] = [route.request().postDataJSON()].flat()
    const json = await (await route.fetch()).json()
    for (const reply of [json].flat()) {
      const [first, at] = calls.find(({ id }) => id === reply.id)?.params ?? []
      const isOfPinned = typeof first === 'object' && at?.blockHash === block?.hash
      const result = first === 'finalized' ? block : isOfPinned && state.get(first.data)
      if (result) Object.assign(reply, { result, error: undefined })
    }
    await route.fulfill({ json })
  })
  await final()
  await send('dismiss', [old])

  await upload(staff, 'staff.csv', `address,salary\n${old},1000`)
  await press(staff, 'Encrypt and hire')
  await see(staff, /Hired 1 worker|Waiting for the blocks to become final/)
  expect(await staff.innerText()).not.toContain('Hired 1 worker')
  await page.unrouteAll({ behavior: 'wait' })
  await see(staff, 'Hired 1 worker')
})
