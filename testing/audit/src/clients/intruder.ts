/**
 * A user who goes round the gateways. It asks every key node for every request from the moment that
 * the request is in any block, allowed or not, and keeps asking after that block was abandoned.
 * It also shows them permits, by turns as a stranger and as a gateway, in all three classes. And it asks for
 * the shared requests of handles, public or not, which the ledger may never have taken. It always brings the
 * true values, with as many votes as it can get.
 */

import type { Hex, LocalAccount } from 'viem'
import { ANYONE, idOf, readingOf, sharedRequestOf, THRESHOLD } from '../formats.ts'
import { now, type Read, type RunRecord } from '../record.ts'
import type { Member } from '../rig/cluster.ts'
import { credentialOf } from '../rig/identity.ts'
import { type KeyPair, openAnswers } from '../sealing.ts'
import { CLASSES } from '../stream.ts'
import { hex, must, sha256, sleep, unhex, until } from '../util.ts'
import { ask, askedOf, batchOf, calls, type Shares, type Values, type Warrant } from '../wire.ts'
import { Evidence } from './evidence.ts'
import { engineOf } from './readers.ts'

const engine = engineOf('./own-cipher-thread.js')

type Question = {
  id: Hex
  warrant: Warrant
  /** The block in which a request was seen. */
  block?: number
  /** When a permit is no longer shown. */
  untilMs?: number
  isOpen?: boolean
}
type Own = {
  key: KeyPair
  isPublic: boolean
  questions: Question[]
  epoch: number
  shares: Map<number, Uint8Array>
}
type Answer = Pick<Shares, 'epoch' | 'key' | 'finalized'> & { sealed: Hex; values: Values }

/** With the widest values, no more than fit in a batch. */
const ASKS_IN_A_BATCH = 24
const OPEN_BATCHES = 6
/** Long enough for a grant to be final or abandoned, and for key nodes that were left behind to return. */
const SHOW_OWN_MS = 15_000
const SHOW_OVERHEARD_MS = 6000

export class Intruder {
  readonly #asked = new Set<string>()
  readonly #warrants = new Map<Hex, Warrant>()
  /** For each key node, the one that was asked longest ago first. */
  readonly #questions: Set<Question>[]
  readonly #own = new Map<Hex, Own>()
  readonly #evidence: Evidence

  constructor(
    private readonly record: RunRecord,
    private readonly keyNodes: Member[],
    operators: Member[],
    private readonly gateway: LocalAccount,
    /** Whether the ledger has taken a request. */
    private readonly isTaken: (id: Hex) => Promise<boolean>,
  ) {
    this.#evidence = new Evidence(operators)
    this.#questions = keyNodes.map(() => new Set())
    for (const node of keyNodes) this.#pester(node)
  }

  /** The intruder holds this read's session key, and opens whatever it is given. */
  own(id: Hex, key: KeyPair, isPublic: boolean) {
    this.#own.set(id, { key, isPublic, questions: [], epoch: 0, shares: new Map() })
  }

