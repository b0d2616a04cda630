/** The lists of permanent grants. The ledger keeps only their hashes, so a request shows them. */

import { type Address, type Block, type Hash, type Hex, isAddressEqual, parseEventLogs } from 'viem'
import { getBlock, getContractEvents, getTransactionReceipt, readContract } from 'viem/actions'
import { decryptionAbi, executorAbi } from './abi.ts'
import {
  type BlockId,
  getAncestorHash,
  getNewestBlock,
  MAX_FORK_BLOCKS,
  untilFound,
} from './blocks.ts'
import type { Context } from './context.ts'
import { Gateway } from './gateway/api.ts'
import type { Handle } from './handle.ts'
import { at } from './lists.ts'
import { executorsOf, newestContracts } from './platform.ts'
import type { Query } from './request.ts'
import { rowGrants, tableOf } from './table.ts'

/** Operators may not have heard of a handle this new, so these blocks are searched without asking. */
const RECENT_BLOCKS = 16n
/** Few ledgers refuse a search of this many blocks. */
const BLOCKS_PER_SEARCH = 2000n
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
 * Lists with which the ledger allows a request, or undefined if its whole history has none. A ledger
 * has no index of logs to rely on. But a contract nearly always grants a value in the transaction that
 * computes it, and the operators know that block. That is only a hint: gateways may lie, or not answer.
 */
export async function findGrants(
  { ledger, network }: Context,
  { reader, read: { handles, grants } }: Pick<Query, 'reader' | 'read'>,
  signal: AbortSignal,
): Promise<Handle[][] | undefined> {
  const finalized = await getBlock(ledger, { blockTag: 'finalized' })
  const head = await getNewestBlock(ledger, 'latest')
  const answers = await untilFound(async () =>
    readContract(ledger, {
      address: (await newestContracts(ledger, network, { blockHash: head.hash })).decryption,
      abi: decryptionAbi,
      functionName: 'mayRead',
      args: [handles.map((handle) => ({ reader, handles: [handle], grants }))],
      blockHash: head.hash,
    }),
  )
  const denied = handles.filter((_, i) => !answers[i]?.isAllowed)
  const missing = new Set(denied.map((handle) => handle.toLowerCase() as Handle))
  const found: List[] = []
  const rows = await findRows(ledger, network, head, reader, handles)
  for (const handle of rows.flatMap(({ allowed }) => allowed))
    missing.delete(handle.toLowerCase() as Handle)

  const executors = executorsOf(network)
  const event = {
    abi: executorAbi,
    eventName: 'GrantedForever',
    args: { reader },
    strict: true,
  } as const
  const note = (list: List) => {
    if (list.filter((handle) => missing.delete(handle)).length > 0) found.push(list)
  }
  const search = async (at: { fromBlock: bigint; toBlock: bigint } | { blockHash: Hash }) => {
    signal.throwIfAborted()
    const logs = await untilFound(() =>
      getContractEvents(ledger, { ...event, address: executors, ...at }),
    )
    for (const { args } of logs) note(args.handles)
  }
  // What could not be read may hold a list. That rules out a denial, but ends no search.
  let failure: unknown
  // A stranger can make a block's logs too large to fetch, but not another's receipt.
  const searchBlock = ({ hash: blockHash, transactions }: Block<bigint, false, 'latest'>) =>
    search({ blockHash }).catch(async (error) => {
      failure = error
      for (const hash of transactions) {
        if (missing.size === 0 || signal.aborted) return
        const receipt = await getTransactionReceipt(ledger, { hash }).catch(() => undefined)
        const logs =
          receipt?.logs.filter(({ address }) =>
            executors.some((it) => isAddressEqual(address, it)),
          ) ?? []
        for (const { args } of parseEventLogs({ ...event, logs })) note(args.handles)
      }
    })
  const searchByHash = async (first: bigint, last: bigint) => {
    let blockHash = await getAncestorHash(ledger, head, last)
    for (let number = last; number >= first && missing.size > 0; number--) {
      const block = await untilFound(() => getBlock(ledger, { blockHash }))
      await searchBlock(block)
      blockHash = block.parentHash
    }
  }
  // Every gateway is asked, since a wrong block only wastes a call.
  const blocksOf = async (handle: Handle) => {
    const patience = AbortSignal.any([signal, AbortSignal.timeout(STATUS_TIMEOUT_MS)])
    const ask = (url: string) => new Gateway(url, patience).handle(handle).catch(() => undefined)
    const answers = await Promise.all(network.gateways.map(({ url }) => ask(url)))
    return new Set(answers.map((status) => status?.block ?? -1).filter(Number.isSafeInteger))
  }

  // Without the margin for forks it rules nothing out, but it takes few calls where ranges must be small.
  const skim = async (last: bigint) => {
    for (
      let span = MAX_FORK_BLOCKS;
      missing.size > 0 && span > 0n && last >= network.deployedAt;
    ) {
      const fromBlock = max(last + 1n - span, network.deployedAt)
      try {
        await search({ fromBlock, toBlock: last })
        last = fromBlock - 1n
      } catch {
        span /= 2n
      }
    }
  }

  // These are shortcuts, and the search below repeats them.
  const recent = { fromBlock: max(head.number - RECENT_BLOCKS, 0n), toBlock: head.number }
  await search(recent).catch(() => {})
  for (const handle of missing) {
    for (const block of await blocksOf(handle))
      if (missing.has(handle) && block >= 0 && block <= head.number)
        await getBlock(ledger, { blockNumber: BigInt(block) }).then(searchBlock, () => {})
    if (missing.has(handle)) break
  }
  failure = undefined

  // A fork that is as high as the head answers for every height, with other blocks where ours are not final.
  const settled = min(max(finalized.number, head.number - MAX_FORK_BLOCKS), head.number)
  if (missing.size > 0) await searchByHash(settled + 1n, head.number)
  let skimmed: Promise<void> | undefined
  for (let [last, span] = [settled, BLOCKS_PER_SEARCH]; missing.size > 0; ) {
    if (last < network.deployedAt) {
      if (failure) throw failure
      return undefined
    }
    const first = max(last + 1n - span, network.deployedAt)
    try {
      // A backend that can answer for the whole range is on no fork as deep as `last`.
      await search({ fromBlock: first, toBlock: min(last + MAX_FORK_BLOCKS, head.number) })
      span = min(2n * span, BLOCKS_PER_SEARCH)
    } catch {
      signal.throwIfAborted()
      if (last - first >= RECENT_BLOCKS) {
        span = (last - first + 1n) / 2n
        continue
      }
      skimmed ??= skim(last)
      await skimmed
      if (missing.size > 0) await searchByHash(first, last)
    }
    last = first - 1n
  }
  return [...rows.flatMap(({ lists }) => lists), ...neededGrants(handles, [...found, ...grants])]
}

