/** The jobs that wait for a thread, in an order that keeps opening reads when there are too many. */

import { onAbort } from './abort.ts'
import { Line } from './line.ts'

/** An urgent job goes ahead of those that have not begun. */
export type Priority = 'urgent'

export type JobOptions = {
  priority?: Priority
  /** The caller's. Jobs that share it are parts of one action, and are dropped when it aborts. */
  signal?: AbortSignal
}

/** The reason with which an action that has ended aborts what is left of it. Nobody has given up. */
export const LEFT_OVER = new DOMException('The action has ended.', 'AbortError')

type Action<Thread> = { hasBegun: boolean; waiting: Set<Entry<Thread>> }

type Entry<Thread> = {
  isUrgent: boolean
  action: Action<Thread>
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
  readonly #urgent = { begun: new Line<Entry<Thread>>(), fresh: new Line<Entry<Thread>>() }
  readonly #ordinary = { begun: new Line<Entry<Thread>>(), fresh: new Line<Entry<Thread>>() }
  readonly #actions = new WeakMap<AbortSignal, Action<Thread>>()
  #turnsForTheNewest = 0

  /** Resolves with the thread that the job may use. */
  add({ priority, signal }: JobOptions): Promise<Thread> {
    const action = this.#actionOf(signal)
    return new Promise((start, drop) => {
      const entry = { isUrgent: priority === 'urgent', action, start, drop }
      action.waiting.add(entry)
      this.#lineOf(entry).push(entry)
    })
  }

  /** Gives the thread to the next job, if there is one. */
  offer(thread: Thread): boolean {
    const end = this.#turnsForTheNewest > 0 ? 'last' : 'first'
    const next = [this.#urgent, this.#ordinary]
      .map(({ begun, fresh }) => begun.first ?? fresh[end])
      .find(Boolean)
    if (!next) {
      this.#turnsForTheNewest = 0
      return false
    }
    this.#remove(next)
    if (!next.action.hasBegun) this.#begin(next.action)
    next.start(thread)
    return true
  }

  #actionOf(signal?: AbortSignal): Action<Thread> {
    const known = signal && this.#actions.get(signal)
    if (known) return known
    const action = { hasBegun: false, waiting: new Set<Entry<Thread>>() }
    if (signal) this.#actions.set(signal, action)
    onAbort(signal, () => this.#dropAll(action, signal?.reason))
    return action
  }

  #lineOf({ isUrgent, action }: Entry<Thread>) {
    return (isUrgent ? this.#urgent : this.#ordinary)[action.hasBegun ? 'begun' : 'fresh']
  }

  #remove(entry: Entry<Thread>) {
    this.#lineOf(entry).delete(entry)
    entry.action.waiting.delete(entry)
  }

  #begin(action: Action<Thread>) {
    if (this.#turnsForTheNewest > 0) this.#turnsForTheNewest--
    for (const entry of action.waiting) this.#lineOf(entry).delete(entry)
    action.hasBegun = true
    for (const entry of action.waiting) this.#lineOf(entry).push(entry)
  }

  #dropAll(action: Action<Thread>, reason: unknown) {
    const abandoned = [...action.waiting]
    const wasDue = (entry: Entry<Thread>) => action.hasBegun || entry === this.#lineOf(entry).first
    if (reason !== LEFT_OVER && abandoned.some(wasDue))
      this.#turnsForTheNewest = TURNS_FOR_THE_NEWEST
    for (const entry of abandoned) {
      this.#remove(entry)
      entry.drop(reason)
    }
  }
}
