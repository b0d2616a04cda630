/** Signing requests, for reads that go on the ledger. */

import {
  type Account,
  type Address,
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
import { generateSessionKey, type SessionKey, sessionKeyOf } from './cipher/session-key.ts'
import type { Context } from './context.ts'
import { RequestRejectedError } from './errors.ts'
import type { Read, SignedRequest } from './gateway/api.ts'
import { at } from './lists.ts'
import { decryptionDomain } from './network.ts'
import type { Permit } from './permit.ts'

export const MAX_REQUEST_HANDLES = 32
/** A request that is in a block by then does not expire. The Rust client has the same. */
const LIFETIME_S = 3600

/** The reader of public values. */
export const ANYONE = '0xA51250c6177ff3aa689d16ca115cB854AC246709'

/** A read, as it is sent. */
export type Query = {
  id: Hex
  reader: Address
  read: Read
  key: SessionKey
  way: { permit: Permit } | { request: SignedRequest }
}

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
  { client, network, permits }: Context,
  account: Account,
  batches: readonly Read[],
  { expiry = permits.now() + LIFETIME_S, makeKey = generateSessionKey } = {},
): Promise<Query[]> {
  const [domain, reader] = [decryptionDomain(network), account.address]
  const drafts = batches.map((terms) => {
    const key = makeKey()
    const message = {
      reader,
      handles: terms.handles,
      publicKey: bytesToHex(key.publicKey),
      expiry: BigInt(expiry),
      grants: terms.grants,
      viaLedger: true,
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
  const signature = asContractsTakeIt(given)
  const inPair = (place: number) => {
    const other = hashStruct({ types, primaryType: 'Request', data: at(drafts, 1 - place).message })
    return concat([signature, numberToHex(place, { size: 1 }), other])
  }

  return drafts.map(({ key, terms, typedData, message: { publicKey } }, place) => ({
    id: hashTypedData(typedData),
    reader,
    read: terms,
    key,
    way: {
      request: {
        request: { ...terms, reader, public_key: publicKey, expiry, via: 'ledger' },
        signature: second ? inPair(place) : signature,
      },
    },
  }))
}

/** Some hardware wallets end a signature in 0 or 1, where contracts expect 27 or 28. */
export function asContractsTakeIt(signature: Hex): Hex {
  if (!/^0x.{128}(0[01]|1[bc])$/i.test(signature)) throw new RequestRejectedError('forged')
  return serializeSignature(parseSignature(signature))
}

/**
 * The request for a public value, which is the same whoever makes it. So it is put on the ledger
 * once, and a stranger who asks for the same value only joins it. Its keys are no secret, and the
 * ledger lets its reader read nothing but public values.
 */
export async function publicRequest(context: Context, handle: Read['handles'][number]) {
  const secret = sha256(stringToHex('veilpay/anyone'))
  const makeKey = () =>
    sessionKeyOf(sha256(concat([stringToHex('veilpay/sealing-key'), secret]), 'bytes'))
  const terms: Read = { handles: [handle], grants: [], fold: 'high' }
  const fixed = { expiry: Number.MAX_SAFE_INTEGER, makeKey }
  return at(await signRequests(context, privateKeyToAccount(secret), [terms], fixed), 0)
}
