/** Gathers key nodes' answers to one request, from any gateways, until enough of them verify. */

import { concat, type Hex, hashTypedData, hexToBytes, sha256, size } from 'viem'
import { signedHash } from './answer-hash.ts'
import { type OpenJob, type Plaintext, shareLength } from './cipher/share.ts'
import { ELEMENT_BYTES } from './cipher/wasm.ts'
import type { Context } from './context.ts'
import type { Epoch } from './epochs.ts'
import type { DecryptUpdate } from './gateway/api.ts'
import { foldedLimbs, type Shape, shapeOf } from './handle.ts'
import type { JobOptions } from './job-queue.ts'
import { at } from './lists.ts'
import { decryptionDomain } from './network.ts'
import type { Request } from './request.ts'

type AnswerGroup = DecryptUpdate['answers'][number]
type SealedShare = AnswerGroup['shares'][number]

/** One key node's share of the request, for the ciphertexts that it says were accepted. */
type Answer = { keyNode: number; ciphertexts: Hex[]; digests: string; share: Uint8Array }

const answerTypes = {
  Answer: [
    { name: 'request', type: 'bytes32' },
    { name: 'epoch', type: 'uint32' },
    { name: 'block', type: 'uint64' },
    { name: 'contents', type: 'bytes32' },
  ],
} as const

/**
 * A key node that has been repaired answers again. But a bad one can sign any number of wrong answers
 * before the right ones can exist, and each that is kept costs a verification then.
 */
const ANSWERS_PER_KEY_NODE = 2

export class Collector {
  /** Each key node's latest, in order of arrival. */
  readonly #answers = new Set<Answer>()
  /** The signed answers that have come, right or wrong, so that a copy costs only its hash. */
  readonly #heard = new Set<string>()
  /** Those that have been checked alone. */
  readonly #checked = new WeakSet<Answer>()
  #hasBatchFailed = false
  /** Of the key nodes whose answers it holds. */
  #epoch: Epoch
  readonly #shapes: (Shape & { foldedLimbs: number })[]

  constructor(
    private readonly context: Context,
    private readonly request: Request,
    private readonly options: JobOptions,
  ) {
    this.#epoch = context.epochs.newest
    const { handles, fold } = request.signed.request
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

  /**
   * Takes one line's answers. Returns the key nodes in whose name came something that they did not
   * sign, which may be their fault or the gateway's.
   */
  async add(groups: AnswerGroup[]): Promise<number[]> {
    if (this.context.epochs.newest.number !== this.#epoch.number) this.#answers.clear()
    this.#epoch = this.context.epochs.newest
    // One line has at most one answer from each key node, and the first that it names counts.
    const unnamed = new Set(this.#epoch.keyNodes.keys())
    const spoiled: number[] = []
    for (const { ciphertexts, shares } of groups.slice(0, unnamed.size)) {
      const named = shares.filter(
        ({ key_node, epoch }) => epoch === this.#epoch.number && unnamed.delete(key_node),
      )
      if (named.length === 0) continue
      const digests = ciphertexts.map((bytes) => sha256(bytes))
      const unheard = named.flatMap(({ block, ...answer }) => {
        if (block !== null) return this.#ifUnheard(digests, block, answer) ?? []
        // No ledger has a height that JSON cannot carry, and the signature cannot be checked without it.
        spoiled.push(answer.key_node)
        return []
      })
      if (unheard.length === 0) continue
      const jobs = unheard.map(({ job }) => job)
      const outcomes = await this.context.engine('openAnswers', jobs, this.options)

      for (const [i, { keyNode }] of jobs.entries()) {
        const share = at(outcomes, i)
        if (share !== 'unsigned') this.#heard.add(at(unheard, i).name)
        if (share === 'unsigned') spoiled.push(keyNode)
        else if (share === 'malformed' || !this.#fits(ciphertexts, share))
          this.#blame(keyNode, 'its answer is malformed')
        else this.#keep({ keyNode, ciphertexts, digests: `${digests}`, share })
      }
    }
    return spoiled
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
        this.#dropWrong(doubted, await engine('checkShares', this.#job(doubted), this.options))
        continue
      }
      const outcome = await engine('openShares', this.#job(chosen), this.options)
      if ('plaintexts' in outcome) {
        // A threshold vouches for these ciphertexts, so any others are wrong.
        for (const { keyNode, digests } of this.#answers)
          if (digests !== at(chosen, 0).digests) this.#blame(keyNode, 'its ciphertext is wrong')
        return outcome.plaintexts
      }
      this.#hasBatchFailed = true
      this.#dropWrong(chosen, outcome.wrongKeyNodes)
    }
    return undefined
  }

  /** For answers that agree on the ciphertexts. */
  #job(answers: Answer[]): OpenJob {
    return {
      publicKeys: this.#epoch.publicKeys,
      requestId: hexToBytes(this.request.id),
      subjects: this.#shapes.map(({ bound, foldedLimbs }, i) => ({
        handle: hexToBytes(at(this.request.signed.request.handles, i)),
        bound,
        ciphertext: hexToBytes(at(at(answers, 0).ciphertexts, i)),
        foldedLimbs,
      })),
      shares: answers.map(({ keyNode, share }) => ({ keyNode, bytes: share })),
    }
  }

