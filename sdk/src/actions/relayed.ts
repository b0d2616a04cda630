/** Calls to a token that somebody else pays for. The relayer is believed in nothing. */

import {
  type Account,
  type Address,
  encodeFunctionData,
  type Hash,
  type Hex,
  parseSignature,
  serializeSignature,
} from 'viem'
import { readContract, signTypedData } from 'viem/actions'
import { tokenAbi } from '../artifacts.ts'
import { getLedgerTime, readNewest } from '../blocks.ts'
import type { Context } from '../context.ts'
import { decryptionDomain } from '../network.ts'
import { hasKey } from './recipient.ts'

/** Has this calldata sent to the token. It gives the transaction's hash, or nothing if the token refused. */
export type Relay = (data: Hex) => Promise<Hash | undefined>

const VALID_S = 3600n

const types = {
  TokenCall: [
    { name: 'signer', type: 'address' },
    { name: 'call', type: 'bytes' },
    { name: 'nonce', type: 'uint256' },
    { name: 'expiresAt', type: 'uint64' },
  ],
} as const

/** The calldata with which anyone can make `call` for `account`, once. */
export async function signCall(
  { client, ledger, network }: Context,
  account: Account,
  token: Address,
  call: Hex,
): Promise<Hex> {
  // The token judges the expiry by the ledger's clock, whatever this device's says.
  const timestamp = await getLedgerTime(ledger)
  const [signer, expiresAt] = [account.address, timestamp + VALID_S]
  const question = {
    address: token,
    abi: tokenAbi,
    functionName: 'nonceOf',
    args: [signer],
  } as const
  const nonce = await readNewest(ledger, 'latest', (at) =>
    readContract(ledger, { ...question, ...at }),
  )
  const given = await signTypedData(client, {
    account,
    domain: { ...decryptionDomain(network), verifyingContract: token },
    types,
    primaryType: 'TokenCall',
    message: { signer, call, nonce, expiresAt },
  })
  // Some hardware wallets end a signature in 0 or 1, where contracts expect 27 or 28. A contract's own may mean that.
  const isBare = /^0x.{128}0[01]$/.test(given) && (await hasKey(ledger, signer))
  const signature = isBare ? serializeSignature(parseSignature(given)) : given
  const args = [signer, call, expiresAt, signature] as const
  return encodeFunctionData({ abi: tokenAbi, functionName: 'relay', args })
}
