/** One action's deadline, and what it is waiting for. */

import { WaitTimeoutError } from '../errors.ts'
import { LEFT_OVER } from '../job-queue.ts'
import type { Progress } from '../progress.ts'

export type WaitOptions = {
  /** Called whenever there is something new to wait for. */
  onProgress?: (progress: Progress) => void
  signal?: AbortSignal
  /** Two minutes by default. Time spent in the wallet does not count. */
  timeoutMs?: number
}

const DEFAULT_TIMEOUT_MS = 120_000
/** About 25 days. A timer that is set for longer fires at once. */
const MAX_TIMEOUT_MS = 2 ** 31 - 1

export class Wait {
  readonly signal: AbortSignal
  readonly #end = new AbortController()
  #progress: Progress = { stage: 'unreachable' }
  #reported = ''
  #leftMs: number
  #stopClock = () => {}
  /** How many prompts of the wallet are open. */
  #prompts = 0

  private constructor(private readonly options: WaitOptions) {
    this.signal = AbortSignal.any([this.#end.signal, ...(options.signal ? [options.signal] : [])])
    this.#leftMs = Math.min(options.timeoutMs ?? DEFAULT_TIMEOUT_MS, MAX_TIMEOUT_MS)
  }

  /** Whatever `work` leaves running is aborted when it ends. */
  static async run<T>(options: WaitOptions, work: (wait: Wait) => Promise<T>) {
    const wait = new Wait(options)
    wait.#startClock()
    try {
      return await work(wait)
    } finally {
      wait.#stopClock()
      wait.#end.abort(LEFT_OVER)
    }
  }

  /** For work that cannot be aborted, such as a call to the ledger. It is left behind when the wait ends. */
  until<T>(work: Promise<T>): Promise<T> {
    return new Promise((resolve, reject) => {
      const leave = () => reject(this.signal.reason)
      if (this.signal.aborted) leave()
      this.signal.addEventListener('abort', leave)
      work.then(resolve, reject).finally(() => this.signal.removeEventListener('abort', leave))
    })
  }

  /** For the checks that come first. They are brief as a rule, so only a time-out tells of them. */
  async forLedger<T>(check: (signal: AbortSignal) => Promise<T>): Promise<T> {
    const before = this.#progress
    this.#progress = { stage: 'connecting' }
    const result = await this.until(check(this.signal))
    this.#progress = before
    return result
  }

  /** The clock stands still meanwhile. */
  async forWallet<T>(prompt: Promise<T>): Promise<T> {
    if (this.#prompts++ === 0) this.#stopClock()
    try {
      return await this.until(prompt)
    } finally {
      if (--this.#prompts === 0 && !this.signal.aborted) this.#startClock()
    }
  }

  #startClock() {
    const startedMs = performance.now()
    const giveUp = () => this.#end.abort(new WaitTimeoutError(this.#progress))
    const timer = setTimeout(giveUp, Math.max(this.#leftMs, 0))
    this.#stopClock = () => {
      clearTimeout(timer)
      this.#leftMs -= performance.now() - startedMs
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