  #dropWrong(checked: Answer[], wrongKeyNodes: number[]) {
    for (const answer of checked) {
      this.#checked.add(answer)
      if (!wrongKeyNodes.includes(answer.keyNode)) continue
      this.#answers.delete(answer)
      this.#blame(answer.keyNode, 'its share is wrong')
    }
  }

  #keep(answer: Answer) {
    this.#answers.add(answer)
    const its = [...this.#answers].filter(({ keyNode }) => keyNode === answer.keyNode)
    for (const older of its.slice(0, -ANSWERS_PER_KEY_NODE)) this.#answers.delete(older)
  }

  #chosen() {
    return this.#agreeing().slice(0, this.#epoch.threshold)
  }

  /** The most key nodes that answered about the same ciphertexts, each with its first answer. */
  #agreeing(): Answer[] {
    const groups = new Map<string, Answer[]>()
    for (const answer of this.#answers) {
      const group = groups.get(answer.digests) ?? []
      if (group.every(({ keyNode }) => keyNode !== answer.keyNode))
        groups.set(answer.digests, [...group, answer])
    }
    return [...groups.values()].sort((a, b) => b.length - a.length)[0] ?? []
  }

  #ifUnheard(digests: Hex[], block: number, answer: Omit<SealedShare, 'block'>) {
    const [{ network }, { id, key }] = [this.context, this.request]
    const contents = sha256(concat([...digests, sha256(answer.sealed)]))
    const hash = hashTypedData({
      domain: decryptionDomain(network),
      types: answerTypes,
      primaryType: 'Answer',
      message: { request: id, epoch: answer.epoch, block: BigInt(block), contents },
    })
    const name = `${answer.key_node} ${hash}`
    if (this.#heard.has(name)) return undefined
    const job = {
      hash: hexToBytes(signedHash(decryptionDomain(network), hash, answer.path)),
      signature: hexToBytes(answer.signature),
      keyNode: answer.key_node,
      address: hexToBytes(at(this.#epoch.keyNodes, answer.key_node)),
      key,
      requestId: hexToBytes(id),
      sealed: hexToBytes(answer.sealed),
    }
    return { name, job }
  }

  /** Whether an answer has the shape of the request. */
  #fits(ciphertexts: Hex[], share: Uint8Array): boolean {
    const left = this.#shapes.reduce(
      (count, { limbs, foldedLimbs }) => count + limbs + 1 - foldedLimbs,
      0,
    )
    const fits = ({ limbs }: Shape, i: number) =>
      size(ciphertexts[i] ?? '0x') === 2 * ELEMENT_BYTES * limbs
    return share.length === shareLength(left) && this.#shapes.every(fits)
  }

  #blame(keyNode: number, reason: string) {
    this.context.liars.add(keyNode)
    this.context.onFault?.({ role: 'keyNode', index: keyNode, reason })
  }
}
