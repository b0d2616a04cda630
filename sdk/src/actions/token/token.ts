/**
 * The confidential token. Amounts are in the asset's units, of which a dollar has a million.
 * apps/token does the same in Rust.
 */

import { type Address, encodeAbiParameters, keccak256, parseAbiParameters, zeroHash } from 'viem'
import { getCode, readContract } from 'viem/actions'
import { appRegistryAbi, platform, tokenAbi } from '../../artifacts.ts'
import { readLasting, readNewest } from '../../blocks.ts'
import type { Context } from '../../context.ts'
import { TokenRefusedError, UnverifiedAppError } from '../../errors.ts'
import { untilHeadIsFinal } from '../../finality.ts'
import { type AsOf, getAsOf, untilCaughtUp } from '../../freshness.ts'
import type { Wait } from '../../gateway/wait.ts'
import { codeHashOf, codeName, executorsOf, newestContracts } from '../../platform.ts'
import { isRevert } from '../../verdict.ts'
import { type App, deployApp, verifyApp } from '../apps.ts'
import { requestQuota } from '../quotas.ts'

const NAME = codeName('token')
/** As in `Upgradeable.sol`. */
const CODE_VERSION = 4n

/** One that runs this network's code. Anyone can make one, of any asset, so check that too. */
export type Token = App & { readonly asset: Address }

export async function verifyToken(
  context: Context,
  { address }: { address: Address },
): Promise<Token> {
  const { ledger, network } = context
  const app = await verifyApp(context, { address, bytecode: platform.Proxy.creation })
  // One from the first release's registry would take the word of founders who have left.
  const registry = { address: network.contracts.appRegistry, abi: appRegistryAbi }
  const expected = codeHashOf('Proxy', { _releases: network.contracts.releases, _name: NAME })
  const isGenuine = await readLasting(ledger, 'latest', async (block) => {
    const [[, origin], code = '0x'] = await Promise.all([
      readContract(ledger, { ...registry, functionName: 'originOf', args: [address], ...block }),
      getCode(ledger, { address, ...block }),
    ])
    return origin !== zeroHash && keccak256(code) === expected
  })
  if (!isGenuine) throw new UnverifiedAppError(address)
  const asset = await readNewest(ledger, 'latest', (block) =>
    readContract(ledger, { address, abi: tokenAbi, functionName: 'asset', ...block }),
  )
  return { ...app, asset }
}

/** A token that was only just created is in no final block yet. */
export async function untilItIsFinal(
  { ledger, network }: Context,
  { address }: Token,
  wait: Wait,
  onAsOf?: (asOf: AsOf) => void,
) {
  const asOf = await wait.forLedger(() => getAsOf(ledger, network))
  if (onAsOf) onAsOf(asOf)
  else if (asOf.finalElsewhere) await wait.forChain(untilCaughtUp(ledger, wait.signal))
  const code = () =>
    readNewest(ledger, 'finalized', (block) => getCode(ledger, { address, ...block }))
  while (!(await wait.forLedger(code))) await wait.until(untilHeadIsFinal(ledger, wait.signal))
}

/** Fails while the network runs an earlier release's code, which is only read. */
export async function checkVersion({ ledger, network }: Context, { address }: Token) {
  const version = await readNewest(ledger, 'finalized', (block) =>
    readContract(ledger, { address, abi: tokenAbi, functionName: 'codeVersion', ...block }),
  ).catch((error: unknown) => (isRevert(error) ? 0n : Promise.reject(error)))
  if (version < CODE_VERSION)
    throw new TokenRefusedError(
      "this network runs an earlier release's contracts, which this SDK only reads. Its key nodes upgrade them with `veilpay network deploy-code` and `veilpay committee release`. Until then, use the earlier SDK",
    )
  const newest = await readNewest(ledger, 'finalized', (at) => newestContracts(ledger, network, at))
  if (newest.executor !== executorsOf(network).at(-1))
    throw new TokenRefusedError(
      "this network's release is not complete: too few of its operators run this release's program. Try again once they do",
    )
}

export async function createToken(context: Context, { asset }: { asset: Address }): Promise<Token> {
  const { decryption, releases } = context.network.contracts
  const inputs = parseAbiParameters('address, address, bytes32, bytes')
  const app = await deployApp(context, {
    abi: [{ type: 'constructor', stateMutability: 'nonpayable', inputs }],
    bytecode: platform.Proxy.creation,
    args: [decryption, releases, NAME, encodeAbiParameters([{ type: 'address' }], [asset])],
  }).catch((error: unknown) => {
    throw isRevert(error) ? new TokenRefusedError(`${asset} is no ERC-20 with six decimals`) : error
  })
  // Without one its work is best effort, which is slower only while others crowd it out.
  await requestQuota(context, app).catch(() => {})
  return { ...app, asset }
}
