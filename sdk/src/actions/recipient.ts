/** Who could ever get money out again. The token takes any recipient, so its clients must ask. */

import {
  type Address,
  type Client,
  getAddress,
  isAddressEqual,
  keccak256,
  parseAbi,
  zeroAddress,
  zeroHash,
} from 'viem'
import { getCode, getTransactionCount, readContract } from 'viem/actions'
import { appRegistryAbi, tokenAbi } from '../artifacts.ts'
import { readNewest } from '../blocks.ts'
import type { Context } from '../context.ts'
import { codeHashOf, codeName } from '../platform.ts'

/** Begins the code of an account that delegates by EIP-7702, and so has a key too. */
const DELEGATION = '0xef0100'
/** A firm's `Views.Summary`, as far as its token. */
const firmAbi = parseAbi(['function summary() view returns (bytes32[17] before, address token)'])

/** Whether nobody has the key of this address: zero, a precompile, `0x…dEaD` or `0xff…ff`. */
export const isKeyless = (address: Address): boolean => /^0x(0{36}|f{40})/i.test(address)

const isKeysCode = (code?: string) => !code || code.startsWith(DELEGATION)

/** Whether an account is no contract. */
export const hasKey = async (ledger: Client, address: Address): Promise<boolean> =>
  isKeysCode(await getCode(ledger, { address }))

/**
 * Tokens are spent with a key, by a contract wallet that has named a reader, or by a firm that pays in them. The asset
 * may go to any contract wallet. Nothing goes to a wallet's earlier reader, whose key may be public.
 */
export async function canReach(
  { ledger, network: { contracts, founding } }: Context,
  token: { address: Address; asset: Address },
  { to, isAsset }: { to: Address; isAsset: boolean },
): Promise<boolean> {
  const ours = [
    token.address,
    token.asset,
    ...Object.values(contracts),
    ...Object.values(founding ?? {}),
  ]
  if (isKeyless(to) || ours.some((it) => `${it}`.toLowerCase() === to.toLowerCase())) return false
  return readNewest(ledger, 'latest', async (block) => {
    const code = await getCode(ledger, { address: to, ...block })
    const ask = (functionName: 'dedicatedTo' | 'readerOf') =>
      readContract(ledger, {
        address: token.address,
        abi: tokenAbi,
        functionName,
        args: [to],
        ...block,
      })
    if (!code || isKeysCode(code)) return (await ask('dedicatedTo')) === zeroAddress
    if (isAsset) {
      const origin = { abi: appRegistryAbi, functionName: 'originOf', args: [to] } as const
      const registries = [contracts.appRegistry, founding?.appRegistry ?? []].flat()
      const origins = registries.map((address) =>
        readContract(ledger, { address, ...origin, ...block }),
      )
      return (await Promise.all(origins)).every(([, codeHash]) => codeHash === zeroHash)
    }
    const ofFirm = codeHashOf('Proxy', {
      _releases: contracts.releases,
      _name: codeName('payroll'),
    })
    if (keccak256(code) !== ofFirm) return (await ask('readerOf')) !== zeroAddress
    const summary = { address: to, abi: firmAbi, functionName: 'summary' } as const
    return isAddressEqual((await readContract(ledger, { ...summary, ...block }))[1], token.address)
  })
}

/** Whether something shows that an address was typed rightly: its checksum, or its count of transactions, which a contract has too. */
export async function isVouchedFor({ ledger }: Context, address: Address): Promise<boolean> {
  return getAddress(address) === address || (await getTransactionCount(ledger, { address })) > 0
}
