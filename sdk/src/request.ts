/** Signing decryption requests. */

import {
  type Account,
  bytesToHex,
  concat,
  type Hex,
  hashStruct,
  hashTypedData,
  numberToHex,
  parseSignature,
  serializeSignature,
  sha256,
  stringToHex,
} from 'viem'
import { privateKeyToAccount } from 'viem/accounts'
import { signTypedData } from 'viem/actions'
import { generateSealingKey, type SealingKey, sealingKeyOf } from './cipher/seal.ts'
import type { Context } from './context.ts'
import { RequestRejectedError } from './errors.ts'
import type { SignedRequest } from './gateway/api.ts'
import { at } from './lists.ts'
import { decryptionDomain } from './network.ts'

export const MAX_REQUEST_HANDLES = 32
/**
 * A direct read is answered only if its grant is final by then, so this must outlast any chain's
 * finality. A request that is in a block by then does not expire. The Rust client has the same.
 */
export const LIFETIME_S = 3600

export type Request = { id: Hex; signed: SignedRequest; key: SealingKey }

/** What a request is for, and how it is to be served. The reader signs all of it. */
export type Terms = Pick<SignedRequest['request'], 'handles' | 'grants' | 'via' | 'fold'>

const types = {
  Request: [
    { name: 'reader', type: 'address' },
    { name: 'handles', type: 'bytes32[]' },
    { name: 'publicKey', type: 'bytes32' },
    { name: 'expiry', type: 'uint64' },
    { name: 'grants', type: 'bytes32[][]' },
    { name: 'viaLedger', type: 'bool' },
    { name: 'isFolded', type: 'bool' },
  ],
} as const

const pairTypes = {
  ...types,
  RequestPair: [
    { name: 'first', type: 'Request' },
    { name: 'second', type: 'Request' },
  ],
} as const

/** A request for each of one or two batches, under one signature. The wallet shows every handle. */
export async function signRequests(
  { client, network }: Context,
  account: Account,
  batches: readonly Terms[],
  { expiry = Math.floor(Date.now() / 1000) + LIFETIME_S, makeKey = generateSealingKey } = {},
): Promise<Request[]> {
  const [domain, reader] = [decryptionDomain(network), account.address]
  const drafts = batches.map((terms) => {
    const key = makeKey()
    const message = {
      reader,
      handles: terms.handles,
      publicKey: bytesToHex(key.publicKey),
      expiry: BigInt(expiry),
      grants: terms.grants,
      viaLedger: terms.via === 'ledger',
      isFolded: terms.fold === 'high',
    }
    return {
      key,
      terms,
      message,
      typedData: { domain, types, primaryType: 'Request', message } as const,
    }
  })

  const [first, second] = [at(drafts, 0), drafts[1]]
  const given = await (second
    ? signTypedData(client, {
        account,
        domain,
        types: pairTypes,
        primaryType: 'RequestPair',
        message: { first: first.message, second: second.message },
      })
    : signTypedData(client, { account, ...first.typedData }))
  if (!/^0x.{128}(0[01]|1[bc])$/i.test(given)) throw new RequestRejectedError('forged')
  // Some hardware wallets end a signature in 0 or 1, where contracts expect 27 or 28.
  const signature = serializeSignature(parseSignature(given))
  const inPair = (place: number) => {
    const other = hashStruct({ types, primaryType: 'Request', data: at(drafts, 1 - place).message })
    return concat([signature, numberToHex(place, { size: 1 }), other])
  }

  return drafts.map(({ key, terms, typedData, message: { publicKey } }, place) => ({
    id: hashTypedData(typedData),
    key,
    signed: {
      request: { ...terms, reader, public_key: publicKey, expiry },
      signature: second ? inPair(place) : signature,
    },
  }))
}

/**
 * The request for a public value, which is the same whoever makes it. So it is put on the ledger
 * once, and a stranger who asks for the same value only joins it. Its keys are no secret, and the
 * ledger lets its reader read nothing but public values.
 */
export async function publicRequest(context: Context, handle: Terms['handles'][number]) {
  const secret = sha256(stringToHex('veilpay/anyone'))
  const makeKey = () =>
    sealingKeyOf(sha256(concat([stringToHex('veilpay/sealing-key'), secret]), 'bytes'))
  // Key nodes sign only the values of a request that is on the ledger.
  const terms: Terms = { handles: [handle], grants: [], via: 'ledger', fold: 'high' }
  const fixed = { expiry: Number.MAX_SAFE_INTEGER, makeKey }
  return at(await signRequests(context, privateKeyToAccount(secret), [terms], fixed), 0)
}
