/** The order in which one client calls the gateways. None is ever ruled out. */

import { onAbort } from '../abort.ts'
import type { JobOptions } from '../job-queue.ts'
import { Limiter } from '../limiter.ts'
import { at } from '../lists.ts'
import { MAX_HOLD_MS } from './hedge.ts'
import { sleep } from './wait.ts'

/**
 * So many of a client's reads, the oldest, may call further gateways. They find a bad one as well as
 * all would, and gateways that are merely slow then get each of the others once.
 */
const HEDGING_READS = 16

export class GatewayRanking {
  #order: number[]
  /** With one more place, for an urgent read. */
  readonly #hedging = new Limiter(HEDGING_READS + 1)

  /** Unless `first` is given the order is drawn, which spreads the load, a dead gateway's too. */
  constructor(
    private readonly urls: string[],
    first?: number,
  ) {
    const place = (index: number) =>
      first === undefined ? Math.random() : (index - first + urls.length) % urls.length
    const places = urls.map((_, index) => place(index))
    this.#order = [...urls.keys()].sort((a, b) => at(places, a) - at(places, b))
  }

  urlOf(index: number): string {
    return at(this.urls, index)
  }

  ranked(): number[] {
    return [...this.#order]
  }

  /** Resolves when a read may call further gateways. Its turn lasts until `signal` aborts. */
  turnToHedge(signal: AbortSignal, priority?: JobOptions['priority']): Promise<void> {
    const ended = new Promise<void>((end) => onAbort(signal, end))
    return new Promise((begin) => {
      const hold = () => {
        begin()
        return ended
      }
      this.#hedging.run({ signal, priority }, hold).catch(() => {})
      sleep(MAX_HOLD_MS, signal).then(begin, () => {})
    })
  }

  prefer(index: number) {
    this.#order = [index, ...this.#order.filter((other) => other !== index)]
  }

  demote(index: number) {
    this.#order = [...this.#order.filter((other) => other !== index), index]
  }
}
