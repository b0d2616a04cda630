/**
 * Telling an endpoint that has stopped from a ledger that is idle, or from a clock that is wrong.
 * `crates/client/src/freshness.rs` does the same, and gives the reasoning.
 */

import { BlockNotFoundError, type Client } from 'viem'
import { getBlock } from 'viem/actions'
import { getNewestBlock, type NewestTag, untilFound } from './blocks.ts'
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

async function isNew(ledger: Client, blockTag: NewestTag): Promise<boolean> {
  const { timestamp } = await getBlock(ledger, { blockTag })
  return Date.now() / 1000 - Number(timestamp) <= SUSPECT_AGE_S
}

/**
 * Throws if the endpoint's final block is old, and most gateways have a later one. If its head is new,
 * all that answer must have.
 */
export async function refuseStaleLedger(ledger: Client, { gateways }: Network): Promise<void> {
  if (await isNew(ledger, 'finalized')) return
  const signal = AbortSignal.timeout(STATUS_TIMEOUT_MS)
  const said = await Promise.all(
    gateways.map(({ url }) => new Gateway(url, signal).finalized().catch(() => [])),
  )
  const heights = said.flat().sort((a, b) => b - a)
  const reach = (height = 0): Promise<void> =>
    untilFound(async () => {
      if ((await getNewestBlock(ledger, 'finalized')).number < height) throw new BehindError({})
    })
  try {
    await reach(heights[gateways.length >> 1])
  } catch (error) {
    if (!(error instanceof BehindError && (await isNew(ledger, 'latest')))) throw error
    await reach(heights.at(-1))
  }
}
