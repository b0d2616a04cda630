/** Takes the pictures in docs/images, on the full network: `npm run pictures`. */

import type { Page } from 'playwright-core'
import { generatePrivateKey, privateKeyToAddress } from 'viem/accounts'
import { onTestFinished, test } from 'vitest'
import { inRepository, type Person, startLocalnet } from '../../../sdk/test/support/localnet.ts'
import { launch, PHONE, press, see } from './support/browser.ts'
import { apply, pay } from './support/office.ts'

const DESKTOP = { viewport: { width: 1200, height: 760 } }

const shoot = (page: Page, name: string) =>
  page.screenshot({ path: inRepository(`docs/images/${name}.png`), fullPage: true })

test('a payday with two operators and two key nodes down', async () => {
  const net = await startLocalnet('--pad-scale 0.2', undefined, [])
  const browser = await launch(net)
  const wakers = ['operator-03', 'operator-11', 'key-02', 'key-09'].map(net.pause)
  onTestFinished(async () => {
    for (const wake of wakers) wake()
    await browser.close()
    await net.stop()
  })
  const open = async (path: string, person?: Person, options: object = DESKTOP) => {
    const page = await browser.newPage(options)
    await page.goto(path)
    if (person) await press(page, `Continue as ${person.name}`)
    return page
  }
  const [ada] = net.sample.workers as [Person]
  const dashboard = await open('/#/network')

  const worker = await open('/#/worker', ada)
  await press(worker, 'Show headroom')
  await worker.getByLabel('Amount of the advance').fill('150')
  await press(worker, 'Take advance')
  const employer = await open('/#/employer', net.sample.employer)
  const hired = Array.from({ length: 40 }, () => privateKeyToAddress(generatePrivateKey()))
  const file = (header: string, workers: string[], dollars: number) => [
    header,
    ...workers.map((address, i) => `${address},${dollars + 17 * i}.37`),
  ]
  await apply(employer, 'Hire', file('address,salary', hired, 3000))
  await see(worker, '$150.00 advanced')

  const everyone = [...net.sample.workers.map(({ key }) => privateKeyToAddress(key)), ...hired]
  await pay(employer, '2027-02', file('address,bonus', everyone, 250))
  await see(employer, '44 payments')
  await shoot(employer, 'employer')

  await see(worker, '2027-02-01')
  await press(worker, 'Open payslip')
  await see(worker, 'Advances repaid')
  await shoot(worker, 'worker')

  const phone = await open('/#/worker', ada, { ...PHONE, deviceScaleFactor: 1.5 })
  await phone.route('**/v1/decrypt', (route) => {
    if (route.request().postDataJSON().ask.direct.reads[0].handles.length === 1)
      return route.continue()
  })
  await press(phone, 'Open payslip')
  await see(phone, 'Verified and decrypted')
  await phone.screenshot({ path: inRepository('docs/images/phone.png') })
  await shoot(dashboard, 'network')
})
