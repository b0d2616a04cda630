/**
 * Telling an endpoint that has stopped from a ledger that is idle, or from a clock that is wrong.
 * `crates/client/src/freshness.rs` does the same, and gives the reasoning.
 */

import { BlockNotFoundError, type Client } from 'viem'
import { getBlock } from 'viem/actions'
import { getNewestBlock, untilFound } from './blocks.ts'
import { Gateway } from './gateway/api.ts'
import type { Network } from './network.ts'

/** Nobody is asked about a final block that is younger. */
const SUSPECT_AGE_S = 20
const STATUS_TIMEOUT_MS = 2000

/** It is no verdict, so a wait asks again. */
class BehindError extends BlockNotFoundError {
  override shortMessage = "The ledger's endpoint is behind, so what it shows may be out of date."
  override message = this.shortMessage
}

/** Throws if the endpoint's final block is old, and most gateways have a later one. */
export async function refuseStaleLedger(ledger: Client, { gateways }: Network): Promise<void> {
  const { timestamp } = await getBlock(ledger, { blockTag: 'finalized' })
  if (Date.now() / 1000 - Number(timestamp) <= SUSPECT_AGE_S) return
  const signal = AbortSignal.timeout(STATUS_TIMEOUT_MS)
  const heights = await Promise.all(
    gateways.map(({ url }) => new Gateway(url, signal).finalized().catch(() => 0)),
  )
  const reached = heights.sort((a, b) => b - a)[heights.length >> 1] ?? 0
  await untilFound(async () => {
    if ((await getNewestBlock(ledger, 'finalized')).number < reached) throw new BehindError({})
  })
}
