/** A firm without bonuses pays the same file every month, and one month's run is abandoned half paid. */

import { veilActions } from '@veilpay/sdk'
import { type Hex, stringToHex } from 'viem'
import { privateKeyToAddress } from 'viem/accounts'
import { expect, test } from 'vitest'
import { artifact } from '../../../sdk/test/support/localnet.ts'
import { fingerprintKey, keyRequest } from '../src/payroll/fingerprint.ts'
import { approve, card, press, see, upload, uploadFor } from './support/browser.ts'
import { bonusesIn } from './support/rules.ts'
import { browser, net, startForTest } from './support/stage.ts'

test("those whom an abandoned run paid are named, even if the file is also last month's", async () => {
  await startForTest()
  const employer = net
    .walletOf(net.sample.employer.key)
    .extend(veilActions({ network: net.network }))
  const firm = { address: net.sample.payroll, abi: artifact('Payroll').abi }
  const send = async (functionName: string, args: unknown[]) =>
    employer.waitForTransactionReceipt({
      hash: await employer.writeContract({ ...firm, functionName, args }),
    })
  const staff = net.sample.workers.map(({ key }) => privateKeyToAddress(key))
  const fileOf = (workers: Hex[]) => ['address,bonus', ...workers.map((it) => `${it},`)].join('\n')

  const page = await browser.newPage()
  await page.goto('/#/employer')
  await press(page, `Continue as ${net.sample.employer.name}`)
  const payRun = card(page, 'Pay run')
  await uploadFor('2027-02', payRun, 'february.csv', fileOf(staff))
  await approve(payRun, /Encrypt and pay/)
  await see(payRun, 'Run 2 is final')

  // March is the same file. Its first batch pays one worker, and then it is abandoned.
  const key = fingerprintKey(
    await employer.signTypedData(keyRequest(net.network.chainId, firm.address)),
  )
  const file = key.payFile(bonusesIn(fileOf(staff)).rows)(3)
  const { input } = await employer.encryptInput({ app: firm.address, value: 0n, limbs: 4 })
  const start = {
    checkedRun: 2,
    period: 0,
    periodName: stringToHex('2027-03', { size: 32 }),
    despiteChange: false,
  }
  await send('payFromFile', [3, file, start, staff.slice(0, 1), [input]])
  await send('abandonRun', [3])
  await payRun.getByLabel('Period').clear()

  const reviewOf = async (name: string, workers: Hex[]) => {
    await upload(payRun, name, fileOf(workers))
    await see(payRun, name)
    const text = await payRun.innerText()
    await press(payRun, 'Cancel')
    return text
  }
  const warning = /Run 3, .* paid 1 worker of this file \(line 2\). It was abandoned/
  expect(await reviewOf('most.csv', staff.slice(0, 3))).toMatch(warning)
  expect(await reviewOf('march.csv', staff)).toMatch(warning)

  await upload(payRun, 'march.csv', fileOf(staff))
  await payRun.getByLabel('Pay the rest in run 4').check()
  await approve(payRun, `Encrypt and pay ${staff.length - 1} workers`)
  await see(payRun, 'Run 4 is final')
  const paid = await employer.readContract({ ...firm, functionName: 'arePaid', args: [4, staff] })
  expect(paid).toEqual(staff.map((_, i) => i > 0))

  // The same file pays April, but only once.
  await payRun.getByLabel('Period').fill('April 2027')
  await upload(payRun, 'april.csv', fileOf(staff))
  await payRun.getByLabel('Start run 5').check()
  await approve(payRun, /Encrypt and pay/)
  await see(payRun, 'Run 5 is final')
  await upload(payRun, 'corrected.csv', fileOf(staff.slice(1)))
  await see(payRun, 'Nobody is paid twice for a period')
  expect(await payRun.getByRole('radio').count()).toBe(0)
})
