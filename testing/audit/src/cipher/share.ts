/** From key nodes' shares to a request's values. There is no way to combine shares without verifying them. */

import { sha256 } from '@noble/hashes/sha2.js'
import { concatBytes } from '@noble/hashes/utils.js'
import { type HiddenLimb, hiddenLimb, SCALE } from './decode.ts'
import {
  at,
  chunks,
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

/** One key node's share of a whole request. */
export type Share = { keyNode: number; bytes: Uint8Array }

export type Subject = {
  handle: Uint8Array
  /** The handle's bound on each limb. */
  bound: bigint
  ciphertext: Uint8Array
  /** How many of the highest limbs are decrypted as one. */
  foldedLimbs: number
}

export type OpenJob = {
  publicKeys: Uint8Array
  requestId: Uint8Array
  subjects: Subject[]
  /** From distinct key nodes. To open the request, as many as the threshold. */
  shares: Share[]
}

/** A subject's limbs, decrypted but still in the exponent. Those that were folded come out as one. */
export type Plaintext = HiddenLimb[]

export type Opened = { plaintexts: Plaintext[] } | { wrongKeyNodes: number[] }

/** A partial decryption of each limb that is left after folding, then two commitments and a response. */
export const shareLength = (limbs: number) => (limbs + 3) * ELEMENT_BYTES

/** A share is right if `terms`, with each hint times its scalar, sum to zero. */
type Proof = { keyNode: number; partials: Point[]; terms: Term[]; hintScalars: bigint[] }

/** The key nodes whose shares are wrong. There may be any number of shares, and nothing is combined. */
export const checkShares = (job: OpenJob): number[] => parse(job).findWrong()

export function openShares(job: OpenJob): Opened {
  const { subjects, hints, proofs, findWrong } = parse(job)
  if (proofs.length < job.shares.length || !allHold(hints, proofs))
    return { wrongKeyNodes: findWrong() }

  const coefficients = lagrangeAtZero(proofs.map(({ keyNode }) => BigInt(keyNode + 1)))
  let position = 0
  const unmask = ({ masked, bound }: Limb) => {
    const masks = proofs.map(({ partials }, j) =>
      shortTerm(-SCALE * at(coefficients, j), at(partials, position)),
    )
    position++
    return hiddenLimb(sum([[SCALE, masked], ...masks]), bound)
  }
  return { plaintexts: subjects.map((limbs) => limbs.map(unmask)) }
}

/** No share has a proof if the ciphertexts do not decode. */
function parse(job: OpenJob) {
  const subjects = attempt(() => job.subjects.map(limbsOf)) ?? []
  const hints = subjects.flat().map(({ hint }) => hint)
  const bindings = job.subjects.map(({ handle, ciphertext, foldedLimbs }) =>
    concatBytes(handle, sha256(ciphertext), Uint8Array.of(foldedLimbs)),
  )
  const proofs = (hints.length > 0 ? job.shares : []).flatMap(
    (share) => attempt(() => parseProof(job, bindings, share, hints.length)) ?? [],
  )
  const findWrong = () => {
    const right = proofs.filter((proof) => allHold(hints, [proof])).map(({ keyNode }) => keyNode)
    return job.shares.map(({ keyNode }) => keyNode).filter((keyNode) => !right.includes(keyNode))
  }
  return { subjects, hints, proofs, findWrong }
}

type Limb = { hint: Point; masked: Point; bound: bigint }

function limbsOf({ ciphertext, bound, foldedLimbs }: Subject): Limb[] {
  const limbs = chunks(ciphertext, 2 * ELEMENT_BYTES)
    .map(pointsFromBytes)
    .map((pair) => ({ hint: at(pair, 0), masked: at(pair, 1), bound }))
  const high = limbs.splice(-foldedLimbs)
  const fold = (half: 'hint' | 'masked') =>
    sum(high.map((limb, i) => [256n ** BigInt(i), limb[half]]))
  return [
    ...limbs,
    {
      hint: fold('hint'),
      masked: fold('masked'),
      bound: (bound * (256n ** BigInt(foldedLimbs) - 1n)) / 255n,
    },
  ]
}

/** A short negative scalar stays short if its point takes the sign. */
function shortTerm(scalar: bigint, point: Point): Term {
  const reduced = Fn.create(scalar)
  return reduced > Fn.ORDER / 2n ? [Fn.neg(reduced), point.negate()] : [reduced, point]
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
function parseProof(
  job: OpenJob,
  bindings: Uint8Array[],
  { keyNode, bytes }: Share,
  limbs: number,
): Proof {
  if (bytes.length !== shareLength(limbs)) throw new Error('a share of the wrong length')
  const partialBytes = bytes.subarray(0, limbs * ELEMENT_BYTES)
  const commitmentBytes = bytes.subarray(partialBytes.length, -ELEMENT_BYTES)
  const z = scalarFromBytes(bytes.subarray(-ELEMENT_BYTES))
  const [partials, commitments] = [pointsFromBytes(partialBytes), pointsFromBytes(commitmentBytes)]
  const key = publicShare(job.publicKeys, keyNode)

  const transcript = new Transcript('veilpay/share/v2')
  transcript.append('request', job.requestId)
  for (const binding of bindings) transcript.append('subject', binding)
  transcript.appendU64('key-node', keyNode)
  transcript.append('public-share', key.bytes)
  transcript.append('partials', partialBytes)
  const weights = transcript.weights(limbs)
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
