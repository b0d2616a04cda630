/** Asks through gateways, any of which may die, stall or lie, at the times that a {@link Hedge} gives. */

import { onAbort } from '../abort.ts'
import type { Context } from '../context.ts'
import { RequestRejectedError } from '../errors.ts'
import type { JobOptions } from '../job-queue.ts'
import { at } from '../lists.ts'
import type { Stage } from '../progress.ts'
import { Gateway, GatewayError } from './api.ts'
import { Hedge } from './hedge.ts'

/** One call to one gateway. */
export type Call = {
  gateway: Gateway
  /** Its place in the network file. */
  index: number
  /** How many other calls were open when this one began. */
  hedge: number
  onStage: (stage: Stage | 'ready') => void
  /** Names the gateway, and has later requests call it last. The call goes on. */
  blame: (reason: string) => void
  /** Has this gateway called again after a pause, as if this call had ended. It may still give the result. */
  park: () => void
}

export type Race<T> = {
  /**
   * Gives undefined if the gateway has said all that it has to say. A {@link GatewayError} counts
   * against that gateway, and any other error ends the race.
   */
  call: (call: Call) => Promise<T | undefined>
  onStage: (stage: Stage) => void
  /** Until this resolves no answer can exist, and only one gateway is troubled. */
  finality?: Promise<void>
  /** Reads can be many and long, so they take turns at calling further gateways. */
  asRead?: Pick<JobOptions, 'priority'>
  signal: AbortSignal
}

type Gateways = Pick<Context, 'gateways' | 'onFault'>

/** The first result from any gateway. The other calls are aborted, which stands their gateways down. */
export async function raceGateways<T>(context: Gateways, race: Race<T>): Promise<T> {
  const done = new AbortController()
  const signal = AbortSignal.any([race.signal, done.signal])
  signal.throwIfAborted()
  try {
    return await new Promise<T>((resolve, reject) => {
      onAbort(signal, () => reject(signal.reason))
      new Caller(context, { ...race, signal }, resolve, reject).callDue()
    })
  } finally {
    done.abort()
  }
}

class Caller<T> {
  /** Each gateway's index, by rank. */
  readonly #ranked: number[]
  readonly #hedge: Hedge
  readonly #startedMs = performance.now()
  /** By rank, the refusal with which each gateway's last call ended, once one has. */
  readonly #ends = new Map<number, string | undefined>()
  #timer?: ReturnType<typeof setTimeout>

  constructor(
    private readonly context: Gateways,
    private readonly race: Race<T>,
    private readonly resolve: (result: T) => void,
    private readonly reject: (error: unknown) => void,
  ) {
    this.#ranked = context.gateways.ranked()
    this.#hedge = new Hedge(this.#ranked.length)
    onAbort(race.signal, () => clearTimeout(this.#timer))
    this.#hedge.hold()
    const turn = race.asRead && context.gateways.turnToHedge(race.signal, race.asRead.priority)
    void Promise.all([race.finality, turn]).then(() => {
      this.#hedge.release(this.#nowMs())
      if (!race.signal.aborted) this.callDue()
    })
  }

  callDue() {
    clearTimeout(this.#timer)
    const nowMs = this.#nowMs()
    for (let next = this.#hedge.nextCall(nowMs); next; next = this.#hedge.nextCall(nowMs))
      this.#call(next.rank, next.open).catch(this.reject)
    const dueMs = this.#hedge.nextDueMs()
    if (dueMs !== undefined && !this.race.signal.aborted)
      this.#timer = setTimeout(() => this.callDue(), Math.ceil(dueMs - nowMs))
  }

  async #call(rank: number, hedge: number) {
    const [{ gateways, onFault }, index] = [this.context, at(this.#ranked, rank)]
    const gateway = new Gateway(gateways.urlOf(index), this.race.signal)
    const blame = (reason: string) => {
      gateways.demote(index)
      onFault?.({ role: 'gateway', index, reason })
    }
    const onStage: Call['onStage'] = (stage) => {
      this.#hedge.onStage(rank, stage)
      this.#report()
    }
    let isParked = false
    const park = () => {
      if (isParked) return
      isParked = true
      this.#ends.set(rank, undefined)
      this.#hedge.onEnd(rank, undefined, this.#nowMs(), Math.random())
      queueMicrotask(() => this.race.signal.aborted || this.callDue())
    }
    const outcome = await this.race
      .call({ gateway, index, hedge, onStage, blame, park })
      .catch((error) => {
        if (error instanceof GatewayError) return error
        throw error
      })
    this.race.signal.throwIfAborted()
    if (outcome !== undefined && !(outcome instanceof GatewayError)) {
      gateways.prefer(index)
      return this.resolve(outcome)
    }
    const error = outcome as GatewayError | undefined
    if (error && error.problem !== 'rate_limited') blame(error.message)
    if (!isParked) this.#onEnd(rank, error)
  }

  #onEnd(rank: number, error: GatewayError | undefined) {
    this.#ends.set(rank, error?.problem)
    // Only a wallet can make a signature that is wrong, and waiting would not mend it.
    for (const reason of ['forged', 'malformed'] as const)
      if (this.#ranked.every((_, each) => this.#ends.get(each) === reason))
        throw new RequestRejectedError(reason)
    this.#hedge.onEnd(rank, error, this.#nowMs(), Math.random())
    this.#report()
    this.callDue()
  }

  /** A page should not say that no gateway answers while one has yet to be heard from. */
  #report() {
    const stage = this.#hedge.waiting()
    if (stage !== 'unreachable' || this.#ends.size === this.#ranked.length) this.race.onStage(stage)
  }

  #nowMs() {
    return performance.now() - this.#startedMs
  }
}
