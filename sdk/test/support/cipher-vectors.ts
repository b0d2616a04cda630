/** vectors/cipher.json, for the SDK's cipher and for the audit's own. */

import { readFileSync } from 'node:fs'
import { type Address, bytesToHex, type Hex, hexToBytes } from 'viem'
import { describe, expect, test } from 'vitest'
import type { Unsealed, UnsealJob } from '../../src/cipher/answer.ts'
import { valueOfLimbs } from '../../src/cipher/carries.ts'
import type * as decode from '../../src/cipher/decode.ts'
import type * as input from '../../src/cipher/input.ts'
import type { Opened, OpenJob, Subject } from '../../src/cipher/share.ts'
import { shapeOf } from '../../src/handle.ts'
import { at } from '../../src/lists.ts'

type Cipher = Pick<typeof decode, 'decodeLimbs'> &
  Pick<typeof input, 'encryptInput' | 'verifyInput'> & {
    checkShares(job: OpenJob): number[]
    openShares(job: OpenJob): Opened
    openAnswers(job: UnsealJob): Unsealed[]
  }

export const read = (name: string) =>
  JSON.parse(readFileSync(new URL(`../../../vectors/${name}.json`, import.meta.url), 'utf8'))

type Answer = { key_node: number; answer_key: Hex; channel: Hex; sealed: Hex; share: Hex }

const cipher: {
  public_keys: Hex
  context: { chain_id: number; executor: Address; app: Address; sender: Address }
  inputs: { input: Hex; limbs: number; value: string }[]
  decryption: {
    request_id: Hex
    public_key: Hex
    secret_key: Hex
    handles: { handle: Hex; ciphertext: Hex; folded_limbs: number; value: string }[]
    answers: Answer[]
    wrong_answer: Answer
  }
} = read('cipher')

const { decryption } = cipher
const publicKeys = hexToBytes(cipher.public_keys)
const requestId = hexToBytes(decryption.request_id)

function job(answers = decryption.answers): OpenJob {
  return {
    publicKeys,
    requestId,
    subjects: decryption.handles.map(({ handle, ciphertext, folded_limbs }) => ({
      handle: hexToBytes(handle),
      bound: shapeOf(handle).bound,
      ciphertext: hexToBytes(ciphertext),
      foldedLimbs: folded_limbs,
    })),
    shares: answers.map(({ key_node, share }) => ({ keyNode: key_node, bytes: hexToBytes(share) })),
  }
}

export function testCipher({
  openAnswers,
  checkShares,
  openShares,
  decodeLimbs,
  encryptInput,
  verifyInput,
}: Cipher) {
  describe('decryption', () => {
    const everyone = { wrongKeyNodes: decryption.answers.map(({ key_node }) => key_node) }

    test('sealed answers open to their shares, and only as the key node that sealed them', () => {
      const open = (shift: number, channel?: Uint8Array) =>
        openAnswers({
          ...job(),
          secretKey: hexToBytes(decryption.secret_key),
          answers: decryption.answers.map(({ key_node, answer_key, sealed }) => ({
            keyNode: key_node + shift,
            answerKey: hexToBytes(answer_key),
            sealed: hexToBytes(sealed),
            channel,
          })),
        }).map(({ channel, share }) => ({
          channel: bytesToHex(channel),
          share: share && bytesToHex(share),
        }))
      expect(decryption.answers).toMatchObject(open(0))
      expect(open(1).filter(({ share }) => share)).toEqual([])
      const [first, ...others] = open(0, hexToBytes(at(decryption.answers, 0).channel))
      expect([first?.share, others.filter(({ share }) => share)]).toEqual([
        decryption.answers[0]?.share,
        [],
      ])
    })

    test('shares combine to the values, negative ones too', () => {
      const opened = openShares(job())
      const values = 'plaintexts' in opened && decodeLimbs(opened.plaintexts).map(valueOfLimbs)
      expect(values).toEqual(decryption.handles.map(({ value }) => BigInt(value)))
    })

    test('a wrong share is named, and no other', () => {
      const wrong = decryption.wrong_answer
      const others = decryption.answers.filter(({ key_node }) => key_node !== wrong.key_node)
      const answers = [...others.slice(0, 8), wrong]
      expect(openShares(job(answers))).toEqual({ wrongKeyNodes: [wrong.key_node] })
    })

    test('fewer shares than the threshold can be checked, each by itself', () => {
      const [wrong, right] = [decryption.wrong_answer, decryption.answers]
      const other = right.filter(({ key_node }) => key_node !== wrong.key_node).slice(0, 1)
      expect(checkShares(job(other))).toEqual([])
      expect(checkShares(job([...other, wrong]))).toEqual([wrong.key_node])
    })

    test('shares do not verify for another request, handle, ciphertext or order', () => {
      const honest = job()
      const [first, rest] = [at(honest.subjects, 0), honest.subjects.slice(1)]
      const changed = (change: Partial<Subject>) => ({
        ...honest,
        subjects: [{ ...first, ...change }, ...rest],
      })
      const shifted = first.ciphertext.slice()
      shifted.set(publicKeys.subarray(0, 32), 32)
      expect(openShares({ ...honest, requestId: new Uint8Array(32) })).toEqual(everyone)
      expect(openShares(changed({ handle: at(rest, 0).handle }))).toEqual(everyone)
      expect(openShares(changed({ ciphertext: shifted }))).toEqual(everyone)
      expect(openShares({ ...honest, subjects: [...rest, first] })).toEqual(everyone)
    })

    test('changing any word of a share gets it refused', () => {
      const honest = job()
      const [first, ...rest] = honest.shares
      if (!first) throw new Error('no shares')
      for (let offset = 0; offset < first.bytes.length; offset += 32) {
        const bytes = first.bytes.map((byte, i) => (i === offset ? byte ^ 2 : byte))
        const shares = [{ ...first, bytes }, ...rest]
        expect(openShares({ ...honest, shares })).toEqual({ wrongKeyNodes: [first.keyNode] })
      }
    })
  })

  test('inputs have the sizes of those that Rust makes, and are never the same twice', () => {
    const context = { ...cipher.context, chainId: cipher.context.chain_id }
    for (const { input, limbs, value } of cipher.inputs) {
      const encrypt = () => encryptInput({ publicKeys, context, limbs, value: BigInt(value) })
      const first = encrypt()
      expect(first.length).toBe(hexToBytes(input).length)
      expect(first.subarray(0, 64)).not.toEqual(encrypt().subarray(0, 64))
    }
  })

  test('an input that Rust made is accepted, but not elsewhere, nor with any element changed', () => {
    const context = { ...cipher.context, chainId: cipher.context.chain_id }
    for (const { limbs, ...vector } of cipher.inputs) {
      const job = { publicKeys, context, limbs, input: hexToBytes(vector.input) }
      expect(verifyInput(job)).toBe(true)
      const changes = [
        { limbs: (limbs % 8) + 1 },
        { publicKeys: publicKeys.subarray(32) },
        { input: job.input.subarray(32) },
        { input: new Uint8Array() },
        { context: { ...context, chainId: context.chainId + 1 } },
        { context: { ...context, executor: context.app } },
        { context: { ...context, app: context.sender } },
        { context: { ...context, sender: context.app } },
      ]
      for (let at = 1; at < job.input.length; at += 32)
        changes.push({ input: job.input.map((byte, i) => (i === at ? byte ^ 1 : byte)) })
      expect(changes.filter((change) => verifyInput({ ...job, ...change }))).toEqual([])
    }
  })
}
