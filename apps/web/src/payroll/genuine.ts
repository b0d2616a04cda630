/** The check that stands between a firm's address, which may come from any link, and the pages. */

import { type App, appRegistryAbi, readLasting, readNewest, UnverifiedAppError } from '@veilpay/sdk'
import { type Address, type Hex, pad, stringToHex, zeroHash } from 'viem'
import type { Site } from '../site.ts'

/** Filled in by vite.config.ts, from the compiled contract. */
declare const PAYROLL_CODE_HASH: Hex
declare const PROXY_CODE_HASH: Hex
declare const isPayroll: unique symbol

/** A payroll of this network. In one of the first release, the creator is the employer. */
export type GenuinePayroll = App & { isOfFirstRelease: boolean; readonly [isPayroll]: true }

const createdFrom = ({ ledger }: Site, address: Address, codeHash: Hex) =>
  ledger.verifyApp({ address, codeHash }).catch((error: unknown) => {
    if (!(error instanceof UnverifiedAppError)) throw error
  })

/** What an upgraded network's founding registry creates trusts the founding key nodes for ever. */
const isOfPresentRegistry = ({ ledger, network }: Site, app: Address) =>
  readLasting(ledger, 'latest', async (at) => {
    const registry = { address: network.contracts.appRegistry, abi: appRegistryAbi }
    const call = { functionName: 'originOf', args: [app] } as const
    return (await ledger.readContract({ ...registry, ...call, ...at }))[1] !== zeroHash
  })

/** Nothing can change what an address was created from. */
const proxies = new Map<string, App>()

/** A proxy's code has its two constants: the table of released code that it obeys, and its name there. */
async function proxyOfPayroll(site: Site, address: Address) {
  const key = address.toLowerCase()
  if (proxies.has(key)) return proxies.get(key)
  const app = await createdFrom(site, address, PROXY_CODE_HASH)
  const code =
    app &&
    (await isOfPresentRegistry(site, address)) &&
    (await readNewest(site.ledger, 'latest', (at) => site.ledger.getCode({ address, ...at })))
  const constants = [pad(site.network.contracts.releases), stringToHex('payroll', { size: 32 })]
  if (app && code && constants.every((it) => code.includes(`7f${it.slice(2).toLowerCase()}`)))
    proxies.set(key, app)
  return proxies.get(key)
}

export const isFirm = async (site: Site, address: Address): Promise<boolean> =>
  Boolean(await proxyOfPayroll(site, address))

export async function verifyPayroll(site: Site, address: Address): Promise<GenuinePayroll> {
  const first = await createdFrom(site, address, PAYROLL_CODE_HASH)
  const app = first || (await proxyOfPayroll(site, address))
  if (app) return { ...app, isOfFirstRelease: Boolean(first) } as GenuinePayroll
  const advice = 'Nothing was sent to it. Ask your employer for the right address.'
  throw new Error(`This address is not a genuine payroll of this network. ${advice}`)
}
