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
  #progress: Progress = { stage: 'unreachable' }
  #reported = ''

  private constructor(private readonly options: WaitOptions) {
    this.signal = AbortSignal.any([this.#end.signal, ...(options.signal ? [options.signal] : [])])
  }

  /** Whatever `work` leaves running is aborted when it ends. */
  static async run<T>(options: WaitOptions, work: (wait: Wait) => Promise<T>) {
    const wait = new Wait(options)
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
}

export async function sleep(ms: number, signal: AbortSignal) {
  signal.throwIfAborted()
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
