/**
 * Decides when one request calls each gateway. No IO, and no clock or randomness of its own. The Rust
 * client has the same class, and both replay `vectors/hedge.json`.
 *
 * A gateway's "still computing" cannot be checked, so nothing that a gateway says earns it time. The
 * next one is called after a fixed head start, and the earlier calls stay open. A call has no time-out
 * of its own, so a long wait ends with three gateways asked once. The head start counts from the moment
 * at which an answer could exist, if the reader knows that from the ledger.
 */

import { at, times } from '../lists.ts'
import type { Stage } from '../progress.ts'
import type { GatewayError } from './api.ts'

/** Gateways space their own work by the same step. Two bad ones cost twice this. */
export const HEAD_START_MS = 300
/** A reader's endpoint may lag, and its older reads may never end. Neither keeps it from the other gateways for longer. */
export const MAX_HOLD_MS = 8000
/**
 * Between the first two calls to one gateway. Each further pause is half as long again, so after an
 * outage a reader is back within about half of its length.
 */
const FIRST_PAUSE_MS = 200
const GROWTH = 1.5
/** This also bounds what a gateway can ask for. One that lies keeps a reader from nobody but itself. */
const MAX_PAUSE_MS = 30_000
/**
 * One more than may be bad. While so many have a call or have asked for patience, the network is more
 * likely to be slow, and each further gateway is called only after the longest pause.
 */
const ENOUGH_GATEWAYS = 3

type Gateway = {
  /** Undefined while a call is open. */
  dueMs?: number
  calledMs: number
  pauseMs: number
  /** What it last said, unless its call has since failed. */
  waiting?: Stage
}

/** Gateways are named by their rank, in the order in which they are first called. Times count from the start. */
export class Hedge {
  readonly #gateways: Gateway[]
  /** How many have been called. */
  #started = 0
  #isHeld = false

  constructor(gateways: number) {
    this.#gateways = times(gateways, () => ({ calledMs: 0, pauseMs: FIRST_PAUSE_MS }))
    this.#scheduleRest(0)
  }

  /** Until the release, a further gateway is called only when no call is open. */
  hold() {
    this.#isHeld = true
  }

  /** The head start counts from now. */
  release(nowMs: number) {
    this.#isHeld = false
    this.#scheduleRest(nowMs + HEAD_START_MS)
  }

  nextDueMs(): number | undefined {
    const dues = this.#callable().flatMap(({ dueMs }) => dueMs ?? [])
    return dues.length > 0 ? Math.min(...dues) : undefined
  }

  /** A gateway to call now, and how many other calls are open. */
  nextCall(nowMs: number): { rank: number; open: number } | undefined {
    const rank = this.#callable().findIndex(({ dueMs }) => dueMs !== undefined && dueMs <= nowMs)
    if (rank < 0) return undefined
    const open = this.#gateways.filter(({ dueMs }) => dueMs === undefined).length
    Object.assign(at(this.#gateways, rank), { dueMs: undefined, calledMs: nowMs })
    if (rank === this.#started) {
      this.#started++
      this.#scheduleRest(nowMs + HEAD_START_MS)
    }
    return { rank, open }
  }

  onStage(rank: number, stage: Stage | 'ready') {
    at(this.#gateways, rank).waiting = stage === 'ready' ? 'too_few_key_nodes' : stage
  }

  /**
   * A call has ended without a result. `jitter` is a random number from 0 to 1, so that a crowd which
   * was sent away together does not come back together.
   */
  onEnd(rank: number, error: GatewayError | undefined, nowMs: number, jitter: number) {
    const gateway = at(this.#gateways, rank)
    const limit = error?.problem === 'rate_limited' ? error : undefined
    const askedMs = Math.min(limit?.retryAfterMs ?? 0, MAX_PAUSE_MS)
    const pauseMs = Math.max(gateway.calledMs + gateway.pauseMs - nowMs, askedMs, FIRST_PAUSE_MS)
    const isFirstEnd = gateway.pauseMs === FIRST_PAUSE_MS
    gateway.waiting = limit && 'rate_limited'
    // Refusing costs a gateway too. So a reader whom all keep away calls one in each longest pause, and not each.
    const full = this.#gateways.filter(({ waiting }) => waiting === 'rate_limited').length
    const isCrowded =
      limit && Math.max(askedMs, gateway.pauseMs) === MAX_PAUSE_MS && full >= ENOUGH_GATEWAYS
    gateway.dueMs =
      nowMs + pauseMs * (isCrowded ? ENOUGH_GATEWAYS : 1) * (1 + jitter * (GROWTH - 1))
    gateway.pauseMs = Math.min(gateway.pauseMs * GROWTH, MAX_PAUSE_MS)
    if (isFirstEnd) this.#scheduleRest(nowMs)
  }

  /** The word of the first gateway that has given a stage. A dead one must not hide the others'. */
  waiting(): Stage {
    const words = this.#gateways.flatMap(({ waiting }) => waiting ?? [])
    return words.find((word) => word !== 'rate_limited') ?? words[0] ?? 'unreachable'
  }

  #callable() {
    const isWaiting = this.#isHeld && this.#gateways.some(({ dueMs }) => dueMs === undefined)
    return isWaiting ? this.#gateways.slice(0, this.#started) : this.#gateways
  }

  #scheduleRest(soonestMs: number) {
    const isBusy = ({ dueMs, waiting }: Gateway) =>
      dueMs === undefined || waiting === 'rate_limited'
    const areEnough =
      this.#gateways.slice(0, this.#started).filter(isBusy).length >= ENOUGH_GATEWAYS
    const firstMs = soonestMs + (areEnough ? MAX_PAUSE_MS : 0)
    for (const [turn, gateway] of this.#gateways.slice(this.#started).entries())
      gateway.dueMs = firstMs + HEAD_START_MS * turn
  }
}
