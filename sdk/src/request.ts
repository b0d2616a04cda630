/** Signing a decryption request, and seeing it through to verified values. */

import {
  type Account,
  bytesToHex,
  type Hex,
  hashTypedData,
  parseSignature,
  serializeSignature,
} from 'viem'
import { getBlock, readContract, signTypedData } from 'viem/actions'
import { decryptionAbi } from './abi.ts'
import { untilFound } from './blocks.ts'
import { generateSealingKey, type SealingKey } from './cipher/seal.ts'
import { Collector } from './collector.ts'
import type { Context } from './context.ts'
import { AccessDeniedError, RequestExpiredError, type VeilError } from './errors.ts'
import { type DecryptReply, GatewayError, type SignedRequest } from './gateway/api.ts'
import type { Wait } from './gateway/failover.ts'
import { findGrants, neededGrants } from './grants.ts'
import type { Handle } from './handle.ts'
import { decryptionDomain } from './network.ts'

export const MAX_REQUEST_HANDLES = 32
/** Long enough to find the wallet. It limits only the time until the request is in a block. */
const LIFETIME_S = 600

export type Request = { id: Hex; signed: SignedRequest; key: SealingKey; knowsGrants: boolean }

const types = {
  Request: [
    { name: 'reader', type: 'address' },
    { name: 'handles', type: 'bytes32[]' },
    { name: 'publicKey', type: 'bytes32' },
    { name: 'expiry', type: 'uint64' },
  ],
} as const

export async function signRequest(
  { client, network }: Context,
  account: Account,
  handles: Handle[],
  lists?: readonly (readonly Handle[])[],
): Promise<Request> {
  const key = generateSealingKey()
  const [reader, publicKey] = [account.address, bytesToHex(key.publicKey)]
  const expiry = Math.floor(Date.now() / 1000) + LIFETIME_S
  const typedData = {
    domain: decryptionDomain(network),
    types,
    primaryType: 'Request',
    message: { reader, handles, publicKey, expiry: BigInt(expiry) },
  } as const
  // Some hardware wallets end a signature in 0 or 1, where contracts expect 27 or 28.
  const signature = serializeSignature(
    parseSignature(await signTypedData(client, { account, ...typedData })),
  )
  const request = { reader, handles, public_key: publicKey, expiry }
  const signed = { request, signature, grants: neededGrants(handles, lists ?? []) }
  return { id: hashTypedData(typedData), signed, key, knowsGrants: lists !== undefined }
}

/** Returns once the collector holds the verified limbs of every handle. */
export async function resolveRequest(context: Context, wait: Wait, request: Request) {
  const collector = new Collector(context, request, await context.publicKeys())
  let seen: DecryptReply['stage'] = 'queued'
  wait.report({ stage: seen })

  const limbs = await wait.until(async (gateway) => {
    const reply = await gateway
      .decrypt({ ...request.signed, ...collector.wanted(), seen })
      .catch(async (error: unknown) => {
        const refusal = await confirmRefusal(context, request, error).catch(() => undefined)
        if (!(refusal instanceof AccessDeniedError) || request.knowsGrants) throw refusal ?? error
        const grants = await findGrants(context, request.signed, wait.signal).catch(() => {
          throw error
        })
        if (!grants) throw refusal
        request.signed.grants = grants
      })
    if (!reply) return undefined
    for (const group of reply.answers) await collector.add(group)
    if (collector.hasEnough()) {
      wait.report({ stage: 'opening' })
      const opened = await collector.open()
      if (opened) return opened
    }
    seen = reply.stage === 'ready' ? 'too_few_key_nodes' : reply.stage
    wait.report({ stage: seen, shares: collector.count() })
    return undefined
  })
  return { limbs, collector }
}

/** A gateway's refusal ends a request only if the ledger bears it out. */
async function confirmRefusal(
  { ledger, network }: Context,
  { id, signed: { request, grants } }: Request,
  error: unknown,
): Promise<VeilError | undefined> {
  const problem = error instanceof GatewayError && error.problem
  if (problem !== 'denied' && problem !== 'expired') return undefined

  const { hash: blockHash, timestamp } = await getBlock(ledger)
  const contract = { address: network.contracts.decryption, abi: decryptionAbi, blockHash }
  const [allowedAt, [access]] = await Promise.all([
    untilFound(() =>
      readContract(ledger, { ...contract, functionName: 'requestedAt', args: [id] }),
    ),
    untilFound(() =>
      readContract(ledger, {
        ...contract,
        functionName: 'mayRead',
        args: [[{ reader: request.reader, handles: request.handles, grants }]],
      }),
    ),
  ])
  if (allowedAt !== 0n) return undefined
  if (!access?.isAllowed) return new AccessDeniedError(request.reader)
  return timestamp > request.expiry ? new RequestExpiredError() : undefined
}
