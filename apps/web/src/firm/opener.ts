/** Decrypts for the client, with as few of a wallet's prompts as can be. */

import type { Handle, Progress } from '@veilpay/sdk'
import type { Account } from 'viem'
import type { Visitor } from '../session.ts'

export type OpenWatch = {
  signal?: AbortSignal
  onProgress?: (progress: Progress) => void
  /** Is opened in a request of its own, and does not wait for the others. */
  first?: { handle: Handle; onValue: (value: bigint) => void }
}

/** The client asks for a payslip and for its names apart, each after one call to the ledger. */
const GATHER_MS = 40

export class Opener {
  /** A handle's value never changes. */
  readonly #values = new Map<Handle, bigint>()
  #gathered?: { watch: OpenWatch; lists: Handle[][]; opened: Promise<void> }

  constructor(private readonly visitor: Visitor) {}

  /** `list` was granted to `account` for good, as a whole or handle by handle. */
  async open(account: Account, list: Handle[], watch: OpenWatch): Promise<bigint[]> {
    if (!list.every((handle) => this.#values.has(handle))) {
      const takesPrompt = account.type !== 'local'
      await (takesPrompt ? this.#gather(account, list, watch) : this.#read(account, [list], watch))
    }
    return list.map((handle) => this.#values.get(handle) as bigint)
  }

  #gather(account: Account, list: Handle[], watch: OpenWatch) {
    if (this.#gathered?.watch !== watch) {
      const lists: Handle[][] = []
      const opened = new Promise((resolve) => setTimeout(resolve, GATHER_MS)).then(() => {
        if (this.#gathered?.lists === lists) this.#gathered = undefined
        return this.#read(account, lists, watch)
      })
      this.#gathered = { watch, lists, opened }
    }
    this.#gathered.lists.push(list)
    return this.#gathered.opened
  }

  async #read(account: Account, grants: Handle[][], { signal, onProgress, first }: OpenWatch) {
    const handles = grants.flat()
    await this.visitor.wallet.decrypt({
      account,
      handles,
      grants,
      signal,
      onProgress: first && !handles.includes(first.handle) ? undefined : onProgress,
      urgent: first && [first.handle],
      onValues: (values) => {
        for (const [handle, value] of values) {
          this.#values.set(handle, value)
          if (handle === first?.handle) first.onValue(value)
        }
      },
    })
  }
}
