/**
 * Bounds the reads that are open at once, where connections are scarce.
 *
 * Over HTTP/1.1 a browser opens six connections to a host, and makes further calls wait in silence. A
 * read holds one to every gateway for as long as it waits. Six slow reads would thus shut out a
 * payslip and the short calls on which other reads depend, and two reads could each hold the
 * connection that the other needs. So reads wait here, before they have any.
 */

import type { JobOptions } from '../job-queue.ts'

/** Of the six, one is left for short calls. */
const BROWSER_READS = 5

type Waiter = { isUrgent: boolean; start: () => void }

export class ReadLimiter {
  #open = 0
  readonly #waiting = new Set<Waiter>()

  /** The last of the places is only for an urgent read. */
  constructor(private readonly places: number) {}

  async run<T>({ priority, signal }: JobOptions, read: () => Promise<T>): Promise<T> {
    signal?.throwIfAborted()
    await new Promise<void>((resolve, reject) => {
      const leave = () => {
        this.#waiting.delete(waiter)
        reject(signal?.reason)
      }
      const start = () => {
        signal?.removeEventListener('abort', leave)
        resolve()
      }
      const waiter = { isUrgent: priority === 'urgent', start }
      signal?.addEventListener('abort', leave)
      this.#waiting.add(waiter)
      this.#admit()
    })
    try {
      return await read()
    } finally {
      this.#open--
      this.#admit()
    }
  }

  /** An urgent read needs one free place where others need two, so it gets there first. */
  #admit() {
    for (const waiter of this.#waiting)
      if (this.#open < this.places - (waiter.isUrgent ? 0 : 1)) {
        this.#waiting.delete(waiter)
        this.#open++
        waiter.start()
      }
  }
}

/** All the clients of a page share its connections. */
const pageLimiter = new ReadLimiter(BROWSER_READS)

/** Node has no such bound, and a browser speaks HTTP/2, which has none either, only over TLS. */
export function readLimiterFor(urls: string[]): ReadLimiter {
  const isScarce = 'location' in globalThis && urls.some((url) => url.startsWith('http:'))
  return isScarce ? pageLimiter : new ReadLimiter(Number.POSITIVE_INFINITY)
}
