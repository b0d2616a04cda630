/** The jobs that wait for a thread, in an order that keeps opening reads when there are too many. */

/** An urgent job goes ahead of those that have not begun. */
export type Priority = 'urgent'

export type JobOptions = {
  priority?: Priority
  /** The caller's. Jobs that share it are parts of one action, and are dropped when it aborts. */
  signal?: AbortSignal
}

/** The reason with which an action that has ended aborts what is left of it. Nobody has given up. */
export const LEFT_OVER = new DOMException('The action has ended.', 'AbortError')

type Entry<Thread> = JobOptions & {
  start: (thread: Thread) => void
  drop: (reason: unknown) => void
}

/**
 * Jobs go in order of arrival until a caller gives up while it waits. From then until the queue is
 * empty the newest goes first, since the oldest would time out halfway. Either way, an action that
 * has begun goes ahead of those that have not, so that the work already spent on it is not lost.
 */
export class JobQueue<Thread> {
  #entries: Entry<Thread>[] = []
  #isOverloaded = false
  readonly #watched = new WeakSet<AbortSignal>()
  readonly #begun = new WeakSet<AbortSignal>()

  /** Resolves with the thread that the job may use. */
  add(options: JobOptions): Promise<Thread> {
    const { signal } = options
    if (signal && !this.#watched.has(signal)) {
      this.#watched.add(signal)
      signal.addEventListener('abort', () => this.#dropAll(signal))
    }
    return new Promise((start, drop) => this.#entries.push({ ...options, start, drop }))
  }

  /** Gives the thread to the next job, if there is one. */
  offer(thread: Thread): boolean {
    const urgent = this.#entries.filter(({ priority }) => priority)
    const eligible = urgent.length > 0 ? urgent : this.#entries
    const next =
      eligible.find(({ signal }) => signal && this.#begun.has(signal)) ??
      eligible.at(this.#isOverloaded ? -1 : 0)
    if (!next) {
      this.#isOverloaded = false
      return false
    }
    this.#entries.splice(this.#entries.indexOf(next), 1)
    if (next.signal) this.#begun.add(next.signal)
    next.start(thread)
    return true
  }

  #dropAll(signal: AbortSignal) {
    const abandoned = this.#entries.filter((entry) => entry.signal === signal)
    this.#entries = this.#entries.filter((entry) => entry.signal !== signal)
    this.#isOverloaded ||= abandoned.length > 0 && signal.reason !== LEFT_OVER
    for (const { drop } of abandoned) drop(signal.reason)
  }
}