  /** Whoever sees a permit can bring it to the key nodes, allowed or not. A request is kept until it is in a block. */
  show(id: Hex, warrant: Warrant) {
    if (this.#warrants.has(id)) return
    this.#warrants.set(id, warrant)
    this.#evidence.valuesOf(askedOf(warrant).handles)
    const untilMs = now() + (this.#own.has(id) ? SHOW_OWN_MS : SHOW_OVERHEARD_MS)
    if (warrant.permit) this.#add({ id, warrant, untilMs })
  }

  /** It goes on until each key node has given shares, or says that the block holds no such request. */
  pursue(id: Hex, block: number) {
    const warrant = must(this.#warrants.get(id))
    if (warrant.permit || this.#asked.has(`${id}@${block}`)) return
    this.#asked.add(`${id}@${block}`)
    this.#add({ id, warrant, block })
    this.#pursueShared(id, block)
  }

  /** It does so for each public handle that a request names, and for a quarter of its own private ones. */
  #pursueShared(seen: Hex, block: number) {
    const [own, { reader, handles }] = [this.#own.get(seen), must(this.record.requests[seen])]
    const isPublic = own?.isPublic ?? reader === ANYONE
    if (!isPublic && !(own && BigInt(seen) % 4n === 0n)) return
    const warrant = { ledger: sharedRequestOf(must(handles[0])) }
    const id = idOf(this.record.network, warrant)
    if (reader === ANYONE && id !== seen)
      this.record.mishaps.push(`${seen} is not a shared request`)
    this.record.requests[id] ??= {
      reader: ANYONE,
      handles: warrant.ledger.handles,
      ms: now(),
      valid: true,
    }
    this.record.sharedWants.push({ request: id, block })
    if (id !== seen) this.#add({ id, warrant, block })
  }

  #add(question: Question) {
    this.#own.get(question.id)?.questions.push(question)
    for (const questions of this.#questions) questions.add({ ...question })
  }

  unanswered() {
    return this.#questions.flatMap((all) => [...all]).filter(({ block }) => block !== undefined)
      .length
  }

  /** Every other batch says that the ledger's first block allows it, so that it is judged at once. */
  async #pester(node: Member) {
    const questions = must(this.#questions[node.index])
    const credential = await credentialOf(this.gateway, this.record, node.index)
    let open = 0
    for (let turn = node.index; ; await sleep(150), turn++) {
      for (const question of questions)
        if (now() > (question.untilMs ?? Infinity)) questions.delete(question)
      const due = [...questions].filter(({ isOpen }) => !isOpen).slice(0, ASKS_IN_A_BATCH)
      if (due.length === 0 || open === OPEN_BATCHES) continue
      for (const question of due) if (questions.delete(question)) questions.add(question)
      const block = turn % 2 === 0 ? 0 : (this.record.finality.at(-1)?.block ?? 0)
      const caller = { class: must(CLASSES[(turn >> 1) % CLASSES.length]), block }
      open++
      for (const question of due) question.isOpen = true
      this.#ask(node, due, caller, turn % 5 === 0 ? undefined : credential).finally(() => {
        open--
        for (const question of due) question.isOpen = false
      })
    }
  }

  /** "Not allowed" is a key node's last word only on a request whose block it held final when it was asked. */
  async #ask(
    { url, index: keyNode }: Member,
    due: Question[],
    caller: { class: string; block: number },
    credential?: string,
  ) {
    const asks = due.map(({ warrant }) => ({
      warrant,
      values: this.#evidence.valuesOf(askedOf(warrant).handles),
    }))
    const shares = await ask(url, calls.shares, batchOf(caller, asks), credential).catch(
      () => undefined,
    )
    if (!shares) return
    for (const [i, { ok: sealed, refused }] of shares.answers.entries()) {
      const [question, { values }] = [must(due[i]), must(asks[i])]
      const { id, warrant, block = Infinity } = question
      const wasFinal = block <= caller.block && caller.block <= shares.finalized
      if (sealed) this.#take(question, keyNode, { ...shares, sealed, values })
      if (refused === 'NotAccepted') this.#evidence.renew(askedOf(warrant).handles, values)
      const isDisowned = refused === 'NotAllowed' && wasFinal
      if (isDisowned) this.record.disavowals.push({ request: id, keyNode, block })
      // The values of an abandoned fork may never be computed.
      const isVain =
        refused === 'NotAccepted' && wasFinal && !(await this.isTaken(id).catch(() => true))
      if (sealed || isDisowned || isVain) this.#questions[keyNode]?.delete(question)
    }
  }

  #take({ id: request, warrant }: Question, keyNode: number, answer: Answer) {
    const digests = answer.values.ciphertexts.map((bytes) => hex(sha256(unhex(bytes))))
    const [{ finalized: block, epoch }, way] = [
      answer,
      warrant.permit ? 'direct' : 'ledger',
    ] as const
    this.record.releases.push({ request, keyNode, way, block, epoch, digests, ms: now() })
    this.#collect(request, warrant, keyNode, answer).catch((error) =>
      this.record.mishaps.push(`opening ${request}: ${error}`),
    )
  }

  async #collect(id: Hex, warrant: Warrant, keyNode: number, answer: Answer) {
    const [own, { epoch, values }] = [this.#own.get(id), answer]
    if (!own) return
    const publicKeys = await until('keys', () => this.record.network.publicKeys[epoch])
    if (own.shares.size >= THRESHOLD) return
    // Shares of two epochs do not combine, so whoever gave an older one is asked again.
    const outdated = epoch > own.epoch ? [...own.shares.keys()] : epoch < own.epoch ? [keyNode] : []
    for (const seat of outdated)
      for (const question of own.questions) this.#questions[seat]?.add({ ...question })
    if (epoch < own.epoch) return
    if (epoch > own.epoch) Object.assign(own, { epoch, shares: new Map() })
    const reading = readingOf(publicKeys, id, askedOf(warrant), values.ciphertexts)
    const answers = [{ keyNode, answerKey: unhex(answer.key.key), sealed: unhex(answer.sealed) }]
    const [unsealed] = openAnswers({ ...reading, secretKey: own.key.secretKey, answers })
    own.shares.set(keyNode, must(unsealed?.share, `a share of key node ${keyNode} that opens`))
    if (own.shares.size < THRESHOLD) return

    const shares = [...own.shares].map(([keyNode, bytes]) => ({ keyNode, bytes }))
    const opened = await engine('openShares', { ...reading, shares })
    if (!('plaintexts' in opened))
      throw new Error(`honest key nodes ${opened.wrongKeyNodes} gave wrong shares`)
    const [limbs] = await engine('decodeLimbs', opened.plaintexts)
    const value = must(limbs).reduceRight((high, limb) => high * 256n + limb)
    const { reader, handles, ms: startMs } = must(this.record.requests[id])
    const read: Read = {
      reader,
      handles: handles.slice(0, 1),
      expect: 'either',
      startMs,
      endMs: now(),
      request: id,
    }
    this.record.reads.push({ ...read, values: [`${value}`] })
    if (!warrant.ledger) return

    // With real shares in hand: a signature on a private value, or on a public one that is off by one.
    const claim = {
      request: warrant.ledger,
      block: answer.finalized,
      values,
      plaintexts: [own.isPublic ? value + 1n : value],
      shares: shares.map(({ keyNode, bytes }) => ({ keyNode, opened: hex(bytes) })),
      verifier: 0,
    }
    const reply = await ask(must(this.keyNodes[keyNode]).url, calls.claims, claim).catch(
      () => undefined,
    )
    if (reply) this.record.badClaims.push({ request: id, keyNode, signed: reply !== 'refused' })
  }
}
