/** A gateway's refusal counts only if the ledger bears it out. */

import { type Address, type Hash, isAddressEqual, zeroAddress } from 'viem'
import { getBlock, readContract } from 'viem/actions'
import { decryptionAbi } from './abi.ts'
import { type BlockId, getAncestorHash, getNewestBlock, untilFound } from './blocks.ts'
import type { Context } from './context.ts'
import { AccessDeniedError, RequestExpiredError } from './errors.ts'
import type { Read } from './gateway/api.ts'
import { sleep } from './gateway/wait.ts'
import { findRows } from './grants.ts'
import { isCurrent, NAMED_BLOCK_LIFETIME_S, type Permit } from './permit.ts'
import { newestContracts, newestExecutor } from './platform.ts'
import type { Query } from './request.ts'

const HEAD_POLL_MS = 200

/** The reader may see the values, but not by permanent grants alone. */
export class NeedsLedger extends Error {}

/** The block that the permit names is too old, or is gone. The client has dropped the permit. */
export class OutdatedPermit extends Error {}

type Options = {
  /** What the gateway said. */
  problem: 'denied' | 'expired'
  signal: AbortSignal
  /** The block of the grant. */
  grantedIn?: bigint
  /** Told of a denial that has yet to hold in a higher block. */
  onDenial?: () => void
}

/**
 * Undefined if the ledger contradicts the gateway, and null if it cannot tell yet. A backend that stopped
 * on an abandoned fork can pass for the head. But it makes no higher block, so a denial must hold in one of
 * those too. So must a time that is earlier than the reader's own.
 */
export async function confirmRefusal(context: Context, query: Query, options: Options) {
  const { problem, signal, grantedIn, onDenial } = options
  if (
    problem === 'expired' &&
    'permit' in query.way &&
    (await isOutdated(context, query.way.permit))
  ) {
    context.permits.forget(query.way.permit)
    return new OutdatedPermit()
  }
  // An endpoint that lags has yet to get the grant, or is still on a fork without it.
  if (grantedIn && (await getNewestBlock(context.ledger, 'finalized')).number < grantedIn)
    return null
  const first = await getNewestBlock(context.ledger, 'latest')
  const refusal = await refusalAt(first, context, query)
  const isEarlier = refusal instanceof RequestExpiredError && refusal.ledgerTime < expiryOf(query)
  if (refusal instanceof AccessDeniedError) onDenial?.()
  else if (!isEarlier) return refusal
  // An idle ledger's time is always earlier.
  else if (problem !== 'expired') return undefined
  for (; ; await sleep(HEAD_POLL_MS, signal)) {
    const head = await getNewestBlock(context.ledger, 'latest')
    if (head.number > first.number) return (await refusalAt(head, context, query)) ?? null
  }
}

async function isOutdated({ ledger }: Context, { signed: { permit } }: Permit) {
  const timeOf = async (blockHash: Hash) =>
    (await untilFound(() => getBlock(ledger, { blockHash }))).timestamp
  const newest = await getNewestBlock(ledger, 'finalized')
  const found = await getAncestorHash(ledger, newest, BigInt(permit.blockNumber))
  if (found !== permit.blockHash) return true
  return (await timeOf(newest.hash)) - (await timeOf(found)) >= NAMED_BLOCK_LIFETIME_S
}

export const expiryOf = ({ way }: Query) =>
  'permit' in way ? way.permit.signed.permit.expiresAt : way.request.request.expiry

/** What the access list says of each read, at this block or else the latest. */
export async function accessOf(
  { ledger, network }: Context,
  reader: Address,
  reads: Read[],
  at: { blockHash?: Hash } = {},
) {
  return readContract(ledger, {
    address: (await newestContracts(ledger, network, at)).decryption,
    abi: decryptionAbi,
    functionName: 'mayRead',
    args: [reads.map(({ handles, grants }) => ({ reader, handles, grants }))],
    ...at,
  })
}

async function refusalAt(block: BlockId, context: Context, query: Query) {
  const { way } = query
  const blockHash = block.hash
  const refusal =
    'permit' in way
      ? await refusalOfDirect(block, context, query, way.permit.signed.permit.app)
      : await refusalOfRequest(block, context, query)
  if (refusal !== 'allowed') return refusal
  const timeS = Number((await untilFound(() => getBlock(context.ledger, { blockHash }))).timestamp)
  const counts = 'permit' in way ? isCurrent(expiryOf(query), timeS) : timeS <= expiryOf(query)
  return counts ? undefined : new RequestExpiredError(timeS)
}

async function refusalOfRequest(
  { hash: blockHash }: BlockId,
  context: Context,
  { id, reader, read }: Query,
) {
  const { ledger, network } = context
  const { decryption } = await untilFound(() => newestContracts(ledger, network, { blockHash }))
  const contract = { address: decryption, abi: decryptionAbi, blockHash }
  const [allowedAt, [access]] = await Promise.all([
    untilFound(() =>
      readContract(ledger, { ...contract, functionName: 'requestedAt', args: [id] }),
    ),
    untilFound(() => accessOf(context, reader, [read], { blockHash })),
  ])
  // A request that got into a block while it was allowed is still owed its answer.
  if (allowedAt !== 0n) return undefined
  return access?.isAllowed ? 'allowed' : new AccessDeniedError(reader)
}

async function refusalOfDirect(block: BlockId, context: Context, query: Query, app: Address) {
  const [{ ledger, network }, { reader }, blockHash] = [context, query, block.hash]
  // Such a read need not show its rows, so the ledger would deny it them.
  const rows = await findRows(ledger, network, block, reader, query.read.handles)
  const isOurs = (table: { app: Address }) => app === zeroAddress || isAddressEqual(table.app, app)
  const byRules = new Set(rows.filter(isOurs).flatMap(({ allowed }) => allowed))
  const read = { ...query.read, handles: query.read.handles.filter((it) => !byRules.has(it)) }
  if (read.handles.length === 0) return 'allowed'
  const [access] = await untilFound(() => accessOf(context, reader, [read], { blockHash }))
  if (!access?.isAllowed) return new AccessDeniedError(reader)
  if (!access.isPermanent) return new NeedsLedger()
  const isOfAnother = await isOfAnotherApp(block, context, { reader, read }, app)
  return isOfAnother ? new AccessDeniedError(reader) : 'allowed'
}

/** Whether some handle is in lists that other contracts granted, and in none that `app` did. */
async function isOfAnotherApp(
  { hash: blockHash }: BlockId,
  { ledger, network }: Context,
  { reader, read: { handles, grants } }: Pick<Query, 'reader' | 'read'>,
  app: Address,
) {
  if (app === zeroAddress) return false
  const lists = [handles, ...grants, ...handles.map((handle) => [handle])]
  const contract = await untilFound(() => newestExecutor(ledger, network, { blockHash }))
  const grantorOf = (list: Read['handles']) =>
    untilFound(() =>
      readContract(ledger, { ...contract, functionName: 'appThatGranted', args: [reader, list] }),
    )
  const grantors = await Promise.all(lists.map(grantorOf))
  return handles.some((handle) => {
    const own = grantors.filter((it, i) => it !== zeroAddress && lists[i]?.includes(handle))
    return own.length > 0 && !own.some((grantor) => isAddressEqual(grantor, app))
  })
}
