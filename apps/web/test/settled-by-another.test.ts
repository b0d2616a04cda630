/** Anyone may settle an advance. The worker's page must then not call it refused. */

import { type Hex, toFunctionSelector } from 'viem'
import { privateKeyToAddress } from 'viem/accounts'
import { expect, test } from 'vitest'
import { artifact } from '../../../sdk/test/support/localnet.ts'
import { card, installWallet, press } from './support/browser.ts'
import { browser, net, startForFile } from './support/stage.ts'

startForFile()

const SETTLE = toFunctionSelector('settleAdvance(bytes32,bytes)')
const DECLINE = "throw { code: 4001, message: 'User rejected the request.' }"

/** What the wallet does with the settlement. */
const WALLETS = {
  'sends the settlement': { isCopied: false, isDrawn: true, script: 'return ask(call)' },
  'sends it after a stranger has': {
    isCopied: true,
    isDrawn: true,
    script: "return ask({ ...call, params: [{ ...call.params[0], gas: '0x1e8480' }] })",
  },
  'declines it, and a stranger sends it': {
    isCopied: true,
    isDrawn: true,
    script: DECLINE,
  },
  'declines it, and nobody has sent it yet': { isCopied: false, isDrawn: false, script: DECLINE },
}

test.each(Object.entries(WALLETS).map(([name, wallet], seat) => ({ name, seat, ...wallet })))(
  'an advance that was requested is not shown as refused, if the wallet $name',
  async ({ seat, isCopied, isDrawn, script }) => {
    const key = net.sample.workers[seat]?.key as Hex
    const stranger = net.walletOf(net.sample.auditor.key)
    const page = await browser.newPage()
    await installWallet(page, net, key)
    // The signatures are public: `decryptPublic` gives them to anyone.
    await page.exposeFunction('copy', async ({ to, data }: { to: Hex; data: Hex }) => {
      if (!isCopied) return
      await stranger.waitForTransactionReceipt({
        hash: await stranger.sendTransaction({ to, data }),
      })
    })
    await page.goto('/#/worker')
    await page.evaluate(`{
      const ask = window.askWallet
      window.askWallet = async (call) => {
        if (call.method !== 'eth_sendTransaction' || !call.params[0].data.startsWith('${SETTLE}'))
          return ask(call)
        await window.copy(call.params[0])
        ${script}
      }
    }`)
    await press(page, 'Connect wallet')
    await press(page, 'Show headroom')
    await page.getByLabel('Amount of the advance').fill('100')
    await press(page, 'Take advance')
    const notice = card(page, 'Advance').locator('.notice').first()
    await notice.waitFor()

    const record = await stranger.readContract({
      address: net.sample.payroll,
      abi: artifact('Payroll').abi,
      functionName: 'workerOf',
      args: [privateKeyToAddress(key)],
    })
    expect(record).toMatchObject({ advances: isDrawn ? 1 : 0 })
    expect(await notice.innerText()).toMatch(isDrawn ? /advanced/ : /anyone can still settle it/)
  },
)
