/** Bounds how many tasks run at once. */

import { onAbort } from './abort.ts'
import type { JobOptions } from './job-queue.ts'

export class Limiter {
  #open = 0
  readonly #urgent = new Set<() => void>()
  readonly #others = new Set<() => void>()

  /** The last of the places is only for an urgent task. */
  constructor(private readonly places: number) {}

  /** `signal` ends only the wait for a place. */
  async run<T>({ priority, signal }: JobOptions, task: () => Promise<T>): Promise<T> {
    signal?.throwIfAborted()
    const queue = priority === 'urgent' ? this.#urgent : this.#others
    await new Promise<void>((resolve, reject) => {
      const leave = () => {
        queue.delete(start)
        reject(signal?.reason)
      }
      const start = () => {
        stopListening()
        resolve()
      }
      const stopListening = onAbort(signal, leave)
      queue.add(start)
      this.#admit()
    })
    try {
      return await task()
    } finally {
      this.#open--
      this.#admit()
    }
  }

  #admit() {
    this.#admitFrom(this.#urgent, this.places)
    this.#admitFrom(this.#others, this.places - 1)
  }

  #admitFrom(queue: Set<() => void>, places: number) {
    for (const start of queue) {
      if (this.#open >= places) return
      queue.delete(start)
      this.#open++
      start()
    }
  }
}
