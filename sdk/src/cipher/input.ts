/** Encrypted inputs: the ciphertext, its range proof, and a proof of knowing its randomness. */

import { concatBytes, hexToBytes } from '@noble/hashes/utils.js'
import type { InputContext } from '../handle.ts'
import { at, commit, dot, Fn, G, Point, randomScalar, scalarToBytes, times } from './group.ts'
import { networkKey } from './keys.ts'
import { type Opening, proveRange } from './range-proof.ts'
import { Transcript } from './transcript.ts'

export type InputJob = {
  publicKeys: Uint8Array
  context: InputContext
  value: bigint
  limbs: number
}

/** Bulletproofs aggregate a power of two of values; the rest are this. */
const PADDING: Opening = { digit: 0n, blinding: 0n, commitment: Point.ZERO }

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

  const padded = times(2 ** Math.ceil(Math.log2(limbs)), (i) => openings[i] ?? PADDING)
  const rangeProof = proveRange(statement(), key.point, padded)

  const transcript = statement()
  transcript.append('range-proof', rangeProof)
  return concatBytes(ciphertext, rangeProof, proveKnowledge(transcript, key.point, openings))
}

const encodeLimb = (blinding: bigint, commitment: Point) =>
  concatBytes(G.multiply(blinding).toBytes(), commitment.toBytes())

function bind(key: Uint8Array, context: InputContext, ciphertext: Uint8Array): Transcript {
  const transcript = new Transcript('veilpay/input/v1')
  transcript.append('network-key', key)
  transcript.appendU64('chain-id', context.chainId)
  for (const party of ['executor', 'app', 'sender'] as const)
    transcript.append(party, hexToBytes(context[party].slice(2)))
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
