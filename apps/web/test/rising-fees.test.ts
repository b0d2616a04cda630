import { parseGwei, parseTransaction, toHex } from 'viem'
import { expect, test } from 'vitest'
import { foundFirm } from './support/clerk.ts'
import { deposit, openOffice, somebody } from './support/office.ts'
import { net, startForFile } from './support/stage.ts'

startForFile()

test('a job whose tip has become too low is sent again with a higher one', async () => {
  const [boss, tip] = [somebody(), parseGwei('9')]
  const clerk = await foundFirm(boss, ' --books-only')
  const { page } = await openOffice(boss, clerk.firm)
  let hasRisen = false
  await page.route(net.network.ledger, async (route) => {
    const calls = [route.request().postDataJSON()].flat()
    const sent = calls.map((call) => {
      if (call.method !== 'eth_sendRawTransaction') return call
      hasRisen = true
      const { maxPriorityFeePerGas = 0n } = parseTransaction(call.params[0])
      return maxPriorityFeePerGas < tip ? { ...call, method: 'eth_chainId', params: [] } : call
    })
    const replies = await (await route.fetch({ postData: JSON.stringify(sent) })).json()
    for (const [i, { method }] of calls.entries())
      if (hasRisen && method === 'eth_maxPriorityFeePerGas') replies[i].result = toHex(tip)
    await route.fulfill({ json: replies, headers: { 'access-control-allow-origin': '*' } })
  })
  expect(await deposit(page, '250')).toContain('is final')
  await page.unrouteAll({ behavior: 'ignoreErrors' })
  expect((await clerk.run('treasury')).treasury).toBe('100250.00')
})
