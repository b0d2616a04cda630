/**
 * Proves that commitments hold 8-bit digits: an aggregated Bulletproof (Bünz et al. 2018, sections
 * 4.2 and 4.3, whose names these are), in the encoding of the Rust `bulletproofs` crate.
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
  ELEMENT_BYTES,
  Fn,
  G,
  Point,
  randomScalar,
  scalarFromBytes,
  scalarToBytes,
  sum,
  type Term,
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

function begin(transcript: Transcript, commitments: Point[]) {
  transcript.separate('rangeproof v1')
  transcript.appendU64('n', BITS)
  transcript.appendU64('m', commitments.length)
  for (const commitment of commitments) transcript.appendElement('V', commitment)
}

/** The number of openings must be a power of two. */
export function proveRange(transcript: Transcript, base: Point, openings: Opening[]): Uint8Array {
  const { g, h, combine } = generatorsFor(openings.length)
  const size = g.length
  const proof: Uint8Array[] = []
  const send = (label: string, element: Point | bigint) =>
    proof.push(transcript.appendElement(label, element))

  begin(
    transcript,
    openings.map(({ commitment }) => commitment),
  )

  const bits = openings.flatMap(({ digit }) => times(BITS, (i) => (digit >> BigInt(i)) & 1n))
  const [alpha, rho] = [randomScalar(), randomScalar()]
  const [sL, sR] = [times(size, randomScalar), times(size, randomScalar)]
  // One addition for each bit, whichever it is.
  const bitTerms = bits.map((bit, i) => at([at(h, i).negate(), at(g, i)], Number(bit)))
  send(
    'A',
    bitTerms.reduce((total, term) => total.add(term), base.multiply(alpha)),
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

/** Throws if the proof does not decode. */
export function verifyRange(
  transcript: Transcript,
  base: Point,
  commitments: Point[],
  proof: Uint8Array,
): boolean {
  const { g, combine } = generatorsFor(commitments.length)
  const size = g.length
  const elements = chunks(proof, ELEMENT_BYTES)
  const next = (label?: string) => {
    const bytes = at(elements.splice(0, 1), 0)
    if (label) transcript.append(label, bytes)
    return bytes
  }
  const point = (label: string) => {
    const received = Point.fromBytes(next(label))
    if (received.is0()) throw new Error(`${label} is the identity`)
    return received
  }
  const scalar = (label?: string) => scalarFromBytes(next(label))

  begin(transcript, commitments)
  const [A, S] = [point('A'), point('S')]
  const [y, z] = [transcript.challenge('y'), transcript.challenge('z')]
  const [T1, T2] = [point('T_1'), point('T_2')]
  const x = transcript.challenge('x')
  const [t, tBlinding, eBlinding] = [scalar('t_x'), scalar('t_x_blinding'), scalar('e_blinding')]
  const w = transcript.challenge('w')

  transcript.separate('ipp v1')
  transcript.appendU64('n', size)
  const rounds: Term[] = []
  // The weight of each original generator in the one that the rounds leave.
  let s = [1n]
  while (s.length < size) {
    const [L, R, u] = [point('L'), point('R'), transcript.challenge('u')]
    const uInverse = Fn.inv(u)
    rounds.push([u * u, L], [uInverse * uInverse, R])
    s = s.flatMap((weight) => [Fn.mul(weight, uInverse), Fn.mul(weight, u)])
  }
  const [a, b] = [scalar(), scalar()]

  const zs = powers(z, commitments.length + 2).slice(2)
  const total = (values: Vector) => values.reduce((all, value) => all + value)
  const delta = (z - z * z) * total(powers(y, size)) - z * total(zs) * BigInt(2 ** BITS - 1)
  const polynomial = sum([
    ...commitments.map((commitment, j): Term => [at(zs, j), commitment]),
    [delta - t, G],
    [-tBlinding, base],
    [x, T1],
    [x * x, T2],
  ])
  const weight = (i: number) => at(zs, Math.floor(i / BITS)) << BigInt(i % BITS)
  const innerProduct = combine(
    s.map((si) => -z - a * si),
    powers(Fn.inv(y), size).map((yi, i) => z + yi * (weight(i) - b * at(s, size - 1 - i))),
    w * (t - a * b),
  ).add(sum([[1n, A], [x, S], [-eBlinding, base], ...rounds]))
  return elements.length === 0 && polynomial.is0() && innerProduct.is0()
}
