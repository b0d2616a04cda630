/** The cipher as WebAssembly, through the SDK's wrappers. */

import { hexToBytes } from 'viem'
import { beforeAll, expect, test } from 'vitest'
import { openAnswers } from '../src/cipher/answer.ts'
import { decodeLimbs } from '../src/cipher/decode.ts'
import { encryptBatch, encryptInput, verifyBatch, verifyInput } from '../src/cipher/input.ts'
import { checkShares, openShares } from '../src/cipher/share.ts'
import { loadCipher } from '../src/cipher/wasm.ts'
import { read, testCipher } from './support/cipher-vectors.ts'
import { limbOf } from './support/limbs.ts'

beforeAll(loadCipher)

testCipher({ openAnswers, checkShares, openShares, decodeLimbs, encryptInput, verifyInput })

const vectors = read('inputs-v2')
const network = {
  publicKeys: hexToBytes(vectors.public_keys),
  inputSeed: hexToBytes(vectors.seed),
  context: { ...vectors.context, chainId: vectors.context.chain_id },
}

test('inputs of format 2 get the verdicts of the vectors', () => {
  for (const { why, limbs, input } of [...vectors.inputs, ...vectors.rejected_inputs])
    expect(verifyInput({ ...network, limbs, input: hexToBytes(input) }), why).toBe(
      why === undefined,
    )
})

test('given randomness decides an input, and must be whole', () => {
  const encrypt = (byte: number, length = 32) =>
    encryptInput({ ...network, value: 5n, limbs: 1, randomness: new Uint8Array(length).fill(byte) })
  expect(encrypt(1)).toEqual(encrypt(1))
  expect(encrypt(1)).not.toEqual(encrypt(2))
  expect(() => encrypt(1, 31)).toThrow()
})

test('a batch has the bytes that Rust makes from the same randomness, and holds for one sender', () => {
  const { batches, randomness } = read('batches')
  for (const { values, widths, batch } of batches) {
    const job = { ...network, widths, batch: hexToBytes(batch) }
    const secrets = { values: values.map(BigInt), randomness: hexToBytes(randomness) }
    expect(encryptBatch({ ...job, ...secrets })).toEqual(job.batch)
    expect(verifyBatch(job)).toBe(true)
    expect(verifyBatch({ ...job, context: { ...job.context, sender: job.context.app } })).toBe(
      false,
    )
  }
})

function decode(value: bigint, bound: bigint, expected?: bigint) {
  return decodeLimbs([[{ point: limbOf(value), bound, expected }]])[0]?.[0]
}

test('values of either sign are found, at the edges of tables and strides', () => {
  for (const magnitude of [0n, 1n, 1023n, 1024n, 2047n, 131_008n, 4_194_305n, 987_654_321n])
    for (const value of [magnitude, -magnitude]) {
      expect(decode(value, magnitude)).toBe(value)
      expect(decode(value, 1n << 42n, 0n)).toBe(value)
    }
})

test('a value is found at its bound, and refused beyond it', () => {
  for (const expected of [undefined, 0n, -5n, 1n << 60n]) {
    expect(decode(-70_000n, 70_000n, expected)).toBe(-70_000n)
    expect(() => decode(70_001n, 70_000n, expected)).toThrow('bound')
  }
})
