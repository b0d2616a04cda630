/**
 * Proves that commitments hold 8-bit digits: an aggregated Bulletproof (Bünz et al. 2018, sections
 * 4.2 and 4.3, whose names these are), in the encoding of the Rust `bulletproofs` crate.
 * Only operators verify, so there is only a prover here.
 */

import { interleavedMSMUnsafe } from '@noble/curves/abstract/curve.js'
import { ristretto255_hasher } from '@noble/curves/ed25519.js'
import { numberToBytesLE } from '@noble/curves/utils.js'
import { shake256 } from '@noble/hashes/sha3.js'
import { concatBytes, utf8ToBytes } from '@noble/hashes/utils.js'
import {
  at,
  chunks,
  commit,
  dot,
  Fn,
  G,
  Point,
  randomScalar,
  scalarToBytes,
  times,
} from './group.ts'
import type { Transcript } from './transcript.ts'

const BITS = 8
const TABLE_WINDOW_BITS = 8

/** The secret behind the commitment `digit * G + blinding * base`. */
export type Opening = { digit: bigint; blinding: bigint; commitment: Point }

type Vector = readonly bigint[]

type Generators = {
  g: Point[]
  h: Point[]
  /** `<gs, g> + <hs, h> + k * G`, in variable time: for blinded vectors only. */
  combine: (gs: Vector, hs: Vector, k: bigint) => Point
}

const generatorsByCount = new Map<number, Generators>()

function generatorChain(letter: 'G' | 'H', party: number): Point[] {
  const seed = concatBytes(utf8ToBytes(`GeneratorsChain${letter}`), numberToBytesLE(party, 4))
  const derive = ristretto255_hasher.deriveToCurve as (uniform: Uint8Array) => Point
  return chunks(shake256(seed, { dkLen: 64 * BITS }), 64).map(derive)
}

function generatorsFor(count: number): Generators {
  const known = generatorsByCount.get(count)
  if (known) return known
  const g = times(count, (party) => generatorChain('G', party)).flat()
  const h = times(count, (party) => generatorChain('H', party)).flat()
  const table = interleavedMSMUnsafe(Point, [...g, ...h, G], TABLE_WINDOW_BITS)
  const generators: Generators = {
    g,
    h,
    combine: (gs, hs, k) => table([...gs, ...hs, k].map((scalar) => Fn.create(scalar))),
  }
  generatorsByCount.set(count, generators)
  return generators
}

/** `x * a + y * b` */
const mix = (x: bigint, a: Vector, y: bigint, b: Vector) =>
  a.map((ai, i) => Fn.create(x * ai + y * at(b, i)))

function powers(base: bigint, length: number): bigint[] {
  const result = [1n]
  while (result.length < length) result.push(Fn.mul(at(result, result.length - 1), base))
  return result
}

/** The number of openings must be a power of two. */
export function proveRange(transcript: Transcript, base: Point, openings: Opening[]): Uint8Array {
  const { g, h, combine } = generatorsFor(openings.length)
  const size = g.length
  const proof: Uint8Array[] = []
  const send = (label: string, element: Point | bigint) =>
    proof.push(transcript.appendElement(label, element))

  transcript.separate('rangeproof v1')
  transcript.appendU64('n', BITS)
  transcript.appendU64('m', openings.length)
  for (const { commitment } of openings) transcript.appendElement('V', commitment)

  const bits = openings.flatMap(({ digit }) => times(BITS, (i) => (digit >> BigInt(i)) & 1n))
  const [alpha, rho] = [randomScalar(), randomScalar()]
  const [sL, sR] = [times(size, randomScalar), times(size, randomScalar)]
  // One addition for each bit, whichever it is.
  const bitTerms = bits.map((bit, i) => at([at(h, i).negate(), at(g, i)], Number(bit)))
  send(
    'A',
    bitTerms.reduce((sum, term) => sum.add(term), base.multiply(alpha)),
  )
  send('S', combine(sL, sR, 0n).add(base.multiply(rho)))
  const y = transcript.challenge('y')
  const z = transcript.challenge('z')

  // l(X) = l0 + sL X and r(X) = r0 + r1 X; their inner product is t0 + t1 X + t2 X^2.
  const ys = powers(y, size)
  const zs = powers(z, openings.length + 2).slice(2)
  const weight = (i: number) => at(zs, Math.floor(i / BITS)) << BigInt(i % BITS)
  const l0 = bits.map((bit) => bit - z)
  const r0 = bits.map((bit, i) => at(ys, i) * (bit - 1n + z) + weight(i))
  const r1 = sR.map((s, i) => at(ys, i) * s)
  const [tau1, tau2] = [randomScalar(), randomScalar()]
  send('T_1', commit(Fn.add(dot(l0, r1), dot(sL, r0)), tau1, base))
  send('T_2', commit(dot(sL, r1), tau2, base))
  const x = transcript.challenge('x')

  const [l, r] = [mix(1n, l0, x, sL), mix(1n, r0, x, r1)]
  const blindings = openings.map(({ blinding }) => blinding)
  send('t_x', dot(l, r))
  send('t_x_blinding', Fn.create(dot(zs, blindings) + tau1 * x + tau2 * x * x))
  send('e_blinding', Fn.create(alpha + rho * x))
  const w = transcript.challenge('w')

  const hWeights = powers(Fn.inv(y), size)
  return concatBytes(...proof, proveInnerProduct(transcript, combine, w, hWeights, l, r))
}

/**
 * The paper halves the generators in each round. This halves only their weights on the original
 * generators, so that every point comes from the one precomputed table.
 */
function proveInnerProduct(
  transcript: Transcript,
  combine: Generators['combine'],
  w: bigint,
  initialHWeights: Vector,
  l: Vector,
  r: Vector,
): Uint8Array {
  transcript.separate('ipp v1')
  transcript.appendU64('n', l.length)
  const proof: Uint8Array[] = []
  let [a, b] = [l, r]
  let [gWeights, hWeights] = [l.map(() => 1n), initialHWeights]

  while (a.length > 1) {
    const half = a.length / 2
    const [aLow, aHigh] = [a.slice(0, half), a.slice(half)]
    const [bLow, bHigh] = [b.slice(0, half), b.slice(half)]
    const isHigh = (i: number) => (i & half) !== 0
    const onto = (weights: Vector, high: boolean, values: Vector) =>
      weights.map((weight, i) => (isHigh(i) === high ? weight * at(values, i % half) : 0n))

    const L = combine(
      onto(gWeights, true, aLow),
      onto(hWeights, false, bHigh),
      w * dot(aLow, bHigh),
    )
    const R = combine(
      onto(gWeights, false, aHigh),
      onto(hWeights, true, bLow),
      w * dot(aHigh, bLow),
    )
    proof.push(transcript.appendElement('L', L), transcript.appendElement('R', R))
    const u = transcript.challenge('u')
    const uInverse = Fn.inv(u)

    a = mix(u, aLow, uInverse, aHigh)
    b = mix(uInverse, bLow, u, bHigh)
    gWeights = gWeights.map((weight, i) => Fn.mul(weight, isHigh(i) ? u : uInverse))
    hWeights = hWeights.map((weight, i) => Fn.mul(weight, isHigh(i) ? uInverse : u))
  }
  return concatBytes(...proof, scalarToBytes(at(a, 0)), scalarToBytes(at(b, 0)))
}
