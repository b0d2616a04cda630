/** From key nodes' shares to a value. There is no way to combine shares without verifying them. */

import { sha256 } from '@noble/hashes/sha2.js'
import { valueOfLimbs } from './carries.ts'
import { logarithm } from './decode.ts'
import {
  at,
  ELEMENT_BYTES,
  Fn,
  G,
  type Point,
  pointsFromBytes,
  randomWeight,
  scalarFromBytes,
  sum,
  type Term,
} from './group.ts'
import { publicShare } from './keys.ts'
import { Transcript } from './transcript.ts'

export type Share = { keyNode: number; bytes: Uint8Array }

export type OpenJob = {
  publicKeys: Uint8Array
  requestId: Uint8Array
  handle: Uint8Array
  /** The handle's bound on each limb. */
  bound: bigint
  ciphertext: Uint8Array
  /** From as many distinct key nodes as the threshold. */
  shares: Share[]
}

export type Opened = { value: bigint; limbs: bigint[] } | { wrongKeyNodes: number[] }

/** A partial decryption of each limb, then two commitments and a response. */
export const shareLength = (limbs: number) => (limbs + 3) * ELEMENT_BYTES

/** A share is right if `terms`, with each hint times its scalar, sum to zero. */
type Proof = { keyNode: number; partials: Point[]; terms: Term[]; hintScalars: bigint[] }

export function openShares(job: OpenJob): Opened {
  const points = attempt(() => pointsFromBytes(job.ciphertext))
  if (!points) return { wrongKeyNodes: job.shares.map(({ keyNode }) => keyNode) }
  const hints = points.filter((_, i) => i % 2 === 0)
  const masked = points.filter((_, i) => i % 2 === 1)

  const parsed = job.shares.map((share) => attempt(() => parseProof(job, share, hints.length)))
  const proofs = parsed.filter((proof) => proof !== undefined)
  if (proofs.length < parsed.length || !allHold(hints, proofs)) {
    const right = proofs.filter((proof) => allHold(hints, [proof])).map(({ keyNode }) => keyNode)
    const all = job.shares.map(({ keyNode }) => keyNode)
    return { wrongKeyNodes: all.filter((keyNode) => !right.includes(keyNode)) }
  }

  const coefficients = lagrangeAtZero(proofs.map(({ keyNode }) => BigInt(keyNode + 1)))
  const digits = masked.map((limb, i) => {
    const mask = sum(proofs.map(({ partials }, j) => [at(coefficients, j), at(partials, i)]))
    return logarithm(limb.subtract(mask), job.bound)
  })
  return { value: valueOfLimbs(digits), limbs: digits }
}

/** Bytes from outside may not decode, which is a verdict and not a failure. */
function attempt<T>(decode: () => T): T | undefined {
  try {
    return decode()
  } catch {
    return undefined
  }
}

/**
 * The proof is Chaum and Pedersen's: `z G = A + c Y` and `z Σ w hint = B + c Σ w partial`.
 * Each equation gets a random factor, so that any number of them can be checked as one.
 */
function parseProof(job: OpenJob, { keyNode, bytes }: Share, limbs: number): Proof {
  if (bytes.length !== shareLength(limbs)) throw new Error('a share of the wrong length')
  const partialBytes = bytes.subarray(0, limbs * ELEMENT_BYTES)
  const commitmentBytes = bytes.subarray(partialBytes.length, -ELEMENT_BYTES)
  const z = scalarFromBytes(bytes.subarray(-ELEMENT_BYTES))
  const [partials, commitments] = [pointsFromBytes(partialBytes), pointsFromBytes(commitmentBytes)]
  const key = publicShare(job.publicKeys, keyNode)

  const transcript = new Transcript('veilpay/share/v1')
  transcript.appendU64('key-node', keyNode)
  transcript.append('public-share', key.bytes)
  transcript.append('handle', job.handle)
  transcript.append('digest', sha256(job.ciphertext))
  transcript.append('partials', partialBytes)
  const weights = partials.map(() => transcript.weight())
  transcript.append('request', job.requestId)
  transcript.append('commitment', commitmentBytes)
  const c = transcript.challenge('challenge')

  const [first, second] = [randomWeight(), randomWeight()]
  const terms: Term[] = [
    [first, at(commitments, 0)],
    [first * c, key.point],
    [-first * z, G],
    [second, at(commitments, 1)],
    ...partials.map((partial, i): Term => [second * c * at(weights, i), partial]),
  ]
  return { keyNode, partials, terms, hintScalars: weights.map((w) => -second * z * w) }
}

function allHold(hints: Point[], proofs: Proof[]): boolean {
  const hintTerms = hints.map(
    (hint, i): Term => [
      proofs.reduce((total, proof) => total + at(proof.hintScalars, i), 0n),
      hint,
    ],
  )
  return sum([...hintTerms, ...proofs.flatMap(({ terms }) => terms)]).is0()
}

function lagrangeAtZero(xs: bigint[]): bigint[] {
  const product = (factors: bigint[]) => Fn.create(factors.reduce((a, b) => a * b, 1n))
  return xs.map((x) => {
    const others = xs.filter((other) => other !== x)
    return Fn.div(product(others), product(others.map((other) => other - x)))
  })
}
