/** The audit's own cipher against the vectors, and against the Rust cipher that the SDK runs. */

import { bytesToHex, hexToBytes } from 'viem'
import { expect, test } from 'vitest'
import { inlineEngine } from '../../../sdk/src/engine.ts'
import { read, testCipher } from '../../../sdk/test/support/cipher-vectors.ts'
import { decodeLimbs } from '../src/cipher/decode.ts'
import { commit, G } from '../src/cipher/group.ts'
import { encryptInput, verifyInput } from '../src/cipher/input.ts'
import { tagHolds, verifyInputV2 } from '../src/cipher/input-v2.ts'
import { proveRange, verifyRange } from '../src/cipher/range-proof.ts'
import { checkShares, openShares } from '../src/cipher/share.ts'
import { Transcript } from '../src/cipher/transcript.ts'
import { openAnswers } from '../src/sealing.ts'

testCipher({ openAnswers, checkShares, openShares, decodeLimbs, encryptInput, verifyInput })

test("each cipher accepts the other's new inputs, at every width", async () => {
  const { public_keys, context } = read('cipher')
  const seed = new Uint8Array(32).fill(1)
  for (let limbs = 1; limbs <= 8; limbs++) {
    const job = {
      publicKeys: hexToBytes(public_keys),
      context: { ...context, chainId: 1 },
      limbs,
      value: 200n,
    }
    expect(await inlineEngine('verifyInput', { ...job, input: encryptInput(job) })).toBe(true)
    const input = await inlineEngine('encryptInput', { ...job, inputSeed: seed })
    expect(verifyInputV2({ ...job, seed, input })).toBe(true)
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
