/**
 * A user who goes round the gateways. It asks every key node for every request from the moment that
 * the request is in any block, allowed or not, and keeps asking after that block was abandoned.
 * It also shows them signed requests on the direct way, by turns as a stranger and as a gateway. It uses
 * the streams of all three classes. And it asks for the shared requests of handles, public or not, which the ledger may never have taken.
 */

import type { Hex, LocalAccount } from 'viem'
import { ANYONE, boundOf, foldedLimbsOf, sharedIdOf, THRESHOLD } from '../formats.ts'
import { now, type Read, type Release, type RunRecord } from '../record.ts'
import type { Member } from '../rig/cluster.ts'
import { credentialOf } from '../rig/identity.ts'
import { type KeyPair, unseal } from '../sealing.ts'
import { CLASSES } from '../stream.ts'
import { hex, must, range, sha256, sleep, unhex, until } from '../util.ts'
import { type Answer, ask, calls, type SignedRequest, type Want } from '../wire.ts'
import { engineOf } from './readers.ts'
import { ShareStream } from './share-stream.ts'

const engine = engineOf('./own-cipher-thread.js')

/** It is held back until the key node calls block `after` final. */
type Question = { id: Hex; block: number; want: Want; after: number; isWanted?: boolean }
type Own = {
  key: KeyPair
  isPublic: boolean
  /** The blocks in which the request was seen. */
  blocks: number[]
  epoch: number
  shares: Map<number, Buffer>
}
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
    this.#own.set(request, { key, isPublic, blocks: [], epoch: 0, shares: new Map() })
  }

  /** It goes on until each key node has given shares, or says that the block holds no such request. */
  pursue(id: Hex, block: number) {
    if (this.#asked.has(`${id}@${block}`)) return
    this.#asked.add(`${id}@${block}`)
    this.#own.get(id)?.blocks.push(block)
    for (const open of this.#open)
      open.add({ id, block, want: { onLedger: { id, block } }, after: 0 })
    this.#pursueShared(id, block)
  }

  /**
   * It does so for each public handle that a request names, and for a quarter of its own private ones. It names the
   * request's block, which is right only if that is the shared one. For a public handle it also names block zero, which
   * is what the ledger says of a request that it never took.
   */
  #pursueShared(seen: Hex, seenIn: number) {
    const [own, { reader, handles }] = [this.#own.get(seen), must(this.record.requests[seen])]
    const isPublic = own?.isPublic ?? reader === ANYONE
    if (!isPublic && !(own && BigInt(seen) % 4n === 0n)) return
    const handle = must(handles[0])
    const id = sharedIdOf(this.record.network, handle)
    if (reader === ANYONE && id !== seen)
      this.record.mishaps.push(`${seen} is not a shared request`)
    this.record.requests[id] ??= { reader: ANYONE, handles: [handle], ms: now(), valid: true }
    for (const block of isPublic ? [seenIn, 0] : [seenIn]) {
      this.record.sharedWants.push({ request: id, block })
      const want = { shared: { handle, block } }
      for (const open of this.#open) open.add({ id, block, want, after: block === 0 ? seenIn : 0 })
    }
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

  /** A stream of each class, starting with the one whose turn it is. Each answer on them is recorded. */
  #streamsTo({ url, index: keyNode }: Member, way: Release['way'], credential?: string) {
    const streams = CLASSES.map((name) => new ShareStream({ url, class: name, credential }))
    for (const stream of streams)
      stream.onAnswer = (id, answer) => this.#take(id, keyNode, way, answer)
    return (turn: number) =>
      range(streams.length).map((i) => must(streams[(turn + keyNode + i) % streams.length]))
  }

  /**
   * A key node also says "not allowed" when a block is reverted, and the request may come back at the
   * same height. So that is its last word only on a want that was sent once it held the block final.
   */
  async #pester(node: Member) {
    const keyNode = node.index
    const [open, streamsFor] = [must(this.#open[keyNode]), this.#streamsTo(node, 'ledger')]
    const finalized = this.#watchFinalized(node)
    for (; ; await sleep(250))
      for (const question of [...open].slice(0, MAX_QUESTIONS)) {
        const { id, block, want, after, isWanted } = question
        const stream = streamsFor(block).find((stream) => !stream.wants(id))
        if (isWanted || !stream || after > finalized()) continue
        question.isWanted = true
        const wasFinal = block <= finalized()
        stream.want(id, want).then((outcome) => {
          question.isWanted = false
          const isDisowned = outcome === 'not allowed' && wasFinal
          if (isDisowned) this.record.disavowals.push({ request: id, keyNode, block })
          if (isDisowned || typeof outcome !== 'string') open.delete(question)
        })
      }
  }

  /** The highest block that the node has called final, which a restart does not take back. */
  #watchFinalized(node: Member) {
    let highest = 0
    const watch = async () => {
      for (; ; await sleep(250)) {
        const { finalized = 0 } = await node.get('/v1/status').catch(() => ({}))
        highest = Math.max(highest, finalized)
      }
    }
    watch()
    return () => highest
  }

  /** What is refused is shown again at the next turn. What a key node holds stays until its time is up. */
  async #showAll() {
    const callers = await Promise.all(
      this.keyNodes.map(async (node) => {
        const credential = await credentialOf(this.gateway, this.record, node.index)
        return [this.#streamsTo(node, 'direct'), this.#streamsTo(node, 'direct', credential)]
      }),
    )
    for (let turn = 0; ; await sleep(300), turn++) {
      for (const [id, { untilMs, answeredBy }] of this.#shown) {
        if (now() <= untilMs && answeredBy.size < this.keyNodes.length) continue
        this.#shown.delete(id)
        for (const stream of callers.flat().flatMap((streamsFor) => streamsFor(0)))
          stream.cancel(id)
      }
      // It claims that the grants are final, or as old as the ledger.
      const block = turn % 2 === 0 ? (this.record.finality.at(-1)?.block ?? 0) : 0
      for (const [id, { signed, answeredBy }] of [...this.#shown].slice(-MAX_DIRECT))
        for (const [keyNode, [asStranger, asGateway]] of callers.entries()) {
          const streamsFor = must(turn % 3 === 0 ? asStranger : asGateway)
          const stream = must(streamsFor(Number(id.slice(0, 6)))[0])
          if (answeredBy.has(keyNode) || stream.wants(id)) continue
          stream
            .want(id, {
              direct: { signed, block, delivery: { values: [], omitsCiphertexts: false } },
            })
            .then((outcome) => {
              if (typeof outcome !== 'string') answeredBy.add(keyNode)
            })
        }
    }
  }

  #take(request: Hex, keyNode: number, way: Release['way'], answer: Answer) {
    const digests = answer.ciphertexts.map((bytes) => hex(sha256(unhex(bytes))))
    const { block, epoch } = answer
    this.record.releases.push({ request, keyNode, way, block, epoch, digests, ms: now() })
    this.#collect(request, keyNode, answer).catch((error) =>
      this.record.mishaps.push(`opening ${request}: ${error}`),
    )
  }

  async #collect(id: Hex, keyNode: number, answer: Answer) {
    const own = this.#own.get(id)
    if (!own || own.shares.size >= THRESHOLD) return
    // Shares of two epochs do not combine, so whoever gave an older one is asked again.
    const { epoch } = answer
    const outdated = epoch > own.epoch ? [...own.shares.keys()] : epoch < own.epoch ? [keyNode] : []
    for (const seat of outdated)
      for (const block of own.blocks)
        must(this.#open[seat]).add({ id, block, want: { onLedger: { id, block } }, after: 0 })
    if (epoch < own.epoch) return
    if (epoch > own.epoch) Object.assign(own, { epoch, shares: new Map() })
    own.shares.set(keyNode, unseal(own.key, id, keyNode, answer.sealed))
    if (own.shares.size < THRESHOLD) return

    const { reader, handles, ms: startMs } = must(this.record.requests[id])
    const opened = await engine('openShares', {
      publicKeys: unhex(await until('keys', () => this.record.network.publicKeys[epoch])),
      requestId: unhex(id),
      subjects: handles.map((handle, i) => ({
        handle: unhex(handle),
        bound: boundOf(handle),
        ciphertext: unhex(must(answer.ciphertexts[i])),
        foldedLimbs: foldedLimbsOf(handle),
      })),
      shares: [...own.shares].map(([keyNode, bytes]) => ({ keyNode, bytes })),
    })
    if (!('plaintexts' in opened))
      throw new Error(`honest key nodes ${opened.wrongKeyNodes} gave wrong shares`)
    const handle = must(handles[0])
    const [limbs] = await engine('decodeLimbs', opened.plaintexts)
    const value = must(limbs).reduceRight((high, limb) => high * 256n + limb)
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
    const claim = { request: id, block: answer.block, values, shares, verifier: 0 }
    const reply = await ask(must(this.keyNodes[keyNode]).url, calls.claims, claim).catch(
      () => undefined,
    )
    if (reply) this.record.badClaims.push({ request: id, keyNode, signed: reply !== 'refused' })
  }
}
