/** One action's deadline, and what it is waiting for. */

import { WaitTimeoutError } from '../errors.ts'
import type { Progress } from '../progress.ts'

export type WaitOptions = {
  /** Called whenever there is something new to wait for. */
  onProgress?: (progress: Progress) => void
  signal?: AbortSignal
  /** Two minutes by default. Time spent in the wallet does not count. */
  timeoutMs?: number
}

const DEFAULT_TIMEOUT_MS = 120_000

export class Wait {
  readonly signal: AbortSignal
  readonly #end = new AbortController()
  readonly #deadlineMs: number
  #progress: Progress = { stage: 'unreachable' }
  #reported = ''

  private constructor(private readonly options: WaitOptions) {
    this.signal = AbortSignal.any([this.#end.signal, ...(options.signal ? [options.signal] : [])])
    this.#deadlineMs = performance.now() + (options.timeoutMs ?? DEFAULT_TIMEOUT_MS)
  }

  /** Whatever `work` leaves running is aborted when it ends. */
  static async run<T>(options: WaitOptions, work: (wait: Wait) => Promise<T>) {
    const wait = new Wait(options)
    const giveUp = () => wait.#end.abort(new WaitTimeoutError(wait.#progress))
    const timer = setTimeout(giveUp, wait.leftMs)
    try {
      return await work(wait)
    } finally {
      clearTimeout(timer)
      wait.#end.abort()
    }
  }

  get leftMs() {
    return this.#deadlineMs - performance.now()
  }

  /** Whether anybody hears of progress before the deadline. */
  get isWatched() {
    return this.options.onProgress !== undefined
  }

  report(progress: Progress) {
    this.#progress = progress
    const summary = JSON.stringify(progress)
    if (summary !== this.#reported && !this.signal.aborted) this.options.onProgress?.(progress)
    this.#reported = summary
  }
}
