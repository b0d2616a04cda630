/** Gathers key nodes' answers to one request, from any gateways, until enough of them verify. */

import {
  bytesToHex,
  concat,
  type Hex,
  hexToBytes,
  isAddressEqual,
  recoverTypedDataAddress,
  sha256,
  size,
} from 'viem'
import { at, ELEMENT_BYTES } from './cipher/group.ts'
import { unsealAnswer } from './cipher/seal.ts'
import { shareLength } from './cipher/share.ts'
import type { Context } from './context.ts'
import { type DecryptReply, GatewayError } from './gateway/api.ts'
import { type Shape, shapeOf } from './handle.ts'
import { decryptionDomain } from './network.ts'
import type { Request } from './request.ts'

type AnswerGroup = DecryptReply['answers'][number]

/** One key node's share of each handle, for the ciphertexts that it says were accepted. */
type Answer = { keyNode: number; ciphertexts: Hex[]; shares: Uint8Array[] }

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
  readonly #shapes: Shape[]

  constructor(
    private readonly context: Context,
    private readonly request: Request,
    private readonly publicKeys: Uint8Array,
  ) {
    this.#shapes = request.signed.request.handles.map(shapeOf)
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

  /** Throws a {@link GatewayError} for an answer that its key node did not sign. */
  async add({ ciphertexts, shares }: AnswerGroup) {
    for (const answer of shares) {
      const keyNode = answer.key_node
      if (this.#answers.has(keyNode) || this.#liars.has(keyNode)) continue
      if (!(await this.#isSigned(ciphertexts, answer)))
        throw new GatewayError(`it tampered with the answer of key node ${keyNode}`)
      try {
        const shares = this.#unseal(keyNode, ciphertexts, answer.sealed)
        this.#answers.set(keyNode, { keyNode, ciphertexts, shares })
      } catch {
        this.#blame(keyNode, 'its answer is malformed')
      }
    }
  }

  /** Each handle's limbs, or undefined if dropping wrong shares has left too few. */
  async open(): Promise<bigint[][] | undefined> {
    while (this.hasEnough()) {
      const chosen = this.#chosen()
      const outcomes = await Promise.all(
        this.request.signed.request.handles.map((handle, i) =>
          this.context.engine('openShares', {
            publicKeys: this.publicKeys,
            requestId: hexToBytes(this.request.id),
            handle: hexToBytes(handle),
            bound: at(this.#shapes, i).bound,
            ciphertext: hexToBytes(at(at(chosen, 0).ciphertexts, i)),
            shares: chosen.map(({ keyNode, shares }) => ({ keyNode, bytes: at(shares, i) })),
          }),
        ),
      )
      if (outcomes.every((outcome) => 'limbs' in outcome)) return outcomes.map(({ limbs }) => limbs)
      const wrong = outcomes.flatMap((outcome) => ('limbs' in outcome ? [] : outcome.wrongKeyNodes))
      for (const keyNode of new Set(wrong)) this.#blame(keyNode, 'its share is wrong')
    }
    return undefined
  }

  /** The shares that `open` used, in the clear. Only for handles that are public anyway. */
  reveal() {
    return this.#chosen().map(({ keyNode, shares }) => ({
      key_node: keyNode,
      opened: bytesToHex(concat(shares)),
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

  async #isSigned(ciphertexts: Hex[], answer: AnswerGroup['shares'][number]): Promise<boolean> {
    const { network } = this.context
    const contents = sha256(concat([...ciphertexts, answer.sealed].map((part) => sha256(part))))
    const signer = await recoverTypedDataAddress({
      domain: decryptionDomain(network),
      types: answerTypes,
      primaryType: 'Answer',
      message: { request: this.request.id, block: BigInt(answer.block), contents },
      signature: answer.signature,
    }).catch(() => undefined)
    const expected = network.keyNodes[answer.key_node]
    return Boolean(signer && expected && isAddressEqual(signer, expected.address))
  }

  #unseal(keyNode: number, ciphertexts: Hex[], sealed: Hex): Uint8Array[] {
    const { key, id } = this.request
    const opened = unsealAnswer(key, hexToBytes(id), keyNode, hexToBytes(sealed))
    let offset = 0
    const shares = this.#shapes.map(({ limbs }, i) => {
      if (size(at(ciphertexts, i)) !== 2 * ELEMENT_BYTES * limbs) throw new Error('wrong width')
      offset += shareLength(limbs)
      return opened.slice(offset - shareLength(limbs), offset)
    })
    if (offset !== opened.length) throw new Error('wrong length')
    return shares
  }

  #blame(keyNode: number, reason: string) {
    this.#answers.delete(keyNode)
    this.#liars.add(keyNode)
    this.context.onFault?.({ role: 'keyNode', index: keyNode, reason })
  }
}
