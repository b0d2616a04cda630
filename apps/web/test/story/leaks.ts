import { expect, test } from 'vitest'
import { findLeaks } from '../support/leaks.ts'
import { ANN, browser, DRAW, LIMIT, net, STAFF, split, totals } from './firm.ts'

test('in all of that, no amount and no key left the browser or was stored', () => {
  const { sample, network, pages } = net
  const cents = [
    LIMIT,
    DRAW,
    LIMIT - DRAW,
    ...STAFF.flatMap(({ salary, bonus }) => [salary, bonus]),
  ]
  const secrets = {
    micros: [
      ...cents.map((amount) => amount * 10_000n),
      ...split(ANN.salary + ANN.bonus),
      ...totals(),
    ],
    keys: [sample.employer, sample.auditor, ...sample.workers].map(({ key }) => key),
  }
  const sent = browser.traffic.map(({ text }) => text).join('\n')
  for (const call of ['eth_sendRawTransaction', '/v1/decrypt']) expect(sent).toContain(call)
  expect(findLeaks(sent, secrets)).toEqual([])

  const allowed = [pages, network.ledger, ...network.gateways.map(({ url }) => url)].concat(
    network.registrarUrl ?? [],
  )
  const origins = (urls: string[]) => [...new Set(urls.map((url) => new URL(url).origin))]
  expect(origins(allowed)).toEqual(
    expect.arrayContaining(origins(browser.traffic.map(({ url }) => url))),
  )
})
