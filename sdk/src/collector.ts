/**
 * Gathers key nodes' answers to one read, from any gateways, until enough of them verify.
 *
 * Shares are judged by their proofs. The signature on an answer key is looked at only to settle who is to blame for
 * a wrong share: the key node if it signed the key that sealed it, and otherwise whoever carried it.
 */

import { equalBytes } from '@noble/curves/utils.js'
import { type Hex, hashTypedData, hexToBytes, size } from 'viem'
import { type OpenJob, type Plaintext, shareLength } from './cipher/share.ts'
import { ELEMENT_BYTES } from './cipher/wasm.ts'
import type { Context } from './context.ts'
import type { Epoch } from './epochs.ts'
import type { DecryptUpdate } from './gateway/api.ts'
import { foldedLimbs, type Shape, shapeOf } from './handle.ts'
import type { JobOptions } from './job-queue.ts'
import { at } from './lists.ts'
import { committeesDomain } from './network.ts'
import { ANYONE, type Query } from './request.ts'

type AnswerGroup = DecryptUpdate['answers'][number]
type SealedShare = AnswerGroup['shares'][number]

/** One key node's share of the read, for these ciphertexts. */
type Answer = {
  keyNode: number
  ciphertexts: Hex[]
  /** The same for equal ciphertexts. */
  group: string
  share: Uint8Array
  key: NonNullable<SealedShare['key']>
  /** The gateway that brought it, and how to tell that it brought something useless. */
  carrier: number
  onSpoiled: (keyNode: number) => void
}

/** Far more than key nodes make in an hour. A gateway can make up any number. */
const MAX_CHANNELS = 256

/**
 * Through one gateway. A key node that has been repaired answers again. But a bad one can seal any number
 * of wrong shares before the right ones can exist, and each that is kept costs a verification then.
 */
const ANSWERS_PER_KEY_NODE = 2

export class Collector {
  /** Each key node's latest, in order of arrival. */
  readonly #answers = new Set<Answer>()
  /** Those that have been checked alone. */
  readonly #checked = new WeakSet<Answer>()
  #hasBatchFailed = false
  /** Of the key nodes whose answers it holds. */
  #epoch: Epoch
  readonly #shapes: (Shape & { foldedLimbs: number })[]

  constructor(
    private readonly context: Context,
    private readonly query: Query,
    private readonly options: JobOptions,
  ) {
    this.#epoch = context.epochs.newest
    const { handles, fold } = query.read
    this.#shapes = handles
      .map(shapeOf)
      .map((shape) => ({ ...shape, foldedLimbs: foldedLimbs(shape, fold) }))
  }

