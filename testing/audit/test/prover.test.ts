/** The prover as the SDK ships it: what its inputs show, and whether a second verifier agrees on them. */

import { bytesToHex, hexToBytes } from 'viem'
import { beforeAll, expect, test } from 'vitest'
import { encryptInput, type InputJob, verifyInput } from '../../../sdk/src/cipher/input.ts'
import { loadCipher } from '../../../sdk/src/cipher/wasm.ts'
import { read } from '../../../sdk/test/support/cipher-vectors.ts'
import { tagOf, verifyInputV2 } from '../src/cipher/input-v2.ts'
import { range } from '../src/util.ts'

/** The challenge has this length, and all else but the tag a multiple of it. */
const PIECE_BYTES = 16
const { public_keys, context } = read('cipher')
const seed = new Uint8Array(32).fill(1)
const use = {
  publicKeys: hexToBytes(public_keys),
  inputSeed: seed,
  context: { ...context, chainId: 1 },
}

const starts = (input: Uint8Array) =>
  range(Math.floor(input.length / PIECE_BYTES)).map((i) => i * PIECE_BYTES)

beforeAll(loadCipher)

test('no two inputs share a point or a scalar, even if their randomness is the same', () => {
  const fresh = { ...use, value: 0n, limbs: 3 }
  const seeded = { ...fresh, randomness: new Uint8Array(32) }
  const other = `0x${'77'.repeat(20)}`
  const elsewhere = [{ chainId: 2 }, { executor: other }, { app: other }, { sender: other }]
  const jobs: InputJob[] = [
    fresh,
    fresh,
    seeded,
    { ...seeded, value: 1n << 16n },
    { ...seeded, limbs: 4 },
    { ...seeded, inputSeed: new Uint8Array(32) },
    ...elsewhere.map((change) => ({ ...seeded, context: { ...use.context, ...change } })),
  ]
  const pieces = jobs
    .map(encryptInput)
    .flatMap((input) => starts(input).map((at) => bytesToHex(input.subarray(at, at + PIECE_BYTES))))
  expect(new Set(pieces).size).toBe(pieces.length)
})

test('both verifiers accept the least and the greatest value of each width', () => {
  for (let limbs = 1; limbs <= 8; limbs++)
    for (const value of [0n, (1n << BigInt(8 * limbs)) - 1n]) {
      const job = { ...use, seed, limbs, input: encryptInput({ ...use, limbs, value }) }
      expect([verifyInput(job), verifyInputV2(job)], `${value}`).toEqual([true, true])
    }
}, 120_000)

test("both refuse an input that has any part of another's, though its tag holds", () => {
  const encrypt = () => encryptInput({ ...use, limbs: 3, value: 5n })
  const [one, other] = [encrypt(), encrypt()]
  for (const at of starts(one)) {
    const job = { ...use, seed, limbs: 3, input: one.slice() }
    job.input.set(other.subarray(at, at + 2 * PIECE_BYTES), at)
    const tag = tagOf(job)
    job.input.set(tag, one.length - tag.length)
    expect([verifyInput(job), verifyInputV2(job)], `byte ${at}`).toEqual([false, false])
  }
}, 120_000)
