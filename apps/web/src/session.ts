/** Who is using the page: a browser wallet, a key that the page has made, or a sample account whose key stays in memory. */

import { ledgerTransport, veilActions, workerEngine } from '@veilpay/sdk'
import {
  type Account,
  type Address,
  type Client,
  createWalletClient,
  custom,
  type EstimateGasParameters,
  type LocalAccount,
  type Transport,
  zeroAddress,
} from 'viem'
import { privateKeyToAccount } from 'viem/accounts'
import { estimateGas } from 'viem/actions'
import { hasCode } from './firm/accounts.ts'
import { keptReader } from './firm/keptReader.ts'
import type { OwnKey } from './keys/ownKey.ts'
import { accountOf } from './keys/words.ts'
import { type GenuinePayroll, verifyPayroll } from './payroll/genuine.ts'
import type { SampleAccount, Site } from './site.ts'
import { connect, type Wallet } from './wallets.ts'

/** Somebody with a wallet, at no firm yet. */
export type Visitor = ReturnType<typeof createVisitor>

/** `firm` is the address of `payroll`. Only a worker without a wallet has `ownKey`. */
export type Session = Visitor & { payroll: GenuinePayroll; firm: Address; ownKey?: OwnKey }

const engine = workerEngine(
  () => new Worker(new URL('./cipher-thread.ts', import.meta.url), { type: 'module' }),
  // Threads start only as work asks for them, and a pay run can use all cores.
  Math.min(globalThis.navigator?.hardwareConcurrency ?? 1, 16),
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

function createVisitor(site: Site, account: Account, transport: Transport, reader?: LocalAccount) {
  const { network, ledger } = site
  return {
    ...site,
    address: account.address,
    /** Only a contract wallet has one, since it cannot sign a request to decrypt. */
    reader,
    wallet: createWalletClient({ account, chain: ledger.chain, transport, ccipRead: false })
      .extend(withGasMargin)
      .extend(veilActions({ network, ledger, engine })),
  }
}

/** Somebody who has not signed in, and only reads what is public. */
export const passerBy = (site: Site): Visitor =>
  createVisitor(site, { type: 'json-rpc', address: zeroAddress }, ledgerTransport(site.network))

async function localSession(site: Site, firm: Address, account: LocalAccount): Promise<Session> {
  const payroll = await verifyPayroll(site, firm)
  const visitor = createVisitor(site, account, ledgerTransport(site.network))
  return { ...visitor, payroll, firm: payroll.address }
}

export const sampleSession = (site: Site, firm: Address, { key }: SampleAccount) =>
  localSession(site, firm, privateKeyToAccount(key))

export async function ownKeySession(site: Site, firm: Address, ownKey: OwnKey): Promise<Session> {
  return { ...(await localSession(site, firm, accountOf(ownKey.seed))), ownKey }
}

/** With an `address` that the wallet offers already, its user is asked nothing. */
export async function visitWith(site: Site, wallet: Wallet, address?: Address): Promise<Visitor> {
  address ??= await connect(wallet, site.ledger.chain)
  const reader = (await hasCode(site, address)) ? await keptReader(site, address) : undefined
  return createVisitor(site, { type: 'json-rpc', address }, custom(wallet.provider), reader)
}

export async function walletSession(
  site: Site,
  firm: Address,
  wallet: Wallet,
  address?: Address,
): Promise<Session> {
  const payroll = await verifyPayroll(site, firm)
  return { ...(await visitWith(site, wallet, address)), payroll, firm: payroll.address }
}
