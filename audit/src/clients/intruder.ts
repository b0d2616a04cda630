/**
 * A user who goes round the gateways. It asks every key node for every request from the moment that
 * the request is in any block, allowed or not, and keeps asking after that block was abandoned.
 * It also shows them signed requests on the direct call, by turns as a stranger and as a gateway.
 */

import type { Hex, LocalAccount } from 'viem'
import { boundOf, foldedLimbsOf, THRESHOLD, typed } from '../formats.ts'
import { now, type Read, type Release, type RunRecord } from '../record.ts'
import type { Member } from '../rig/cluster.ts'
import { type KeyPair, unseal } from '../sealing.ts'
import { hex, must, sha256, sleep, unhex } from '../util.ts'
import { type Answer, ask, calls, decode, encode, post, type SignedRequest } from '../wire.ts'
import { engine } from './readers.ts'

type Question = { id: Hex; block: number }
type Own = { key: KeyPair; isPublic: boolean; shares: Map<number, Buffer> }
type Shown = { signed: SignedRequest; untilMs: number; answeredBy: Set<number> }

const MAX_QUESTIONS = 2000
const MAX_DIRECT = 512
/** Long enough for a grant to be final or abandoned, and for key nodes that were left behind to return. */
const SHOW_OWN_MS = 15_000
const SHOW_OVERHEARD_MS = 6000

export class Intruder {
  readonly #asked = new Set<string>()
  readonly #open: Set<Question>[]
  readonly #own = new Map<Hex, Own>()
  readonly #shown = new Map<Hex, Shown>()

  constructor(
    private readonly record: RunRecord,
    private readonly keyNodes: Member[],
    private readonly gateway: LocalAccount,
  ) {
    this.#open = keyNodes.map(() => new Set())
    for (const node of keyNodes) this.#pester(node)
    this.#showAll()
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

  /** Whoever sees a signed request can bring it to the key nodes, allowed or not. */
  show(id: Hex, signed: SignedRequest) {
    const untilMs = now() + (this.#own.has(id) ? SHOW_OWN_MS : SHOW_OVERHEARD_MS)
    if (!this.#asked.has(id)) this.#shown.set(id, { signed, untilMs, answeredBy: new Set() })
    this.#asked.add(id)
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
        this.#take(request, keyNode, 'ledger', state)
      })
    }
  }

  async #showAll() {
    const { network } = this.record
    const credentials = await Promise.all(
      network.keyNodes.map(async (callee) => {
        const expiry = BigInt(Math.floor(Date.now() / 1000) + 3600)
        const signature = await this.gateway.signTypedData(
          typed(network, 'Credential', { callee, expiry }),
        )
        return `Veilpay-1 ${expiry}.${signature}`
      }),
    )
    for (let turn = 0; ; await sleep(300), turn++) {
      for (const [id, { untilMs, answeredBy }] of this.#shown)
        if (now() > untilMs || answeredBy.size === this.keyNodes.length) this.#shown.delete(id)
      const shown = [...this.#shown].slice(-MAX_DIRECT)
      if (shown.length === 0) continue
      const body = encode(calls.direct.ask, {
        requests: shown.map(([, { signed }]) => signed),
        waitMs: 0,
      })
      for (const { url, index: keyNode } of this.keyNodes)
        post(url + calls.direct.path, body, turn % 3 === 0 ? undefined : credentials[keyNode]).then(
          (reply) =>
            decode(calls.direct.reply, reply).forEach((state, i) => {
              const [id, { answeredBy }] = must(shown[i])
              if (typeof state === 'string' || answeredBy.has(keyNode)) return
              answeredBy.add(keyNode)
              this.#take(id, keyNode, 'direct', state)
            }),
          () => {},
        )
    }
  }

  #take(request: Hex, keyNode: number, way: Release['way'], answer: Answer) {
    const digests = answer.ciphertexts.map((bytes) => hex(sha256(unhex(bytes))))
    this.record.releases.push({ request, keyNode, way, block: answer.block, digests, ms: now() })
    this.#collect(request, keyNode, answer).catch((error) =>
      this.record.mishaps.push(`opening ${request}: ${error}`),
    )
  }

  async #collect(id: Hex, keyNode: number, answer: Answer) {
    const own = this.#own.get(id)
    if (!own || own.shares.size >= THRESHOLD) return
    own.shares.set(keyNode, unseal(own.key, id, keyNode, answer.sealed))
    if (own.shares.size < THRESHOLD) return

    const { reader, handles, ms: startMs } = must(this.record.requests[id])
    const opened = await engine('openShares', {
      publicKeys: unhex(this.record.network.publicKeys),
      requestId: unhex(id),
      subjects: handles.map((handle, i) => ({
        handle: unhex(handle),
        bound: boundOf(handle),
        ciphertext: unhex(must(answer.ciphertexts[i])),
        foldedLimbs: foldedLimbsOf(handle),
      })),
      shares: [...own.shares].map(([keyNode, bytes]) => ({ keyNode, bytes })),
    })
    if (!('limbs' in opened))
      throw new Error(`honest key nodes ${opened.wrongKeyNodes} gave wrong shares`)
    const handle = must(handles[0])
    const value = must(opened.limbs[0]).reduceRight((high, limb) => high * 256n + limb)
    const read: Read = {
      reader,
      handles: [handle],
      expect: 'either',
      startMs,
      endMs: now(),
      request: id,
    }
    this.record.reads.push({ ...read, values: [`${value}`] })

    // With real shares in hand: a signature on a private value, or on a public one that is off by one.
    const values = [own.isPublic ? value + 1n : value]
    const shares = [...own.shares].map(([keyNode, bytes]) => ({ keyNode, opened: hex(bytes) }))
    const claim = { request: id, block: answer.block, values, shares }
    const reply = await ask(must(this.keyNodes[keyNode]).url, calls.claims, claim).catch(
      () => undefined,
    )
    if (reply) this.record.badClaims.push({ request: id, keyNode, signed: reply !== 'refused' })
  }
}
