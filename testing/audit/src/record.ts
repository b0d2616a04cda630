/** All that one run sent, got back and did. The verdict is a function of this alone. */

import type { Address, Hex } from 'viem'

/** Milliseconds since the run began. All times are read from one clock. */
export const now = () => Math.round(performance.now())

export type Log = { address: Address; topics: Hex[]; data: Hex; block: number; tx: Hex }
export type Vote = { handle: Hex; digest: Hex }

/** What a replica calls final, and what would be final if all that it has logged were committed. */
export type Heights = { finalized: number; ceiling: number }
/** By seat, the replies of all replicas to calls that were made at one moment. Null if a call failed. */
export type Survey = { askedMs: number; heights: (Heights | null)[] }

/** Shares that a key node gave out, to the intruder or through a gateway. */
export type Release = {
  request: Hex
  keyNode: number
  /** What the key node was asked. A gateway does not say. */
  way: 'ledger' | 'direct' | 'either'
  /** The block that it said was final. A gateway does not pass that on. */
  block?: number
  epoch: number
  digests: Hex[]
  ms: number
}

export type Read = {
  reader: Address | 'anyone'
  handles: Hex[]
  /** `either`: a reorganization could still take the grant away. */
  expect: 'values' | 'denial' | 'either'
  startMs: number
  endMs?: number
  request?: Hex
  values?: string[]
  signatures?: Hex
  error?: string
  /** When the SDK had been handed untampered lines with the answers of nine key nodes. */
  enoughMs?: number
  /** When it first found a key node's answer wrong. */
  accusedMs?: number
}

/** While it lasts, too few of `role` are in reach for anything new to be accepted, or opened. A backlog only delays. */
export type Outage = {
  role: 'operators' | 'keyNodes' | 'backlog'
  fromMs: number
  toMs: number
  firstBlock: number
  lastBlock: number
  /** The batches that had checkpoints as it ended. The final ledger cannot tell: a reorganization may move a later one into its blocks. */
  recorded: number[]
}

export function emptyRecord(seed: number, commit: string) {
  return {
    seed,
    commit,
    network: {
      chainId: 0,
      contracts: {} as {
        [name in 'committees' | 'executor' | 'decryption' | 'checkpoints' | 'probe']: Address
      },
      operators: [] as Address[],
      keyNodes: [] as Address[],
      /** By key node, the seat of the ledger node that it reads. */
      seats: [] as number[],
      /** By the key nodes' epoch. The members above are those of epoch 0. */
      publicKeys: {} as { [epoch: number]: Hex },
    },

    inputs: [] as { hash: Hex; sender: Address; limbs: number; value: string }[],
    /** Handles that cannot have existed, on any fork, before this time. */
    fresh: [] as { handle: Hex; ms: number }[],
    transactions: [] as { hash: Hex; ms: number; resent: boolean; seenMs?: number }[],
    /** Requests for the ledger, and reads under permits. `valid` is about the signature and the expiry. */
    requests: {} as {
      [id: Hex]: { reader: Address; handles: Hex[]; ms: number; valid: boolean; isPermit?: boolean }
    },
    reads: [] as Read[],

    releases: [] as Release[],
    /** Answers that an impostor made, once the honest key node `source` had given it its own. */
    forged: [] as { request: Hex; keyNode: number; source: number; ms: number }[],
    /** A key node's word that a final block does not hold a request. */
    disavowals: [] as { request: Hex; keyNode: number; block: number }[],
    /** The intruder's requests as they were seen in blocks, which may have been abandoned since. */
    inclusions: [] as { request: Hex; block: number; allowed: boolean }[],
    /** The shared requests that the intruder asked every key node for, and when. */
    sharedWants: [] as { request: Hex; block: number }[],
    /** Claims that no key node may sign. */
    badClaims: [] as { request: Hex; keyNode: number; signed: boolean }[],
    votes: [] as (Vote & { operator: number })[],
    finality: [] as { node: string; askedMs: number; block: number; hash: Hex }[],
    /** With replicas, one at the moment of each poll of seat 0, and more while that poll is unanswered. */
    surveys: [] as Survey[],

    faults: [] as { ms: number; what: string; nodes: string[] }[],
    outages: [] as Outage[],
    /** The moments at which the gateways' streams were cut, or one of their ends was killed. */
    breaks: [] as { what: string; ms: number }[],
    returns: [] as { node: string; finalizedAtStart: number; headWhenReady: number }[],
    /** How much of the settled past a returning node did not know when it first answered. */
    firstReplies: [] as { node: string; unknown: number }[],
    tamperedReplies: 0,
    liars: [] as string[],
    accused: [] as string[],
    /** Times in which nine answers could not be had without a liar's. */
    liarsNeeded: [] as { fromMs: number; toMs: number }[],
    /** Nodes that ended by themselves or never came back, and faults that could not be played. */
    mishaps: [] as string[],

    blocks: [] as { hash: Hex; parent: Hex; transactions: Hex[] }[],
    logs: [] as Log[],
    checkpointCalls: {} as { [tx: Hex]: Hex },
    manifests: {} as { [batch: number]: Vote[] },
    /** What an operator could not show at the end, or showed differently from the others. */
    gaps: [] as string[],
    filesWithPlaintext: [] as string[],
  }
}

export type RunRecord = ReturnType<typeof emptyRecord>
