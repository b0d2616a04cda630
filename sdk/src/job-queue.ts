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

/** Few, in case the caller had a reason of its own. Enough that an overload wastes little work. */
const TURNS_FOR_THE_NEWEST = 32

/**
 * Jobs go in order of arrival until a caller gives up whose turn has come. Those behind it would time
 * out halfway too, so the next few turns go to the newest, and a true overload keeps renewing them.
 * Either way, an action that has begun goes ahead of those that have not, so that the work already
 * spent on it is not lost.
 */
export class JobQueue<Thread> {
  #entries: Entry<Thread>[] = []
  #turnsForTheNewest = 0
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
    const begun = eligible.find(({ signal }) => signal && this.#begun.has(signal))
    const next = begun ?? eligible.at(this.#turnsForTheNewest > 0 ? -1 : 0)
    if (!next) {
      this.#turnsForTheNewest = 0
      return false
    }
    if (!begun && this.#turnsForTheNewest > 0) this.#turnsForTheNewest--
    this.#entries.splice(this.#entries.indexOf(next), 1)
    if (next.signal) this.#begun.add(next.signal)
    next.start(thread)
    return true
  }

  #dropAll(signal: AbortSignal) {
    const abandoned = this.#entries.filter((entry) => entry.signal === signal)
    const wasDue = (entry: Entry<Thread>) =>
      this.#begun.has(signal) ||
      entry === this.#entries.find(({ priority }) => priority === entry.priority)
    if (signal.reason !== LEFT_OVER && abandoned.some(wasDue))
      this.#turnsForTheNewest = TURNS_FOR_THE_NEWEST
    this.#entries = this.#entries.filter((entry) => entry.signal !== signal)
    for (const { drop } of abandoned) drop(signal.reason)
  }
}
