/**
 * Asking through gateways, any of which may die, stall or lie.
 *
 * A gateway's "still computing" cannot be checked, so nothing that a gateway says earns it time.
 * The next one is called after a fixed head start, and the earlier calls stay open.
 */

import type { Context } from '../context.ts'
import { RequestRejectedError } from '../errors.ts'
import type { Stage } from '../progress.ts'
import { Gateway, GatewayError } from './api.ts'

/** Gateways space their own work by the same step. Two bad ones cost twice this. */
export const HEAD_START_MS = 300
/** For calls that a gateway does not hold. Three gateways then take turns evenly. */
const DEFAULT_GAP_MS = 3 * HEAD_START_MS
/** After a failure. It doubles with each in a row. */
const FIRST_PAUSE_MS = 250
const MAX_PAUSE_MS = 2000

const STAGE_OF_PROBLEM = new Map<string | undefined, Stage>([
  ['rate_limited', 'rate_limited'],
  ['not_final', 'not_final'],
  ['too_few_key_nodes', 'too_few_key_nodes'],
])

export type Errand<T> = {
  /**
   * One call to one gateway, for which `standby()` others come first. A {@link GatewayError} counts
   * against that gateway, and any other error ends the errand.
   */
  step: (gateway: Gateway, standby: () => number) => Promise<{ result: T } | { stage: Stage }>
  /** The least time between two calls to one gateway, so that none can make a client spin. */
  gapMs?: number
  onStage: (stage: Stage) => void
  signal: AbortSignal
}

/** An errand's dealings with one gateway. `last` is what came of its last call. */
type Link = { index: number; failures: number; last?: Stage | GatewayError }

type Gateways = Pick<Context, 'gateways' | 'onFault'>

/** The first result from any gateway. The other calls are aborted, which stands their gateways down. */
export async function hedge<T>(context: Gateways, errand: Errand<T>): Promise<T> {
  const done = new AbortController()
  const signal = AbortSignal.any([errand.signal, done.signal])
  signal.throwIfAborted()
  try {
    return await new Promise<T>((resolve, reject) => {
      signal.addEventListener('abort', () => reject(signal.reason))
      new Hedge(context, { ...errand, signal }, (end) => end.then(resolve, reject)).startNext()
    })
  } finally {
    done.abort()
  }
}

class Hedge<T> {
  readonly #unstarted: number[]
  /** In the order in which they were started. */
  readonly #links: Link[] = []
  #headStart?: ReturnType<typeof setTimeout>

  constructor(
    private readonly context: Gateways,
    private readonly errand: Errand<T>,
    private readonly race: (end: Promise<T>) => void,
  ) {
    this.#unstarted = context.gateways.ranked()
    errand.signal.addEventListener('abort', () => clearTimeout(this.#headStart))
  }

  startNext() {
    clearTimeout(this.#headStart)
    const index = this.#unstarted.shift()
    if (index === undefined) return
    const link = { index, failures: 0 }
    this.#links.push(link)
    this.#headStart = setTimeout(() => this.startNext(), HEAD_START_MS)
    this.race(this.#poll(link))
  }

  async #poll(link: Link): Promise<T> {
    const { step, gapMs = DEFAULT_GAP_MS, onStage, signal } = this.errand
    const gateway = new Gateway(this.context.gateways.urlOf(link.index), signal)
    for (;;) {
      const startedMs = performance.now()
      const outcome = await step(gateway, () => this.#standby(link)).catch((error: unknown) => {
        if (error instanceof GatewayError) return error
        throw error
      })
      signal.throwIfAborted()
      if ('result' in outcome) {
        this.context.gateways.prefer(link.index)
        return outcome.result
      }
      let pauseMs = startedMs + gapMs - performance.now()
      if (outcome instanceof GatewayError) pauseMs = this.#fail(link, outcome)
      else Object.assign(link, { failures: 0, last: outcome.stage })
      const stage = this.#stage()
      if (stage) onStage(stage)
      await sleep(pauseMs, signal)
    }
  }

  /** A gateway that has failed comes back behind all the others. */
  #standby(link: Link): number {
    const ahead = link.failures > 0 ? this.#links : this.#links.slice(0, this.#links.indexOf(link))
    return ahead.filter(({ failures }) => failures === 0).length
  }

  /** Returns how long to leave the gateway alone. */
  #fail(link: Link, error: GatewayError): number {
    const backoffMs = FIRST_PAUSE_MS * 2 ** link.failures
    Object.assign(link, { failures: link.failures + 1, last: error })
    this.context.gateways.demote(link.index)
    this.context.onFault?.({ role: 'gateway', index: link.index, reason: error.message })
    if (link.failures === 1) this.startNext()
    for (const reason of ['forged', 'malformed'] as const)
      if (this.#links.every(({ last }) => last instanceof GatewayError && last.problem === reason))
        throw new RequestRejectedError(reason)
    return Math.min(Math.max(backoffMs, error.retryAfterMs ?? 0), MAX_PAUSE_MS)
  }

  /** The word of the first gateway that has given a stage. A dead one must not hide the others'. */
  #stage(): Stage | undefined {
    const outcomes = this.#links.map(({ last }) => last)
    const stage = outcomes.find((last) => typeof last === 'string')
    if (stage || !outcomes.every((last) => last instanceof GatewayError)) return stage
    const [refusal] = outcomes.flatMap(({ problem }) => STAGE_OF_PROBLEM.get(problem) ?? [])
    return refusal ?? 'unreachable'
  }
}

async function sleep(ms: number, signal: AbortSignal) {
  signal.throwIfAborted()
  if (ms <= 0) return
  await new Promise<void>((resolve) => {
    const wake = () => {
      clearTimeout(timer)
      signal.removeEventListener('abort', wake)
      resolve()
    }
    const timer = setTimeout(wake, ms)
    signal.addEventListener('abort', wake)
  })
  signal.throwIfAborted()
}
