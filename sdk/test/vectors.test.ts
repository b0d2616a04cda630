/** The files in vectors/, which Rust and Solidity pass too. */

import { readFileSync } from 'node:fs'
import { type Address, bytesToHex, type Hex, hexToBytes } from 'viem'
import { describe, expect, test } from 'vitest'
import { valueOfLimbs } from '../src/cipher/carries.ts'
import { decodeLimbs } from '../src/cipher/decode.ts'
import { at, commit, G } from '../src/cipher/group.ts'
import { encryptInput, verifyInput } from '../src/cipher/input.ts'
import { tagHolds, verifyInputV2 } from '../src/cipher/input-v2.ts'
import { proveRange, verifyRange } from '../src/cipher/range-proof.ts'
import { unsealAnswer } from '../src/cipher/seal.ts'
import { checkShares, type OpenJob, openShares, type Subject } from '../src/cipher/share.ts'
import { Transcript } from '../src/cipher/transcript.ts'
import { GatewayError } from '../src/gateway/api.ts'
import { Hedge } from '../src/gateway/hedge.ts'
import { foldedLimbs, inputHandle, shapeOf } from '../src/handle.ts'
import type { Stage } from '../src/progress.ts'

const read = (name: string) =>
  JSON.parse(readFileSync(new URL(`../../vectors/${name}.json`, import.meta.url), 'utf8'))

type Answer = { key_node: number; sealed: Hex; share: Hex }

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

test('handles are folded as the vectors say', () => {
  for (const { handle, folded_limbs } of read('folds')) {
    expect(foldedLimbs(shapeOf(handle), 'high')).toBe(folded_limbs)
    expect(foldedLimbs(shapeOf(handle), 'none')).toBe(1)
  }
})

describe('decryption', () => {
  const key = {
    publicKey: hexToBytes(decryption.public_key),
    secretKey: hexToBytes(decryption.secret_key),
  }
  const everyone = { wrongKeyNodes: decryption.answers.map(({ key_node }) => key_node) }

  test('sealed answers open to their shares, and only as the key node that sealed them', () => {
    for (const { key_node, sealed, share } of decryption.answers) {
      const opened = unsealAnswer(key, requestId, key_node, hexToBytes(sealed))
      expect(bytesToHex(opened)).toBe(share)
      expect(() => unsealAnswer(key, requestId, key_node + 1, hexToBytes(sealed))).toThrow()
    }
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
    shifted.set(G.toBytes(), 32)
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

// That Rust accepts these proofs is shown by the operators themselves, in network.test.ts.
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

test('inputs of format 2 get the verdicts of the vectors', () => {
  const vectors = read('inputs-v2')
  const network = {
    publicKeys: hexToBytes(vectors.public_keys),
    seed: hexToBytes(vectors.seed),
    context: { ...vectors.context, chainId: vectors.context.chain_id },
  }
  for (const { why, tag_holds = true, limbs, input } of [
    ...vectors.inputs,
    ...vectors.rejected_inputs,
  ]) {
    const job = { ...network, limbs, input: hexToBytes(input) }
    expect([verifyInputV2(job), tagHolds(job)], why).toEqual([why === undefined, tag_holds])
  }
})

test('a range proof holds for a byte, and for nothing larger', () => {
  const base = G.multiply(77n)
  const holds = (digit: bigint) => {
    const commitment = commit(digit, 5n, base)
    const proof = proveRange(new Transcript('test'), base, [{ digit, blinding: 5n, commitment }])
    const verify = (bytes: Uint8Array) =>
      verifyRange(new Transcript('test'), base, [commitment], bytes)
    // The last scalar is in the inner product alone.
    expect(verify(proof.map((byte, i) => (i === proof.length - 32 ? byte ^ 1 : byte)))).toBe(false)
    return verify(proof)
  }
  expect([0n, 255n, 256n].map(holds)).toEqual([true, true, false])
})

test("transcripts match Merlin's own test vector", () => {
  const transcript = new Transcript('test protocol')
  transcript.append('some label', new TextEncoder().encode('some data'))
  expect(bytesToHex(transcript.challengeBytes('challenge', 32))).toBe(
    '0xd5a21972d0d5fe320c0d263fac7fffb8145aa640af6e9bca177c03c7efcf0615',
  )
})

test('handles have their shapes, and those of inputs are derived as the executor derives them', () => {
  const { operations, ...context } = read('handles')
  for (const { handle, limbs, bound, input } of operations) {
    expect(shapeOf(handle)).toEqual({ limbs, bound: BigInt(bound) })
    if (input) expect(inputHandle(context, input, limbs)).toBe(handle)
  }
})

type HedgeStep = {
  ms: number
  rank: number
  stage?: Stage | 'ready'
  end?: { error?: string; retry_after_ms?: number; jitter: number }
}

test.each<{ name: string; gateways: number; steps: HedgeStep[] }>(read('hedge'))(
  'the hedge: $name',
  ({ gateways, steps }) => {
    const hedge = new Hedge(gateways)
    for (const step of steps) {
      const { ms, rank, stage, end } = step
      if (stage) hedge.onStage(rank, stage)
      const error = end?.error ? new GatewayError('', end.error, end.retry_after_ms) : undefined
      if (end) hedge.onEnd(rank, error, ms, end.jitter)
      const calls: number[][] = []
      for (let call = hedge.nextCall(ms); call; call = hedge.nextCall(ms))
        calls.push([call.rank, call.open])
      const dueMs = hedge.nextDueMs()
      const due_ms = dueMs === undefined ? null : Math.round(dueMs)
      expect({ ...step, calls, due_ms, waiting: hedge.waiting() }).toEqual(step)
    }
  },
)
