/** Inputs of format 1: the ciphertext, its range proof, and a proof of knowing its randomness. */

import { concatBytes, hexToBytes } from '@noble/hashes/utils.js'
import type { Address } from 'viem'
import {
  at,
  chunks,
  commit,
  dot,
  ELEMENT_BYTES,
  Fn,
  G,
  Point,
  pointsFromBytes,
  randomScalar,
  scalarFromBytes,
  scalarToBytes,
  sum,
  type Term,
  times,
} from './group.ts'
import { networkKey } from './keys.ts'
import { type Opening, proveRange, verifyRange } from './range-proof.ts'
import { Transcript } from './transcript.ts'

const MAX_LIMBS = 8

type InputContext = { chainId: number; executor: Address; app: Address; sender: Address }

export type InputJob = {
  publicKeys: Uint8Array
  context: InputContext
  value: bigint
  limbs: number
}

/** Bulletproofs aggregate a power of two of values; the rest are this. */
const PADDING: Opening = { digit: 0n, blinding: 0n, commitment: Point.ZERO }

export const paddedWidth = (limbs: number) => 2 ** Math.ceil(Math.log2(limbs))

/** Two commitments and two responses. */
const KNOWLEDGE_PROOF_BYTES = 4 * ELEMENT_BYTES

/** The caller has checked that `value` fits in `limbs` bytes. */
export function encryptInput({ publicKeys, context, value, limbs }: InputJob): Uint8Array {
  const key = networkKey(publicKeys)
  const openings = times(limbs, (i): Opening => {
    const [digit, blinding] = [(value >> BigInt(8 * i)) & 0xffn, randomScalar()]
    return { digit, blinding, commitment: commit(digit, blinding, key.point) }
  })
  const ciphertext = concatBytes(
    ...openings.map(({ blinding, commitment }) => encodeLimb(blinding, commitment)),
  )
  const statement = () => bind(key.bytes, context, ciphertext)

  const padded = times(paddedWidth(limbs), (i) => openings[i] ?? PADDING)
  const rangeProof = proveRange(statement(), key.point, padded)

  const transcript = statement()
  transcript.append('range-proof', rangeProof)
  return concatBytes(ciphertext, rangeProof, proveKnowledge(transcript, key.point, openings))
}

export type VerifyJob = Omit<InputJob, 'value'> & { input: Uint8Array }

/** The operators' verdict on an input: false means that it counts as zero. */
export function verifyInput({ publicKeys, context, limbs, input }: VerifyJob): boolean {
  const key = networkKey(publicKeys)
  const ciphertext = input.subarray(0, 2 * ELEMENT_BYTES * limbs)
  const rangeProof = input.subarray(ciphertext.length, -KNOWLEDGE_PROOF_BYTES)
  // All zeros is how a rejected input is shown, so no valid one may look the same.
  if (limbs > MAX_LIMBS || ciphertext.every((byte) => byte === 0)) return false
  const statement = () => bind(key.bytes, context, ciphertext)
  try {
    const points = pointsFromBytes(ciphertext)
    const [hints, masked] = [
      times(limbs, (i) => at(points, 2 * i)),
      times(limbs, (i) => at(points, 2 * i + 1)),
    ]
    const transcript = statement()
    transcript.append('range-proof', rangeProof)
    const commitments = times(paddedWidth(limbs), (i) => masked[i] ?? PADDING.commitment)
    return (
      verifyKnowledge(
        transcript,
        key.point,
        hints,
        masked,
        input.subarray(-KNOWLEDGE_PROOF_BYTES),
      ) && verifyRange(statement(), key.point, commitments, rangeProof)
    )
  } catch {
    // It has the wrong length, or bytes that are no point or no scalar.
    return false
  }
}

const encodeLimb = (blinding: bigint, commitment: Point) =>
  concatBytes(G.multiply(blinding).toBytes(), commitment.toBytes())

export function appendContext(transcript: Transcript, context: InputContext) {
  transcript.appendU64('chain-id', context.chainId)
  for (const party of ['executor', 'app', 'sender'] as const)
    transcript.append(party, hexToBytes(context[party].slice(2)))
}

function bind(key: Uint8Array, context: InputContext, ciphertext: Uint8Array): Transcript {
  const transcript = new Transcript('veilpay/input/v1')
  transcript.append('network-key', key)
  appendContext(transcript, context)
  transcript.append('ciphertext', ciphertext)
  return transcript
}

/** One Schnorr proof covers all limbs: it opens a sum whose weights were fixed after they were. */
function proveKnowledge(transcript: Transcript, key: Point, openings: Opening[]): Uint8Array {
  const weights = openings.map(() => transcript.weight())
  const weighted = (part: 'digit' | 'blinding') =>
    dot(
      weights,
      weights.map((_, i) => at(openings, i)[part]),
    )
  const [digitNonce, blindingNonce] = [randomScalar(), randomScalar()]
  const commitment = encodeLimb(blindingNonce, commit(digitNonce, blindingNonce, key))
  transcript.append('commitment', commitment)
  const challenge = transcript.challenge('challenge')
  return concatBytes(
    commitment,
    scalarToBytes(Fn.create(blindingNonce + challenge * weighted('blinding'))),
    scalarToBytes(Fn.create(digitNonce + challenge * weighted('digit'))),
  )
}

function verifyKnowledge(
  transcript: Transcript,
  key: Point,
  hints: Point[],
  masked: Point[],
  proof: Uint8Array,
): boolean {
  const weights = hints.map(() => transcript.weight())
  const commitment = proof.subarray(0, 2 * ELEMENT_BYTES)
  transcript.append('commitment', commitment)
  const challenge = transcript.challenge('challenge')
  const nonces = pointsFromBytes(commitment)
  const responses = chunks(proof.subarray(commitment.length), ELEMENT_BYTES).map(scalarFromBytes)
  const [blinding, digit] = [at(responses, 0), at(responses, 1)]
  const opens = (nonce: Point, points: Point[], opening: Term[]) =>
    sum([
      ...opening,
      ...points.map((point, i): Term => [-challenge * at(weights, i), point]),
    ]).equals(nonce)
  return (
    opens(at(nonces, 0), hints, [[blinding, G]]) &&
    opens(at(nonces, 1), masked, [
      [digit, G],
      [blinding, key],
    ])
  )
}
