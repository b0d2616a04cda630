/** The key nodes that a client takes answers from, as they change. */

import { type Address, type Client, hexToBytes } from 'viem'
import { getBlock, readContract } from 'viem/actions'
import { committeesAbi } from './abi.ts'
import { type BlockId, readLasting } from './blocks.ts'
import { KeyNotActiveError } from './errors.ts'
import { sleep } from './gateway/wait.ts'
import type { Network } from './network.ts'

/** For so long after a change, retired key nodes and a gateway could pass for the committee. */
const TRUSTED_MS = 60_000
/** An old payslip needs no ledger, so one that is down delays a read by no more than this. */
const LEDGER_PATIENCE_MS = 2000
const POLL_MS = 200

export type Epoch = {
  number: number
  keyNodes: readonly Address[]
  threshold: number
  publicKeys: Uint8Array
}

export class Epochs {
  /** Of those that a final block has shown. Until the first look it is the file's, without keys. */
  newest: Epoch
  /** The final block at the last look, for a permit to name. */
  block?: BlockId
  #lookedAt = Number.NEGATIVE_INFINITY
  #looking: Promise<unknown> = Promise.resolve()

  constructor(
    private readonly ledger: Client,
    private readonly network: Network,
  ) {
    const keyNodes = network.keyNodes.map(({ address }) => address)
    this.newest = {
      number: 0,
      keyNodes,
      threshold: network.keyThreshold,
      publicKeys: new Uint8Array(),
    }
  }

  /** Only a final block will do: a key that a reorganization could replace must never be encrypted to. */
  async look(): Promise<Epoch> {
    const contract = { address: this.network.contracts.committees, abi: committeesAbi }
    // Beside the keys, so that a permit takes no round trip of its own.
    const block = getBlock(this.ledger, { blockTag: 'finalized' }).then(
      ({ number, hash }) => {
        if (number >= (this.block?.number ?? 0n)) this.block = { number, hash }
      },
      () => {},
    )
    const [, { roster, publicKeys }] = await readLasting(
      this.ledger,
      'finalized',
      (at) => readContract(this.ledger, { ...contract, functionName: 'sitting', ...at }),
      ([, { publicKeys }]) => publicKeys !== '0x',
    )
    if (publicKeys === '0x') throw new KeyNotActiveError()
    const { epoch: number, members: keyNodes, threshold } = roster
    if (number >= this.newest.number)
      this.newest = { number, keyNodes, threshold, publicKeys: hexToBytes(publicKeys) }
    this.#lookedAt = Date.now()
    await block
    return this.newest
  }

  /** For the start of a read. */
  refresh() {
    return this.#lookUnlessWithin(TRUSTED_MS)
  }

  /** Resolves once this epoch or a later one is final, which may be never. */
  async reach(number: number, signal: AbortSignal) {
    while (this.newest.number < number) {
      await this.#lookUnlessWithin(POLL_MS)
      if (this.newest.number < number) await sleep(POLL_MS, signal)
    }
  }

  #lookUnlessWithin(ageMs: number) {
    if (Math.abs(Date.now() - this.#lookedAt) >= ageMs) {
      this.#lookedAt = Date.now()
      this.#looking = new Promise((resolve) => {
        const timer = setTimeout(resolve, LEDGER_PATIENCE_MS)
        void this.look()
          .then(resolve, resolve)
          .finally(() => clearTimeout(timer))
      })
    }
    return this.#looking
  }
}
