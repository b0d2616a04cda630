/**
 * Telling an endpoint that has stopped from a ledger that is idle, or from a clock that is wrong.
 * `crates/client/src/freshness.rs` does the same, and gives the reasoning.
 */

import { BlockNotFoundError, type Client } from 'viem'
import { getBlock } from 'viem/actions'
import { getNewestBlock, untilFound } from './blocks.ts'
import { Gateway } from './gateway/api.ts'
import type { Network } from './network.ts'

/** For a block that is younger, the word of any one gateway is enough. */
const SUSPECT_AGE_S = 20
const STATUS_TIMEOUT_MS = 2000

/** It is no verdict, so a wait asks again. */
class BehindError extends BlockNotFoundError {
  override shortMessage = "The ledger's endpoint is behind, so what it shows may be out of date."
  override message = this.shortMessage
}

const isNew = ({ timestamp }: { timestamp: bigint }): boolean =>
  Date.now() / 1000 - Number(timestamp) <= SUSPECT_AGE_S

/**
 * Throws if most gateways have a later final block than the endpoint. If its head is new, all that
 * answer must have. A caller that `polls` spares the gateways until that block is 20 s old.
 */
export async function refuseStaleLedger(
  ledger: Client,
  { gateways }: Network,
  { polls = false } = {},
): Promise<void> {
  const readFinal = () => getBlock(ledger, { blockTag: 'finalized' })
  if (polls && isNew(await readFinal())) return
  const signal = AbortSignal.timeout(STATUS_TIMEOUT_MS)
  const said = gateways.map(({ url }) => new Gateway(url, signal).finalized())
  const first = await Promise.any(said).catch(() => undefined)
  if (first === undefined) return
  const block = await readFinal()
  if (isNew(block) && first <= block.number) return

  const answers = await Promise.all(said.map((height) => height.catch(() => [])))
  const heights = answers.flat().sort((a, b) => b - a)
  if (isNew(block) && heights.some((height) => height <= block.number)) return
  const reach = (height = 0): Promise<void> =>
    untilFound(async () => {
      if ((await getNewestBlock(ledger, 'finalized')).number < height) throw new BehindError({})
    })
  try {
    await reach(heights[gateways.length >> 1])
  } catch (error) {
    if (!(error instanceof BehindError && isNew(await getBlock(ledger)))) throw error
    await reach(heights.at(-1))
  }
}
