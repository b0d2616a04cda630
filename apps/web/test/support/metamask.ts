/**
 * A wallet that reads the ledger with MetaMask's own libraries, wired as it wires them for a custom
 * network. Its prompts, its announcement and its rule for adding a chain follow its documentation.
 */

import { PollingBlockTracker } from '@metamask/eth-block-tracker'
import {
  createBlockCacheMiddleware,
  createBlockRefRewriteMiddleware,
  createBlockTrackerInspectorMiddleware,
  createFetchMiddleware,
  createInflightCacheMiddleware,
} from '@metamask/eth-json-rpc-middleware'
import { providerFromEngine } from '@metamask/eth-json-rpc-provider'
import { JsonRpcEngine } from '@metamask/json-rpc-engine'
import { NonceTracker } from '@metamask/nonce-tracker'
import type { Page } from 'playwright-core'
import type { Hex } from 'viem'
import type { Json } from '../../../../sdk/test/support/fronts.ts'
import { net } from './stage.ts'

function providerOf(...middleware: Json[]) {
  const engine = new JsonRpcEngine()
  for (const each of middleware) engine.push(each)
  return providerFromEngine(engine)
}

async function request(call: unknown) {
  const headers = { 'content-type': 'application/json' }
  return (
    await fetch(net.network.ledger, { method: 'POST', headers, body: JSON.stringify(call) })
  ).json()
}

/** It starts on another chain, and another wallet holds `window.ethereum`. Returns its prompts. */
export async function installMetaMask(page: Page, key: Hex, readPrompt: () => Promise<unknown>) {
  const ledger = createFetchMiddleware({ rpcService: { request } as Json })
  const blockTracker: Json = new PollingBlockTracker({ provider: providerOf(ledger) })
  const provider = providerOf(
    createBlockRefRewriteMiddleware({ blockTracker }),
    createBlockCacheMiddleware({ blockTracker }),
    createInflightCacheMiddleware(),
    createBlockTrackerInspectorMiddleware({ blockTracker }),
    ledger,
  )
  const nonces = new NonceTracker({
    provider: provider as Json,
    blockTracker,
    getPendingTransactions: () => [],
    getConfirmedTransactions: () => [],
  })
  const signer = net.walletOf(key)
  const prompts: string[] = []
  let chainId = '0x1'

  async function answer({ method, params }: Json) {
    if (/^wallet_|request|sign|send/.test(method)) prompts.push(method)
    if (method.endsWith('ccounts')) return [signer.account.address.toLowerCase()]
    if (method === 'eth_chainId') return chainId
    if (method === 'wallet_addEthereumChain')
      throw { code: -32602, message: 'Expected an HTTPS URL' }
    if (method === 'wallet_switchEthereumChain') {
      chainId = params[0].chainId
      return null
    }
    if (method === 'eth_signTypedData_v4') return signer.signTypedData(JSON.parse(params[1]))
    if (method !== 'eth_sendTransaction') return provider.request({ method, params })
    await blockTracker.checkForLatestBlock()
    await readPrompt()
    const { nextNonce: nonce, releaseLock } = await nonces.getNonceLock(signer.account.address)
    return signer
      .sendTransaction({
        to: params[0].to,
        data: params[0].data,
        value: BigInt(params[0].value ?? 0),
        nonce,
      })
      .finally(releaseLock)
  }
  await page.exposeFunction('askWallet', (call: Json) =>
    answer(call).then(
      (result) => ({ result }),
      ({ code, message }) => ({ error: { code, message } }),
    ),
  )
  await page.addInitScript(`{
    window.ethereum = { request: () => Promise.reject(new Error('This is the other wallet.')) }
    const request = (call) => askWallet(call).then((it) => it.error ? Promise.reject(it.error) : it.result)
    const detail = { info: { name: 'MetaMask', rdns: 'io.metamask' }, provider: { request } }
    const announce = () => dispatchEvent(new CustomEvent('eip6963:announceProvider', { detail }))
    addEventListener('eip6963:requestProvider', announce)
  }`)
  return prompts
}
