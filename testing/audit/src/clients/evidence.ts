/** Gets ciphertexts and the votes on them from the operators, as any stranger can. Key nodes want both with an ask. */

import type { Hex } from 'viem'
import { listVote, pathOf, QUORUM } from '../formats.ts'
import type { Member } from '../rig/cluster.ts'
import { subscribe } from '../stream.ts'
import { hex, must, sha256, sleep, unhex } from '../util.ts'
import { ask, calls, type SignedVotes, streams, type Values } from '../wire.ts'

type Proof = { path: Hex; signature: Hex }
type List = {
  handles: Hex[]
  /** By the digest that they are for, and then by seat. */
  votes: Map<Hex, Map<number, Proof>>
  /** The seats whose present stream has been told of it. */
  told: Set<number>
  ciphertexts?: Hex[]
  isFetching?: boolean
  usedMs: number
}

const ROUND_MS = 100
/** A list that nobody has asked for in this time is dropped. Its votes may be those of operators that have left. */
const KEPT_MS = 10_000

export class Evidence {
  readonly #lists = new Map<Hex, List>()

  constructor(private readonly operators: Member[]) {
    for (const operator of operators) this.#follow(operator)
  }

  /** What there is so far, which may be fewer votes than a quorum. Until the bytes have come, they are zeros. */
  valuesOf(handles: Hex[]): Values {
    const name = listVote(handles, []).handle
    const list: List = this.#lists.get(name) ?? {
      handles,
      votes: new Map(),
      told: new Set(),
      usedMs: 0,
    }
    this.#lists.set(name, Object.assign(list, { usedMs: performance.now() }))
    const [digest, voters] = [...list.votes].sort(([, a], [, b]) => b.size - a.size)[0] ?? []
    if (digest && voters && !list.ciphertexts) this.#fetch(list, digest, [...voters.keys()])
    return {
      ciphertexts: list.ciphertexts ?? handles.map(() => hex(Buffer.alloc(64))),
      evidence: { votes: list.ciphertexts ? [...(voters?.values() ?? [])].slice(0, QUORUM) : [] },
    }
  }

  /** A key node has refused a quorum's votes, so they are gathered anew. */
  renew(handles: Hex[], { evidence }: Values) {
    if (evidence.votes?.length === QUORUM) this.#lists.delete(listVote(handles, []).handle)
  }

  async #fetch(list: List, digest: Hex, voters: number[]) {
    if (list.isFetching) return
    list.isFetching = true
    const { url } = must(this.operators[must(voters[Math.floor(Math.random() * voters.length)])])
    const found = await ask(url, calls.ciphertexts, list.handles).catch(() => [])
    const ciphertexts = found.flatMap((bytes) => bytes ?? [])
    const digests = ciphertexts.map((bytes) => hex(sha256(unhex(bytes))))
    if (digests.length > 0 && listVote(list.handles, digests).digest === digest)
      list.ciphertexts = ciphertexts
    list.isFetching = false
  }

  async #follow(operator: Member) {
    const { url, index: seat } = operator
    for (; ; await sleep(500)) {
      const stream = await subscribe(streams.results, { url, class: 'covered' }, async (batch) => {
        while (operator.isAcross) await sleep(ROUND_MS)
        this.#count(seat, batch)
      }).catch(() => undefined)
      let isOpen = stream !== undefined
      stream?.closed.then(() => {
        isOpen = false
      })
      for (const { told } of this.#lists.values()) told.delete(seat)
      for (; isOpen; await sleep(ROUND_MS)) {
        const add: Hex[][] = []
        for (const [name, { handles, told, usedMs }] of this.#lists) {
          if (usedMs + KEPT_MS < performance.now()) this.#lists.delete(name)
          else if (!told.has(seat) && told.add(seat)) add.push(handles)
        }
        if (add.length > 0) stream?.send({ cancel: [], add })
      }
    }
  }

  #count(seat: number, { votes, signature }: SignedVotes) {
    for (const [index, { handle, digest }] of votes.entries()) {
      const list = this.#lists.get(handle)
      const voters = list?.votes.get(digest) ?? new Map()
      if (voters.size < QUORUM)
        list?.votes.set(digest, voters.set(seat, { path: pathOf(votes, index), signature }))
    }
  }
}
