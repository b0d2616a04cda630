/** Who is using the page: a browser wallet, or a sample account whose key stays in memory. */

import { ledgerTransport, veilActions, workerEngine } from '@veilpay/sdk'
import {
  type Account,
  type Address,
  type Client,
  createWalletClient,
  custom,
  type EstimateGasParameters,
  type Transport,
} from 'viem'
import { privateKeyToAccount } from 'viem/accounts'
import { estimateGas } from 'viem/actions'
import { type GenuinePayroll, verifyPayroll } from './payroll/genuine.ts'
import type { SampleAccount, Site } from './site.ts'
import { connect, type Wallet } from './wallets.ts'

export type Session = ReturnType<typeof createSession>

const engine = workerEngine(
  () => new Worker(new URL('./cipher-thread.ts', import.meta.url), { type: 'module' }),
)

/** Ethereum's cap on one transaction. */
const MAX_TX_GAS = 2n ** 24n

/** A browser wallet adds a margin of its own. The firm's quota may run out, or refill, meanwhile. */
export const withGasMargin = (client: Client) => ({
  async estimateGas(parameters: EstimateGasParameters) {
    const estimate = await estimateGas(client, parameters)
    const limit = (estimate * 5n) / 4n
    return estimate <= MAX_TX_GAS && limit > MAX_TX_GAS ? MAX_TX_GAS : limit
  },
})

function createSession(
  site: Site,
  payroll: GenuinePayroll,
  account: Account,
  transport: Transport,
) {
  const { network, ledger } = site
  return {
    ...site,
    payroll,
    /** The address of `payroll`. */
    firm: payroll.address,
    address: account.address,
    wallet: createWalletClient({ account, chain: ledger.chain, transport, ccipRead: false })
      .extend(withGasMargin)
      .extend(veilActions({ network, ledger, engine })),
  }
}

export const sampleSession = async (site: Site, firm: Address, { key }: SampleAccount) =>
  createSession(
    site,
    await verifyPayroll(site, firm),
    privateKeyToAccount(key),
    ledgerTransport(site.network),
  )

/** With an `address` that the wallet offers already, its user is asked nothing. */
export async function walletSession(site: Site, firm: Address, wallet: Wallet, address?: Address) {
  const payroll = await verifyPayroll(site, firm)
  address ??= await connect(wallet, site.ledger.chain)
  return createSession(site, payroll, { type: 'json-rpc', address }, custom(wallet.provider))
}
