/** Wants shares of one key node, as a gateway does, and within the credit that it gives. */

import type { Hex } from 'viem'
import { limbsOf } from '../formats.ts'
import { type Subscription, subscribe } from '../stream.ts'
import { type Answer, streams, type Want } from '../wire.ts'

export type Outcome = Answer | 'not allowed' | 'shed' | 'ended'

type Pending = { want: Want; outcome: Promise<Outcome>; end: (outcome: Outcome) => void }
type Shares = typeof streams.shares
type Link = { send: (wants: ReturnType<Shares['ask']['read']>) => void }

const WANTS_PER_MESSAGE = 512

/** As the key node counts it. A subscriber that overdraws its credit loses its stream. */
function creditOf({ direct }: Want) {
  if (!direct) return 16
  const { handles, grants } = direct.signed
  const limbs = handles.reduce((sum, handle) => sum + Math.min(limbsOf(handle), 8), 8)
  return limbs + Math.floor(grants.flat().length / 2)
}

export class ShareStream {
  /** Hears every answer, also one that comes unasked. */
  onAnswer: (id: Hex, answer: Answer) => void = () => {}
  readonly #pending = new Map<Hex, Pending>()
  readonly #unsent = new Set<Hex>()
  #cancelled: Hex[] = []
  #link?: Link | 'opening'
  #credit = 0

  constructor(private readonly subscription: Subscription) {}

  /** A stream holds one want of each request. */
  wants(id: Hex) {
    return this.#pending.has(id)
  }

  /** Opens the stream if it is not open. Its end, or a cancellation, ends the want. */
  want(id: Hex, want: Want): Promise<Outcome> {
    const earlier = this.#pending.get(id)
    if (earlier) return earlier.outcome
    let end: Pending['end'] = () => {}
    const outcome = new Promise<Outcome>((resolve) => {
      end = resolve
    })
    this.#pending.set(id, { want, outcome, end })
    this.#unsent.add(id)
    if (this.#link) queueMicrotask(() => this.#flush())
    else this.#open()
    return outcome
  }

  cancel(id: Hex) {
    if (this.wants(id) && !this.#unsent.has(id)) this.#cancelled.push(id)
    this.#end(id, 'ended')
    queueMicrotask(() => this.#flush())
  }

  async #open() {
    this.#link = 'opening'
    const stream = await subscribe(streams.shares, this.subscription, (push) => {
      this.#credit += push.credit
      for (const { id, answer } of push.answers) {
        this.onAnswer(id, answer)
        this.#end(id, answer)
      }
      for (const { id, isShed } of push.refused) this.#end(id, isShed ? 'shed' : 'not allowed')
      this.#flush()
    }).catch(() => undefined)
    this.#link = stream
    this.#flush()
    await stream?.closed
    this.#link = undefined
    this.#credit = 0
    this.#cancelled = []
    for (const id of this.#pending.keys()) this.#end(id, 'ended')
  }

  #flush() {
    while (typeof this.#link === 'object') {
      const [cancel, add] = [this.#cancelled.splice(0), [] as Want[]]
      for (const id of this.#unsent) {
        if (this.#credit <= 0 || add.length === WANTS_PER_MESSAGE) break
        const { want } = this.#pending.get(id) as Pending
        this.#unsent.delete(id)
        this.#credit -= creditOf(want)
        add.push(want)
      }
      if (cancel.length + add.length === 0) return
      this.#link.send({ cancel, add })
    }
  }

  #end(id: Hex, outcome: Outcome) {
    this.#pending.get(id)?.end(outcome)
    this.#pending.delete(id)
    this.#unsent.delete(id)
  }
}
