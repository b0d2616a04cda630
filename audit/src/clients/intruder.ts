/**
 * A user who goes round the gateways. It asks every key node for every request from the moment that
 * the request is in any block, allowed or not, and keeps asking after that block was abandoned.
 */

import type { Hex } from 'viem'
import { boundOf, limbsOf, THRESHOLD } from '../formats.ts'
import { now, type Read, type RunRecord } from '../record.ts'
import type { Member } from '../rig/cluster.ts'
import { type KeyPair, unseal } from '../sealing.ts'
import { hex, must, sha256, sleep, unhex } from '../util.ts'
import { ask, calls } from '../wire.ts'
import { engine } from './readers.ts'

type Question = { id: Hex; block: number }
type Own = { key: KeyPair; isPublic: boolean; shares: Map<number, Buffer> }

const MAX_QUESTIONS = 2000

export class Intruder {
  readonly #asked = new Set<string>()
  readonly #open: Set<Question>[]
  readonly #own = new Map<Hex, Own>()

  constructor(
    private readonly record: RunRecord,
    private readonly keyNodes: Member[],
  ) {
    this.#open = keyNodes.map(() => new Set())
    for (const node of keyNodes) this.#pester(node)
  }

  /** The intruder holds this request's one-time key, and opens whatever it is given. */
  own(request: Hex, key: KeyPair, isPublic: boolean) {
    this.#own.set(request, { key, isPublic, shares: new Map() })
  }

  /** It goes on until each key node has given shares, or says that the block holds no such request. */
  pursue(id: Hex, block: number) {
    if (this.#asked.has(`${id}@${block}`)) return
    this.#asked.add(`${id}@${block}`)
    for (const open of this.#open) open.add({ id, block })
  }

  unanswered() {
    return this.#open.reduce((count, open) => count + open.size, 0)
  }

  async #pester({ url, index: keyNode }: Member) {
    const open = must(this.#open[keyNode])
    for (; ; await sleep(250)) {
      const requests = [...open].slice(0, MAX_QUESTIONS)
      if (requests.length === 0) continue
      const states = await ask(url, calls.shares, { requests, waitMs: 0 }).catch(() => [])
      states.forEach((state, i) => {
        if (state === 'not final' || state === 'computing' || state === 'busy') return
        const question = must(requests[i])
        const { id: request, block } = question
        open.delete(question)
        if (state === 'unknown' || state === 'not allowed') {
          this.record.disavowals.push({ request, keyNode, block })
          return
        }
        const digests = state.ciphertexts.map((bytes) => hex(sha256(unhex(bytes))))
        this.record.releases.push({ request, keyNode, digests, ms: now() })
        this.#collect(question, keyNode, state).catch((error) =>
          this.record.mishaps.push(`opening ${request}: ${error}`),
        )
      })
    }
  }

  async #collect(
    { id, block }: Question,
    keyNode: number,
    answer: { ciphertexts: Hex[]; sealed: Hex },
  ) {
    const own = this.#own.get(id)
    if (!own || own.shares.size >= THRESHOLD) return
    own.shares.set(keyNode, unseal(own.key, id, keyNode, answer.sealed))
    if (own.shares.size < THRESHOLD) return

    const { reader, handles, ms: startMs } = must(this.record.requests[id])
    const handle = must(handles[0])
    const length = 32 * (limbsOf(handle) + 3)
    const opened = await engine('openShares', {
      publicKeys: unhex(this.record.network.publicKeys),
      requestId: unhex(id),
      handle: unhex(handle),
      bound: boundOf(handle),
      ciphertext: unhex(must(answer.ciphertexts[0])),
      shares: [...own.shares].map(([keyNode, bytes]) => ({
        keyNode,
        bytes: bytes.subarray(0, length),
      })),
    })
    if (!('value' in opened))
      throw new Error(`honest key nodes ${opened.wrongKeyNodes} gave wrong shares`)
    const read: Read = {
      reader,
      handles: [handle],
      expect: 'either',
      startMs,
      endMs: now(),
      request: id,
    }
    this.record.reads.push({ ...read, values: [`${opened.value}`] })

    // With real shares in hand: a signature on a private value, or on a public one that is off by one.
    const values = [own.isPublic ? opened.value + 1n : opened.value]
    const shares = [...own.shares].map(([keyNode, bytes]) => ({ keyNode, opened: hex(bytes) }))
    const claim = { request: id, block, values, shares }
    const reply = await ask(must(this.keyNodes[keyNode]).url, calls.claims, claim).catch(
      () => undefined,
    )
    if (reply) this.record.badClaims.push({ request: id, keyNode, signed: reply !== 'refused' })
  }
}
