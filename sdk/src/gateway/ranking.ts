/** The order in which one client calls the gateways. None is ever ruled out. */

import { at } from '../lists.ts'

export class GatewayRanking {
  #order: number[]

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

  prefer(index: number) {
    this.#order = [index, ...this.#order.filter((other) => other !== index)]
  }

  demote(index: number) {
    this.#order = [...this.#order.filter((other) => other !== index), index]
  }
}
