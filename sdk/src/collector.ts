/** Gathers key nodes' answers to one request, from any gateways, until enough of them verify. */

import { bytesToHex, concat, type Hex, hashTypedData, hexToBytes, sha256, size } from 'viem'
import { at, ELEMENT_BYTES } from './cipher/group.ts'
import { shareLength } from './cipher/share.ts'
import type { Context } from './context.ts'
import type { DecryptReply } from './gateway/api.ts'
import { foldedLimbs, type Shape, shapeOf } from './handle.ts'
import type { JobOptions } from './job-queue.ts'
import { decryptionDomain } from './network.ts'
import type { Request } from './request.ts'

type AnswerGroup = DecryptReply['answers'][number]

/** A gateway, as one request knows it. */
export type Source = {
  /** Key nodes in whose name it passed on what they did not sign. That may be the fault of either. */
  spoiled: Set<number>
  onLiar: (keyNode: number) => void
}

/** One key node's share of the request, for the ciphertexts that it says were accepted. */
type Answer = { keyNode: number; ciphertexts: Hex[]; share: Uint8Array; source: Source }

const answerTypes = {
  Answer: [
    { name: 'request', type: 'bytes32' },
    { name: 'block', type: 'uint64' },
    { name: 'contents', type: 'bytes32' },
  ],
} as const

export class Collector {
  readonly #answers = new Map<number, Answer>()
  readonly #liars = new Set<number>()
  readonly #shapes: (Shape & { foldedLimbs: number })[]

  constructor(
    private readonly context: Context,
    private readonly request: Request,
    private readonly options: JobOptions,
  ) {
    const { handles, fold } = request.signed.request
    this.#shapes = handles
      .map(shapeOf)
      .map((shape) => ({ ...shape, foldedLimbs: foldedLimbs(shape, fold) }))
  }

  count() {
    return { have: this.#agreeing().length, need: this.context.network.keyThreshold }
  }

  hasEnough() {
    return this.#agreeing().length >= this.context.network.keyThreshold
  }

  /** What to ask a gateway for. */
  wanted() {
    const { have, need } = this.count()
    const heard = [...this.#answers.keys(), ...this.#liars]
    if (this.context.network.keyNodes.length - heard.length >= need - have)
      return { have: heard, need: need - have }
    // Too many lied for the rest to suffice. All that can help is that one of them recovers.
    this.#answers.clear()
    this.#liars.clear()
    return { have: [], need }
  }

  /** Whether more was spoiled than all the key nodes that can be bad could account for. */
  isTampering({ spoiled }: Source) {
    const { keyNodes, keyThreshold } = this.context.network
    return spoiled.size > keyNodes.length - keyThreshold
  }

  /** Looks no further than it must, so that a long reply full of forgeries costs little. */
  async add({ ciphertexts, shares }: AnswerGroup, source: Source) {
    if (this.isTampering(source)) return
    const isNew = (keyNode: number) =>
      ![this.#answers, this.#liars, source.spoiled].some((heard) => heard.has(keyNode))
    const byKeyNode = new Map(shares.map((answer) => [answer.key_node, answer]))
    const fresh = [...byKeyNode.values()].filter(({ key_node }) => isNew(key_node))
    const digests = fresh.length > 0 ? ciphertexts.map((bytes) => sha256(bytes)) : []
    const outcomes = await Promise.all(fresh.map((answer) => this.#unseal(digests, answer)))

    for (const [i, { key_node: keyNode }] of fresh.entries()) {
      const outcome = at(outcomes, i)
      if (typeof outcome !== 'string' && this.#fits(ciphertexts, outcome))
        this.#answers.set(keyNode, { keyNode, ciphertexts, share: outcome, source })
      else if (outcome === 'unsigned') source.spoiled.add(keyNode)
      else this.#blame({ keyNode, source }, 'its answer is malformed')
    }
  }

  /** Each handle's limbs, or undefined if dropping wrong shares has left too few. */
  async open(): Promise<bigint[][] | undefined> {
    const publicKeys = await this.context.publicKeys()
    while (this.hasEnough()) {
      const chosen = this.#chosen()
      const subjects = this.#shapes.map(({ bound, foldedLimbs }, i) => ({
        handle: hexToBytes(at(this.request.signed.request.handles, i)),
        bound,
        ciphertext: hexToBytes(at(at(chosen, 0).ciphertexts, i)),
        foldedLimbs,
      }))
      const shares = chosen.map(({ keyNode, share }) => ({ keyNode, bytes: share }))
      const job = { publicKeys, requestId: hexToBytes(this.request.id), subjects, shares }
      const outcome = await this.context.engine('openShares', job, this.options)
      if ('limbs' in outcome) return outcome.limbs
      for (const answer of chosen)
        if (outcome.wrongKeyNodes.includes(answer.keyNode))
          this.#blame(answer, 'its share is wrong')
    }
    return undefined
  }

  /** The shares that `open` used, in the clear. Only for handles that are public anyway. */
  reveal() {
    return this.#chosen().map(({ keyNode, share }) => ({
      key_node: keyNode,
      opened: bytesToHex(share),
    }))
  }

  #chosen() {
    return this.#agreeing().slice(0, this.context.network.keyThreshold)
  }

  /** The largest set of answers about the same ciphertexts. */
  #agreeing(): Answer[] {
    const groups = new Map<string, Answer[]>()
    for (const answer of this.#answers.values()) {
      const key = answer.ciphertexts.join().toLowerCase()
      groups.set(key, [...(groups.get(key) ?? []), answer])
    }
    return [...groups.values()].sort((a, b) => b.length - a.length)[0] ?? []
  }

  async #unseal(digests: Hex[], answer: AnswerGroup['shares'][number]) {
    const [{ network, engine }, { id, key }] = [this.context, this.request]
    const member = network.keyNodes[answer.key_node]
    if (!member) return 'unsigned'
    const contents = sha256(concat([...digests, sha256(answer.sealed)]))
    const hash = hashTypedData({
      domain: decryptionDomain(network),
      types: answerTypes,
      primaryType: 'Answer',
      message: { request: id, block: BigInt(answer.block), contents },
    })
    const job = {
      hash: hexToBytes(hash),
      signature: hexToBytes(answer.signature),
      keyNode: answer.key_node,
      address: hexToBytes(member.address),
      key,
      requestId: hexToBytes(id),
      sealed: hexToBytes(answer.sealed),
    }
    return engine('openAnswer', job, this.options)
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

  #blame({ keyNode, source }: Pick<Answer, 'keyNode' | 'source'>, reason: string) {
    this.#answers.delete(keyNode)
    this.#liars.add(keyNode)
    source.onLiar(keyNode)
    this.context.onFault?.({ role: 'keyNode', index: keyNode, reason })
  }
}