  count() {
    return { have: this.#agreeing().length, need: this.#epoch.threshold }
  }

  hasEnough() {
    return this.#agreeing().length >= this.#epoch.threshold
  }

  /** The most key nodes whose shares came through this gateway, agree on the ciphertexts, and may yet be right. */
  heldFrom(carrier: number): number[] {
    const its = [...this.#answers].filter((answer) => answer.carrier === carrier)
    return this.#agreeing(its).map(({ keyNode }) => keyNode)
  }

  /**
   * Takes one line's answers. `onSpoiled` is told of the key nodes in whose name came something
   * useless, which may be their fault or the gateway's.
   */
  async add(groups: AnswerGroup[], carrier: number, onSpoiled: Answer['onSpoiled']) {
    if (this.context.epochs.newest.number !== this.#epoch.number) this.#answers.clear()
    this.#epoch = this.context.epochs.newest
    // One line has at most one answer from each key node, and the first that it names counts.
    const unnamed = new Set(this.#epoch.keyNodes.keys())
    for (const { ciphertexts, shares } of groups.slice(0, unnamed.size)) {
      const named = shares.filter(
        ({ key_node, epoch }) => epoch === this.#epoch.number && unnamed.delete(key_node),
      )
      const opened = await this.#unseal(ciphertexts, named)
      const group = `${ciphertexts}`.toLowerCase()
      for (const { key_node: keyNode, key } of named) {
        const share = opened.get(keyNode)
        if (!key || !share) onSpoiled(keyNode)
        else {
          const answer = { keyNode, ciphertexts, group, share, key, carrier, onSpoiled }
          if (share.length === this.#shareLength()) this.#keep(answer)
          else await this.#convict([answer], 'its answer is malformed')
        }
      }
    }
  }

  /** The shares that open, by their key nodes. */
  async #unseal(ciphertexts: Hex[], sealed: SealedShare[]) {
    const [{ secretKey, channels }, shares] = [
      this.query.key,
      new Map<number, Uint8Array | undefined>(),
    ]
    const keyed = sealed.flatMap(({ key, ...rest }) => (key ? [{ ...rest, key: key.key }] : []))
    if (keyed.length === 0 || !this.#fits(ciphertexts)) return shares
    const answers = keyed.map(({ key_node, key, sealed }) => ({
      keyNode: key_node,
      answerKey: hexToBytes(key),
      channel: channels.get(key),
      sealed: hexToBytes(sealed),
    }))
    const job = { ...this.#reading(ciphertexts), secretKey, answers }
    const outcomes = await this.context.engine('openAnswers', job, this.options)
    if (channels.size > MAX_CHANNELS) channels.clear()
    for (const [i, { key_node, key }] of keyed.entries()) {
      channels.set(key, at(outcomes, i).channel)
      shares.set(key_node, at(outcomes, i).share)
    }
    return shares
  }

  /**
   * Each handle's plaintext, not yet decoded, or undefined if dropping wrong shares has left too few.
   *
   * One wrong share spoils a whole batch. So a known liar's share is checked alone before it may join
   * one, and so is every share of a request that has had a batch spoiled.
   */
  async open(): Promise<Plaintext[] | undefined> {
    const { engine, liars } = this.context
    const isInDoubt = (answer: Answer) =>
      !this.#checked.has(answer) && (this.#hasBatchFailed || liars.has(answer.keyNode))
    while (this.hasEnough()) {
      const chosen = this.#chosen()
      const doubted = chosen.filter(isInDoubt)
      if (doubted.length > 0) {
        await this.#dropWrong(
          doubted,
          await engine('checkShares', this.#job(doubted), this.options),
        )
        continue
      }
      const outcome = await engine('openShares', this.#job(chosen), this.options)
      if ('plaintexts' in outcome) {
        // A threshold vouches for these ciphertexts, so any others are wrong.
        const others = [...this.#answers].filter(({ group }) => group !== at(chosen, 0).group)
        await this.#convict(others, 'its ciphertext is wrong')
        return outcome.plaintexts
      }
      this.#hasBatchFailed = true
      await this.#dropWrong(chosen, outcome.wrongKeyNodes)
    }
    return undefined
  }

  /** For answers that agree on the ciphertexts. */
  #job(answers: Answer[]): OpenJob {
    const shares = answers.map(({ keyNode, share }) => ({ keyNode, bytes: share }))
    return { ...this.#reading(at(answers, 0).ciphertexts), shares }
  }

  #reading(ciphertexts: Hex[]): Omit<OpenJob, 'shares'> {
    return {
      publicKeys: this.#epoch.publicKeys,
      requestId: hexToBytes(this.query.id),
      subjects: this.#shapes.map(({ bound, foldedLimbs }, i) => ({
        handle: hexToBytes(at(this.query.read.handles, i)),
        bound,
        ciphertext: hexToBytes(at(ciphertexts, i)),
        foldedLimbs,
      })),
    }
  }

  #dropWrong(checked: Answer[], wrongKeyNodes: number[]) {
    for (const answer of checked) this.#checked.add(answer)
    const wrong = checked.filter(({ keyNode }) => wrongKeyNodes.includes(keyNode))
    return this.#convict(wrong, 'its share is wrong')
  }

  #keep(answer: Answer) {
    const its = [...this.#answers].filter(
      ({ keyNode, carrier }) => keyNode === answer.keyNode && carrier === answer.carrier,
    )
    if (its.some(({ share }) => equalBytes(share, answer.share))) return
    this.#answers.add(answer)
    for (const older of [...its, answer].slice(0, -ANSWERS_PER_KEY_NODE))
      this.#answers.delete(older)
  }

  #chosen() {
    return this.#agreeing().slice(0, this.#epoch.threshold)
  }

  /** The most key nodes that answered about the same ciphertexts, each with its first answer. */
  #agreeing(among: Iterable<Answer> = this.#answers): Answer[] {
    const groups = new Map<string, Answer[]>()
    for (const answer of among) {
      const group = groups.get(answer.group) ?? []
      if (group.every(({ keyNode }) => keyNode !== answer.keyNode))
        groups.set(answer.group, [...group, answer])
    }
    return [...groups.values()].sort((a, b) => b.length - a.length)[0] ?? []
  }

  /** Whether these have the shapes of the read's handles. */
  #fits(ciphertexts: Hex[]): boolean {
    const fits = ({ limbs }: Shape, i: number) =>
      size(at(ciphertexts, i)) === 2 * ELEMENT_BYTES * limbs
    return ciphertexts.length === this.#shapes.length && this.#shapes.every(fits)
  }

  #shareLength() {
    return shareLength(this.#shapes.reduce((sum, it) => sum + it.limbs + 1 - it.foldedLimbs, 0))
  }

  /** Drops wrong shares, and blames each on its key node or its carrier. */
  async #convict(answers: Answer[], reason: string) {
    for (const answer of answers) {
      this.#answers.delete(answer)
      if (!(await this.#isItsOwn(answer))) answer.onSpoiled(answer.keyNode)
      else {
        this.context.liars.add(answer.keyNode)
        this.context.onFault?.({ role: 'keyNode', index: answer.keyNode, reason })
      }
    }
  }

  async #isItsOwn({ keyNode, key: { key, signature } }: Answer) {
    // Everybody has the key of a public read, so anybody could have sealed its shares.
    if (this.query.reader === ANYONE) return false
    const hash = hashTypedData({
      domain: committeesDomain(this.context.network),
      types: { AnswerKey: [{ name: 'key', type: 'bytes32' }] },
      primaryType: 'AnswerKey',
      message: { key },
    })
    const address = hexToBytes(at(this.#epoch.keyNodes, keyNode))
    const job = { hash: hexToBytes(hash), signature: hexToBytes(signature), address }
    return this.context.engine('isSigned', job, this.options)
  }
}
