/** Who is using the page: a browser wallet, or a sample account whose key stays in memory. */

import { veilActions, workerEngine } from '@veilpay/sdk'
import {
  type Account,
  type Address,
  createWalletClient,
  custom,
  type EIP1193Provider,
  http,
  type Transport,
} from 'viem'
import { privateKeyToAccount } from 'viem/accounts'
import type { SampleAccount, Site } from './site.ts'

export type Session = ReturnType<typeof createSession>

const engine = workerEngine(
  () => new Worker(new URL('./cipher-thread.ts', import.meta.url), { type: 'module' }),
)

function createSession(site: Site, firm: Address, account: Account, transport: Transport) {
  const { network, ledger } = site
  return {
    ...site,
    /** The firm's Payroll contract. */
    firm,
    address: account.address,
    wallet: createWalletClient({ account, chain: ledger.chain, transport }).extend(
      veilActions({ network, ledger, engine }),
    ),
  }
}

export const sampleSession = (site: Site, firm: Address, { key }: SampleAccount) =>
  createSession(site, firm, privateKeyToAccount(key), http())

export const browserWallet = () => (window as { ethereum?: EIP1193Provider }).ethereum

export async function walletSession(site: Site, firm: Address, provider: EIP1193Provider) {
  const { chain } = site.ledger
  const transport = custom(provider)
  const wallet = createWalletClient({ transport })
  const [address] = await wallet.requestAddresses()
  if (!address) throw new Error('The wallet shared no account.')
  if ((await wallet.getChainId()) !== chain.id) {
    await wallet.addChain({ chain })
    await wallet.switchChain(chain)
  }
  return createSession(site, firm, { type: 'json-rpc', address }, transport)
}
