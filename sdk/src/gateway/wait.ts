/** One action's deadline, and what it is waiting for. */

import { onAbort } from '../abort.ts'
import { WaitTimeoutError } from '../errors.ts'
import { LEFT_OVER } from '../job-queue.ts'
import type { Progress } from '../progress.ts'
import { couldNotFindOut } from '../verdict.ts'

export type WaitOptions = {
  /** Called whenever there is something new to wait for. */
  onProgress?: (progress: Progress) => void
  signal?: AbortSignal
  /**
   * Time spent in the wallet does not count. By default it is two minutes, and then as long as the
   * ledger takes to make final what was sent in them.
   */
  timeoutMs?: number
}

/** Whether all that is on the ledger now became final. It must end by itself. */
type Finality = (signal: AbortSignal) => Promise<boolean>

const DEFAULT_TIMEOUT_MS = 120_000
const LEDGER_RETRY_MS = 500
/** About 25 days. A timer that is set for longer fires at once. */
const MAX_TIMEOUT_MS = 2 ** 31 - 1

export class Wait {
  readonly signal: AbortSignal
  readonly #end = new AbortController()
  #progress: Progress = { stage: 'unreachable' }
  #reported = ''
  /** Why the ledger is being asked again. */
  #failure?: Error
  #leftMs: number
  #stopClock = () => {}
  /** How many things the clock stands still for. */
  #pauses = 0
  /** To wait for when the time first runs out. */
  #finality?: Finality

  private constructor(
    private readonly options: WaitOptions,
    finality?: Finality,
  ) {
    if (options.timeoutMs === undefined) this.#finality = finality
    this.signal = AbortSignal.any([this.#end.signal, ...(options.signal ? [options.signal] : [])])
    this.#leftMs = Math.min(options.timeoutMs ?? DEFAULT_TIMEOUT_MS, MAX_TIMEOUT_MS)
  }

  /** Whatever `work` leaves running is aborted when it ends. */
  static async run<T>(options: WaitOptions, work: (wait: Wait) => Promise<T>, finality?: Finality) {
    const wait = new Wait(options, finality)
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
      const stopListening = onAbort(this.signal, () => reject(this.signal.reason))
      work.then(resolve, reject).finally(stopListening)
    })
  }

  /** For the checks that come first. They are brief as a rule, so only a time-out tells of them. One that gets no verdict is repeated. */
  async forLedger<T>(check: (signal: AbortSignal) => Promise<T>): Promise<T> {
    const before = this.#progress
    this.#progress = { stage: 'connecting' }
    const result = await this.#untilVerdict(check)
    this.#progress = before
    this.#failure = undefined
    return result
  }

  async #untilVerdict<T>(check: (signal: AbortSignal) => Promise<T>): Promise<T> {
    for (; ; await sleep(LEDGER_RETRY_MS, this.signal)) {
      try {
        return await this.until(check(this.signal))
      } catch (error) {
        if (!couldNotFindOut(error)) throw error
        this.#failure = error
      }
    }
  }

  /** For a block or for finality, which end by themselves. Only a `timeoutMs` that was given counts that time. */
  forChain<T>(work: Promise<T>): Promise<T> {
    if (this.options.timeoutMs === undefined) return this.#pauseFor(work)
    this.#progress = { stage: 'not_final' }
    return this.until(work)
  }

  /** The clock stands still meanwhile. */
  forWallet<T>(prompt: Promise<T>): Promise<T> {
    return this.#pauseFor(prompt)
  }

  async #pauseFor<T>(work: Promise<T>): Promise<T> {
    if (this.#pauses++ === 0) this.#stopClock()
    try {
      return await this.until(work)
    } finally {
      if (--this.#pauses === 0 && !this.signal.aborted) this.#startClock()
    }
  }

  #startClock() {
    const startedMs = performance.now()
    const timer = setTimeout(() => this.#onTimeUp(), Math.max(this.#leftMs, 0))
    this.#stopClock = () => {
      clearTimeout(timer)
      this.#leftMs -= performance.now() - startedMs
    }
  }

  #onTimeUp() {
    const [finality, startedMs] = [this.#finality, performance.now()]
    this.#finality = undefined
    if (!finality || this.#progress.stage === 'connecting')
      return this.#end.abort(new WaitTimeoutError(this.#progress, this.#failure))
    // Finality may come for many blocks at once, and the nodes answer only then. Where it is quick, they have had their time.
    const renew = (isFinal: boolean) => {
      this.#leftMs = isFinal ? Math.min(performance.now() - startedMs, DEFAULT_TIMEOUT_MS) : 0
    }
    // It fails only once the wait has ended.
    this.#pauseFor(finality(this.signal).then(renew)).catch(() => {})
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
      stopListening()
      resolve()
    }
    const timer = setTimeout(wake, ms)
    const stopListening = onAbort(signal, wake)
  })
  signal.throwIfAborted()
}
