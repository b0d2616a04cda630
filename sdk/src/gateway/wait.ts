/** Waiting for something through gateways, any of which may die, stall or lie. */

import type { Context } from '../context.ts'
import { RequestRejectedError, WaitTimeoutError } from '../errors.ts'
import type { Progress, Stage } from '../progress.ts'
import { Gateway, GatewayError } from './api.ts'

export type WaitOptions = {
  /** Called whenever there is something new to wait for. */
  onProgress?: (progress: Progress) => void
  signal?: AbortSignal
  /** Two minutes by default. Time spent in the wallet does not count. */
  timeoutMs?: number
}

const DEFAULT_TIMEOUT_MS = 120_000
/** A gateway may say "not yet" for ever, so none keeps a wait to itself for longer than this. */
const TURN_MS = 12_000
/** No gateway can make a client call faster than this. */
const MIN_CALL_GAP_MS = 250
const RETRY_MS = 1000

const STAGE_OF_PROBLEM: Record<string, Stage> = {
  rate_limited: 'rate_limited',
  not_final: 'not_final',
  too_few_key_nodes: 'too_few_key_nodes',
}

/** One action's deadline, and what it is waiting for. */
export class Wait {
  readonly signal: AbortSignal
  readonly #end = new AbortController()
  #progress: Progress = { stage: 'unreachable' }
  #reported = ''

  private constructor(
    private readonly context: Context,
    private readonly options: WaitOptions,
  ) {
    this.signal = AbortSignal.any([this.#end.signal, ...(options.signal ? [options.signal] : [])])
  }

  /** Whatever `work` leaves running is aborted when it ends. */
  static async run<T>(context: Context, options: WaitOptions, work: (wait: Wait) => Promise<T>) {
    const wait = new Wait(context, options)
    const giveUp = () => wait.#end.abort(new WaitTimeoutError(wait.#progress))
    const timer = setTimeout(giveUp, options.timeoutMs ?? DEFAULT_TIMEOUT_MS)
    try {
      return await work(wait)
    } finally {
      clearTimeout(timer)
      wait.#end.abort()
    }
  }

  report(progress: Progress) {
    this.#progress = progress
    const summary = JSON.stringify(progress)
    if (summary !== this.#reported && !this.signal.aborted) this.options.onProgress?.(progress)
    this.#reported = summary
  }

  /**
   * Repeats `step` until it returns something. A step that throws a {@link GatewayError} goes to
   * the next gateway, and any other error ends the wait.
   */
  async until<T>(step: (gateway: Gateway) => Promise<T | undefined>): Promise<T> {
    const { network, preferred, onFault } = this.context
    let index = preferred.gateway
    let turnEndsMs = Date.now() + TURN_MS
    let failures: GatewayError[] = []
    for (;;) {
      this.signal.throwIfAborted()
      const startedMs = Date.now()
      try {
        const result = await step(new Gateway(network.gateways[index]?.url ?? '', this.signal))
        if (result !== undefined) {
          preferred.gateway = index
          return result
        }
        failures = []
        await this.#sleep(startedMs + MIN_CALL_GAP_MS - Date.now())
        if (Date.now() < turnEndsMs) continue
      } catch (error) {
        if (!(error instanceof GatewayError)) throw error
        onFault?.({ role: 'gateway', index, reason: error.message })
        failures.push(error)
        if (failures.length === network.gateways.length) await this.#afterRound(failures.splice(0))
      }
      index = (index + 1) % network.gateways.length
      turnEndsMs = Date.now() + TURN_MS
    }
  }

  /** Every gateway has failed in a row. */
  async #afterRound(failures: GatewayError[]) {
    for (const reason of ['forged', 'malformed'] as const)
      if (failures.every(({ problem }) => problem === reason))
        throw new RequestRejectedError(reason)
    const [stage = 'unreachable'] = failures.flatMap(({ problem = '' }) =>
      Object.hasOwn(STAGE_OF_PROBLEM, problem) ? (STAGE_OF_PROBLEM[problem] ?? []) : [],
    )
    this.report({ stage })
    // At random, so that a crowd that was turned away together does not come back together.
    await this.#sleep(RETRY_MS * (0.5 + Math.random()))
  }

  #sleep(ms: number): Promise<void> {
    return new Promise((resolve) => setTimeout(resolve, Math.max(ms, 0)))
  }
}
