/** The lists of permanent grants. The ledger keeps only their hashes, so a request shows them. */

import { getBlockNumber, getContractEvents, readContract } from 'viem/actions'
import { decryptionAbi, executorAbi } from './abi.ts'
import { untilFound } from './blocks.ts'
import type { Context } from './context.ts'
import { Gateway, type SignedRequest } from './gateway/api.ts'
import type { Handle } from './handle.ts'

/** Operators may not have heard of a handle this new, so these blocks are searched without asking. */
const RECENT_BLOCKS = 16n
const STATUS_TIMEOUT_MS = 2000
/** The most lists that a request shows. */
const MAX_GRANTS = 32

type List = readonly Handle[]

/**
 * Those of `lists` that could help to allow a request for `handles`. Any list may be one that was
 * never granted, so none stands in for another. The ledger looks up the request's own list, and lists
 * of one handle, by itself. If too many are left, those that add no handle give way, the last first.
 */
export function neededGrants(handles: List, lists: readonly List[]): Handle[][] {
  const lower = (list: List) => list.map((handle) => handle.toLowerCase())
  const own = lower(handles)
  const uncovered = new Set(own)
  const seen = new Set([`${own}`])
  const needed: Handle[][] = []
  const spares: number[] = []
  for (const list of lists) {
    const listed = lower(list)
    if (list.length < 2 || seen.has(`${listed}`) || !listed.some((it) => own.includes(it))) continue
    seen.add(`${listed}`)
    const before = uncovered.size
    for (const handle of listed) uncovered.delete(handle)
    if (uncovered.size === before) spares.push(needed.length)
    needed.push([...list])
    if (needed.length > MAX_GRANTS) needed.splice(spares.pop() ?? MAX_GRANTS, 1)
  }
  return needed
}

/**
 * Lists with which the ledger allows a request, if they can be found. A ledger has no index of logs
 * to rely on. But a contract nearly always grants a value in the transaction that computes it, and
 * the operators know that block.
 */
export async function findGrants(
  { ledger, network }: Context,
  { request: { reader, handles, grants } }: SignedRequest,
  signal: AbortSignal,
): Promise<Handle[][] | undefined> {
  const grantedIn = async (fromBlock: bigint, toBlock: bigint) => {
    const logs = await untilFound(() =>
      getContractEvents(ledger, {
        address: network.contracts.executor,
        abi: executorAbi,
        eventName: 'GrantedForever',
        args: { reader },
        strict: true,
        fromBlock,
        toBlock,
      }),
    )
    return logs.map(({ args }) => args.handles)
  }
  // Every gateway is asked, since a wrong block only wastes a call.
  const blocksOf = async (handle: Handle) => {
    const patience = AbortSignal.any([signal, AbortSignal.timeout(STATUS_TIMEOUT_MS)])
    const ask = (url: string) => new Gateway(url, patience).handle(handle).catch(() => undefined)
    const answers = await Promise.all(network.gateways.map(({ url }) => ask(url)))
    return new Set(answers.map((status) => status?.block ?? -1).filter(Number.isSafeInteger))
  }

  const head = await getBlockNumber(ledger, { cacheTime: 0 })
  const lists = await grantedIn(head > RECENT_BLOCKS ? head - RECENT_BLOCKS : 0n, head)
  const answers = await readContract(ledger, {
    address: network.contracts.decryption,
    abi: decryptionAbi,
    functionName: 'mayRead',
    args: [handles.map((handle) => ({ reader, handles: [handle], grants }))],
  })
  for (const handle of handles.filter((_, i) => !answers[i]?.isAllowed)) {
    const isListed = () => lists.some((list) => list.includes(handle.toLowerCase() as Handle))
    if (!isListed())
      for (const block of await blocksOf(handle))
        if (block >= 0 && block <= head)
          lists.push(...(await grantedIn(BigInt(block), BigInt(block))))
    if (!isListed()) return undefined
  }
  return neededGrants(handles, [...lists, ...grants])
}
