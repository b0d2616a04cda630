/**
 * Which key nodes one read asks of one gateway. No IO. The Rust client has the same type.
 *
 * A gateway brings exactly a threshold of shares. If one of them is wrong, the reader asks at once for all that
 * it has not heard. It comes back to the key nodes that failed it only after a pause, since one may have been repaired.
 */

import { times } from '../lists.ts'

/** One call: the seats that it skips, and those whose answers it has yet to bring. */
export type Asked = { skip: number[]; awaited: Set<number> }

export class Asking {
  /** Those that are not asked again before the next pause. */
  #heard?: Set<number>
  readonly #open = new Set<Asked>()

  /** The first call leaves out the known `liars`. One after a pause leaves out only what is `held`. */
  beginRound(liars: Iterable<number>, held: Iterable<number>) {
    this.#heard = new Set(this.#heard ? held : liars)
  }

  /** Undefined if it would skip every seat. */
  nextCall(seats: number): Asked | undefined {
    const isSkipped = (seat: number) =>
      this.#heard?.has(seat) || [...this.#open].some(({ awaited }) => awaited.has(seat))
    const all = times(seats, (seat) => seat)
    const asked = {
      skip: all.filter(isSkipped),
      awaited: new Set(all.filter((it) => !isSkipped(it))),
    }
    if (asked.awaited.size === 0) return undefined
    this.#open.add(asked)
    return asked
  }

  /** Whether any of them was awaited. */
  onShares({ awaited }: Asked, seats: number[]): boolean {
    for (const seat of seats) this.#heard?.add(seat)
    return seats.filter((seat) => awaited.delete(seat)).length > 0
  }

  onEnd(asked: Asked) {
    this.#open.delete(asked)
  }
}
