/** Waiting for finality, which takes seconds on one chain and a quarter of an hour on another. */

import type { Client } from 'viem'
import { getNewestBlock } from './blocks.ts'
import { MAX_HOLD_MS } from './gateway/hedge.ts'
import { sleep } from './gateway/wait.ts'

const POLL_MS = 1000
/** No network is deployed on a slower chain. */
const SLOWEST_FINALITY_MS = 12 * 3_600_000
/** A ledger that shows no higher block in this many polls stands still. A device that sleeps makes none. */
const STANDSTILL_POLLS = 120

/**
 * Whether the block that is the newest now became final. It is false once the ledger stands still, or
 * takes longer than any may. No gateway is asked, so none can make a reader wait longer, or give up sooner.
 */
export async function untilHeadIsFinal(ledger: Client, signal: AbortSignal): Promise<boolean> {
  const heights: { wanted?: bigint; latest: bigint; final: bigint } = { latest: -1n, final: -1n }
  let [stillPolls, isAsking] = [0, false]
  const ask = async () => {
    isAsking = true
    try {
      const { number } = await getNewestBlock(ledger, 'latest')
      heights.wanted ??= number
      if (number > heights.latest) [heights.latest, stillPolls] = [number, 0]
      heights.final = (await getNewestBlock(ledger, 'finalized')).number
    } catch {
      // A call that fails is as good as one that finds no new block.
    }
    isAsking = false
  }
  for (let polls = 0; polls * POLL_MS < SLOWEST_FINALITY_MS; polls++) {
    // Not awaited, since a wallet's transport has no time-out.
    if (!isAsking) void ask()
    await sleep(POLL_MS, signal)
    if (heights.wanted !== undefined && heights.final >= heights.wanted) return true
    if (++stillPolls >= STANDSTILL_POLLS) break
  }
  return false
}

/** For each block that has yet to become final, up to a whole poll. */
const POLL_PER_BLOCK_MS = 250

/** Resolves when `block` is final, or the ledger fails to say, or after eight seconds. */
export function brieflyUntilFinal(
  ledger: Client,
  block: bigint,
  signal: AbortSignal,
): Promise<void> {
  const over = new AbortController()
  const either = AbortSignal.any([signal, over.signal])
  const poll = async (): Promise<void> => {
    const final = await Promise.race([getNewestBlock(ledger, 'finalized'), sleep(POLL_MS, either)])
    if (!final || final.number >= block) return
    await sleep(Math.min(POLL_PER_BLOCK_MS * Number(block - final.number), POLL_MS), either)
    return poll()
  }
  return Promise.race([poll(), sleep(MAX_HOLD_MS, either)])
    .catch(() => {})
    .finally(() => over.abort())
}
