/**
 * Telling an endpoint that has stopped from a ledger that is idle, or from a clock that is wrong.
 * `crates/client/src/freshness.rs` does the same, and gives the reasoning.
 */

import { BlockNotFoundError, type Client } from 'viem'
import { getBlock } from 'viem/actions'
import { getNewestBlock, untilFound } from './blocks.ts'
import { untilHeadIsFinal } from './finality.ts'
import { Gateway } from './gateway/api.ts'
import { sleep } from './gateway/wait.ts'
import type { Network } from './network.ts'

/** For a block that is younger, the word of any one gateway is enough. */
const SUSPECT_AGE_S = 20
const STATUS_TIMEOUT_MS = 2000
const CATCH_UP_POLL_MS = 1000

/** The endpoint's final block. Whatever is read afterwards includes all that it had. */
export type AsOf = {
  block: bigint
  time: Date
  /** A later height that the gateways hold final. The endpoint has that block, and has not heard so yet. */
  finalElsewhere?: bigint
}

/** The latest `finalElsewhere` of each client. */
const awaited = new WeakMap<Client['request'], bigint>()

/** It is no verdict, so a wait asks again. */
class BehindError extends BlockNotFoundError {
  override shortMessage = "The ledger's endpoint is behind, so what it shows may be out of date."
  override message = this.shortMessage
}

const isNew = ({ timestamp }: { timestamp: bigint }): boolean =>
  Date.now() / 1000 - Number(timestamp) <= SUSPECT_AGE_S

/**
 * As of when the endpoint's figures hold. It throws if the endpoint lacks blocks that most gateways hold
 * final. If its head is new, all that answer must. A caller that `polls` spares the gateways until the
 * final block is 20 s old.
 */
export async function getAsOf(
  ledger: Client,
  { gateways }: Network,
  { polls = false } = {},
): Promise<AsOf> {
  const readFinal = () => getBlock(ledger, { blockTag: 'finalized' })
  const asOf = ({ number, timestamp }: { number: bigint; timestamp: bigint }): AsOf => ({
    block: number,
    time: new Date(1000 * Number(timestamp)),
  })
  const polled = polls ? await readFinal() : undefined
  if (polled && isNew(polled)) return asOf(polled)
  const signal = AbortSignal.timeout(STATUS_TIMEOUT_MS)
  const said = gateways.map(({ url }) => new Gateway(url, signal).finalized())
  const first = await Promise.any(said).catch(() => undefined)
  let block = await readFinal()
  if (first === undefined || (isNew(block) && first <= block.number)) return asOf(block)

  const answers = await Promise.all(said.map((height) => height.catch(() => [])))
  const heights = answers.flat().sort((a, b) => b - a)
  const [most = 0, all = 0] = [heights[gateways.length >> 1], heights.at(-1)]
  if (isNew(block) && all <= block.number) return asOf(block)
  // Behind a load balancer, the next call may reach a backend that is further.
  return untilFound(async () => {
    if (block.number < most) block = await readFinal()
    if (block.number >= most) return asOf(block)
    const head = await getBlock(ledger)
    const reached = BigInt(isNew(head) ? Math.min(most, all) : most)
    if (head.number < reached) throw new BehindError({})
    if (block.number >= reached) return asOf(block)
    awaited.set(ledger.request, reached)
    return { ...asOf(block), finalElsewhere: reached }
  })
}

/** For before a change. Waits until the endpoint holds final what `getAsOf` has found to be so elsewhere. */
export async function untilCaughtUp(ledger: Client, signal: AbortSignal): Promise<void> {
  const height = awaited.get(ledger.request)
  if (height === undefined) return
  const over = new AbortController()
  const either = AbortSignal.any([signal, over.signal])
  let hasHope = true
  // It ends once the ledger stands still.
  untilHeadIsFinal(ledger, either).then(
    (isFinal) => {
      hasHope = isFinal
    },
    () => {},
  )
  try {
    while ((await getNewestBlock(ledger, 'finalized')).number < height) {
      if (!hasHope) throw new BehindError({})
      await sleep(CATCH_UP_POLL_MS, either)
    }
    if (awaited.get(ledger.request) === height) awaited.delete(ledger.request)
  } finally {
    over.abort()
  }
}

/** Throws unless the endpoint's final block is as late as the gateways'. */
export async function refuseStaleLedger(...question: Parameters<typeof getAsOf>): Promise<void> {
  if ((await getAsOf(...question)).finalElsewhere !== undefined) throw new BehindError({})
}
