/** Money moves once, and the page can say afterwards what has moved. */

import { toFunctionSelector, toHex } from 'viem'
import { expect, test } from 'vitest'
import { card, press, see, tableOf } from './support/browser.ts'
import { type Clerk, foundFirm } from './support/clerk.ts'
import {
  act,
  choosePay,
  deposit,
  enter,
  openOffice,
  pageOf,
  type Somebody,
  savedBy,
  somebody,
  turnTo,
  veilpay,
} from './support/office.ts'
import { net, startForFile } from './support/stage.ts'
import { balancesOn, MONEY, move } from './support/token.ts'

const [boss, heir, ann, bob] = [somebody(), somebody(), somebody(), somebody()]
let clerk: Clerk

const run = (who: Somebody, line: string) => veilpay(`${line} --payroll ${clerk.firm}`, who)

startForFile()

test('after a reload, a worker sees what it has sent, and what it has only begun to', async () => {
  clerk = await foundFirm(boss)
  await veilpay(`fund --key funder.key ${ann.address} --dollars 900`)
  await veilpay('token deposit 900 --reference in', ann)
  const page = await enter((await pageOf(ann)).page, clerk.firm, 'worker')
  await press(page, 'Show balance')
  expect(await move(page, 'Send', '200', bob.address)).toContain('$200.00 sent')
  await page.evaluate(`{
    const ask = window.askWallet
    window.askWallet = (call) =>
      call.params?.[0].data?.startsWith('${toFunctionSelector('finalize(address,bytes32,bytes)')}')
        ? Promise.reject({ code: 4001, message: 'declined' })
        : ask(call)
  }`)
  expect(await move(page, 'Send', '30', heir.address)).toContain('not finished')
  await page.reload()
  await see(card(page, MONEY), 'Not finished')
  await see(card(page, MONEY), `Payment to ${bob.address}`)
  await see(card(page, MONEY), /Went through on .*\d:\d\d/)
  await press(page, 'Open their amounts')
  await see(card(page, MONEY), `Payment of $200.00 to ${bob.address}`)
  await see(card(page, MONEY), `Not finished: Payment of $30.00 to ${heir.address}`)
})

test('the same payment is not made again without a question, and too large a one asks the wallet nothing', async () => {
  const { page, prompts } = await pageOf(ann)
  await press(await enter(page, clerk.firm, 'worker'), 'Show balance')
  await see(card(page, MONEY), `Payment of $200.00 to ${bob.address}`)
  const questions: string[] = []
  page.removeAllListeners('dialog')
  page.on('dialog', (dialog) => dialog.dismiss().then(() => questions.push(dialog.message())))
  prompts.length = 0
  expect(await move(page, 'Send', '700.01', bob.address)).toContain('it is $700.00')
  expect(await move(page, 'Send', '200', bob.address)).toContain('Nothing was sent')
  expect(questions).toEqual([expect.stringContaining(`already sent $200.00 to ${bob.address} on`)])
  page.removeAllListeners('dialog')
  page.on('dialog', (dialog) => dialog.accept())
  expect(await move(page, 'Send', '1', bob.address.toLowerCase())).toContain('has no checksum')
  expect(prompts).toEqual([])
})

test('of two tabs that send at once only one says so, and a third hides its old balance', async () => {
  const open = async () => {
    const page = await enter((await pageOf(ann)).page, clerk.firm, 'worker')
    await press(page, 'Show balance')
    await balancesOn(page)
    return page
  }
  const [idle, ...tabs] = await Promise.all([open(), open(), open()])
  const said = await Promise.all(tabs.map((it) => move(it, 'Send', '20', bob.address)))
  expect(said.sort()).toEqual([
    '$20.00 had been sent already, and nothing more was.',
    '$20.00 sent.',
  ])
  await see(card(idle, MONEY), 'It has changed')
  expect(await card(idle, MONEY).innerText()).not.toContain('$700.00')
})

test("a withdrawal names the ERC-20's fee", async () => {
  const page = await enter((await pageOf(ann)).page, clerk.firm, 'worker')
  const isOfFee = (call: { params?: { data?: string }[] }) =>
    call.params?.[0]?.data?.startsWith(toFunctionSelector('feeOf(address,bytes32)'))
  await page.route(net.network.ledger, async (route) => {
    const calls = [route.request().postDataJSON()].flat()
    if (!calls.some(isOfFee)) return route.fallback()
    const response = await route.fetch()
    const json = await response.json()
    for (const [i, reply] of [json].flat().entries())
      if (isOfFee(calls[i])) reply.result = toHex(200_000, { size: 32 })
    await route.fulfill({ response, json })
  })
  await press(page, 'Show balance')
  expect(await move(page, 'Withdraw', '100')).toContain('Only $99.80 arrived')
  await page.unrouteAll({ behavior: 'ignoreErrors' })
})

test("the staff's export has the names and the terms of one time", async () => {
  await clerk.run('hire rows.csv --yes', 'name,address,salary', `Ann,${ann.address},1000`)
  const { page } = await openOffice(boss, clerk.firm)
  await turnTo(page, 'Staff')
  await see(card(page, 'Staff'), '1 worker')
  let resolve = () => {}
  const changed = new Promise<void>((it) => {
    resolve = it
  })
  await page.route(net.network.ledger, (route) => changed.then(() => route.fallback()))
  const saved = savedBy(page, () => act(page, 'Staff', 'Export the staff'))
  await clerk.run('terms rows.csv --yes', 'name,address,salary', `Ann Lee,${ann.address},1100`)
  resolve()
  expect(await saved).toContain(`Ann Lee,${ann.address},1100.00`)
})

test('a review calls what is not set aside free', async () => {
  await clerk.run(`limit ${ann.address} 500`)
  const { page } = await openOffice(boss, clerk.firm)
  await choosePay(page, '2027-01', ['address,bonus', `${ann.address},0`])
  await see(page, 'Free afterwards')
  expect(await tableOf(card(page, 'Pay run'))).toMatchObject({
    'Free in the treasury now': ['$99,500.00'],
  })
  await see(card(page, 'Treasury'), '$100,000.00')
})

test("a deposit on the page counts once, also for the employer's next key", async () => {
  await veilpay(`fund --key funder.key ${boss.address} ${heir.address} --dollars 5000`)
  const depositAs = async (who: Somebody, dollars: string) => {
    const { page } = await openOffice(who, clerk.firm)
    await page.getByLabel('Its reference').fill('may')
    return deposit(page, dollars)
  }
  expect(await depositAs(boss, '2000')).toContain('is final')
  const officers = `--employer ${heir.address}`
  await clerk.run(
    `officers ${officers} --consent ${await run(heir, `payroll consent ${officers}`)}`,
  )
  expect(await depositAs(heir, '2000')).toContain('Nothing was added')
  expect(await depositAs(heir, '2100')).toContain('used for another amount')
  expect((await run(heir, 'payroll fund 2000 --reference may')).when).toBe('before')
  expect((await run(heir, 'payroll treasury')).treasury).toBe('102000.00')

  await run(heir, 'payroll fund 1000 --reference june')
  const back = `--employer ${boss.address}`
  await run(heir, `payroll officers ${back} --consent ${await clerk.run(`consent ${back}`)}`)
  await expect(clerk.run('fund 1000.50 --reference june')).rejects.toThrow('used for another')
})
