/** What an action is waiting for. */

export type Stage =
  | 'connecting'
  | 'signing'
  | 'searching'
  | 'queued'
  | 'not_final'
  | 'computing'
  | 'too_few_key_nodes'
  | 'rate_limited'
  | 'unreachable'
  | 'opening'
  | 'attesting'
  | 'checkpointing'

/** Stages come from gateways and are for display. Nothing that an action returns rests on them. */
export type Progress = {
  stage: Stage
  /** How many key nodes' shares have been verified, and how many it takes. */
  shares?: { have: number; need: number }
}

const DESCRIPTIONS: Record<Stage, string> = {
  connecting: 'Waiting for the ledger to answer',
  signing: 'Waiting for your signature',
  searching: "Searching the ledger for this account's grants",
  queued: 'Waiting for a turn at a gateway, or a place in a block',
  not_final: 'Waiting for the block to become final',
  computing: 'Waiting for the operators to compute and agree',
  too_few_key_nodes: 'Waiting for more key nodes to answer',
  rate_limited: 'The gateways are limiting requests from this account',
  unreachable: 'No gateway is giving a usable answer',
  opening: 'Checking the shares and decoding',
  attesting: 'Waiting for the key nodes to sign the value',
  checkpointing: 'Waiting for the checkpoint to be recorded on the ledger',
}

/** A phrase that can be shown to a user as it is. */
export function describeProgress({ stage, shares }: Progress): string {
  const counted = shares && stage === 'too_few_key_nodes'
  return DESCRIPTIONS[stage] + (counted ? ` (${shares.have} of the ${shares.need} needed)` : '')
}