/** What the rules of these handles' tables let `reader` read. The executor knows each table's block. */
export async function findRows(
  ledger: Context['ledger'],
  network: Context['network'],
  head: BlockId,
  reader: Address,
  handles: List,
) {
  const ids = new Set(handles.flatMap((handle) => tableOf(handle) ?? []))
  if (ids.size === 0) return []
  const { executor } = await newestContracts(ledger, network, { blockHash: head.hash })
  if (executor !== executorsOf(network).at(-1)) return []
  const contract = { address: executor, abi: executorAbi } as const
  const find = async (id: Hex) => {
    const [, block] = await untilFound(() =>
      readContract(ledger, {
        ...contract,
        functionName: 'tableOf',
        args: [id],
        blockHash: head.hash,
      }),
    )
    if (block === 0n) return []
    const blockHash = await getAncestorHash(ledger, head, block)
    const event = { ...contract, eventName: 'TableRan', args: { id }, strict: true } as const
    const logs = await untilFound(() => getContractEvents(ledger, { ...event, blockHash }))
    const { args } = at(logs, 0)
    return [{ app: args.app, ...rowGrants(args, reader, handles) }]
  }
  return (await Promise.all([...ids].map(find))).flat()
}

const min = (a: bigint, b: bigint) => (a < b ? a : b)
const max = (a: bigint, b: bigint) => (a > b ? a : b)
