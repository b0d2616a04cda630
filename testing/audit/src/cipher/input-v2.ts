/** Checks an input of format 2, from `docs/cipher.md` alone. */

import { ristretto255_hasher } from '@noble/curves/ed25519.js'
import { bytesToNumberLE, equalBytes } from '@noble/curves/utils.js'
import { sha512 } from '@noble/hashes/sha2.js'
import { concatBytes, utf8ToBytes } from '@noble/hashes/utils.js'
import { encodeAbiParameters, keccak256, parseAbiParameters } from 'viem'
import {
  at,
  chunks,
  ELEMENT_BYTES,
  G,
  Point,
  pointsFromBytes,
  scalarFromBytes,
  sum,
  type Term,
  times,
} from './group.ts'
import { appendContext, paddedWidth, type VerifyJob } from './input.ts'
import { networkKey } from './keys.ts'
import { verifyRange } from './range-proof.ts'
import { Transcript } from './transcript.ts'

const TAG_BYTES = 8
const CHALLENGE_BYTES = 16
const KNOWLEDGE_PROOF_BYTES = CHALLENGE_BYTES + 2 * ELEMENT_BYTES
const H = ristretto255_hasher.deriveToCurve?.(sha512(utf8ToBytes('veilpay/input/v2/H'))) as Point

/** What the input's last bytes should be. */
export function tagOf({ context, limbs, input }: VerifyJob): Uint8Array {
  const { chainId, executor, app, sender } = context
  const preimage = encodeAbiParameters(
    parseAbiParameters('uint256, address, address, address, uint8, bytes32'),
    [BigInt(chainId), executor, app, sender, limbs, keccak256(input.subarray(0, -TAG_BYTES))],
  )
  return keccak256(preimage, 'bytes').subarray(0, TAG_BYTES)
}

export const tagHolds = (job: VerifyJob) => equalBytes(tagOf(job), job.input.subarray(-TAG_BYTES))

export function verifyInputV2(job: VerifyJob & { seed: Uint8Array }): boolean {
  const { publicKeys, seed, context, limbs, input } = job
  const [key, body] = [networkKey(publicKeys), input.subarray(0, -TAG_BYTES)]
  const encoded = body.subarray(0, 3 * ELEMENT_BYTES * limbs)
  const rangeProof = body.subarray(encoded.length, -KNOWLEDGE_PROOF_BYTES)
  const challenge = body.subarray(-KNOWLEDGE_PROOF_BYTES, -2 * ELEMENT_BYTES)
  const isZero = encoded.subarray(0, 2 * ELEMENT_BYTES * limbs).every((byte) => byte === 0)
  if (isZero || !tagHolds(job)) return false
  const statement = () => {
    const transcript = new Transcript('veilpay/input/v2')
    transcript.append('seed', seed)
    appendContext(transcript, context)
    transcript.append('key', key.bytes)
    transcript.append('limbs', encoded)
    return transcript
  }
  try {
    const points = pointsFromBytes(encoded)
    const responses = chunks(body.subarray(-2 * ELEMENT_BYTES), ELEMENT_BYTES).map(scalarFromBytes)
    const [blinding, digit] = [at(responses, 0), at(responses, 1)]
    const transcript = statement()
    transcript.append('range-proof', rangeProof)
    const weights = times(limbs, () => -bytesToNumberLE(challenge) * transcript.weight())
    const nonce = (place: (limb: number) => number, ...opening: Term[]) =>
      sum([
        ...opening,
        ...weights.map((weight, i): Term => [weight, at(points, place(i))]),
      ]).toBytes()
    const nonces = [
      nonce((i) => 2 * i, [blinding, G]),
      nonce((i) => 2 * i + 1, [digit, G], [blinding, key.point]),
      nonce((i) => 2 * limbs + i, [digit, G], [blinding, H]),
    ]
    transcript.append('commitment', concatBytes(...nonces))
    const commitments = times(paddedWidth(limbs), (i) => points[2 * limbs + i] ?? Point.ZERO)
    return (
      equalBytes(transcript.challengeBytes('short-challenge', CHALLENGE_BYTES), challenge) &&
      verifyRange(statement(), H, commitments, rangeProof)
    )
  } catch {
    // It has the wrong length, or bytes that are no point or no scalar.
    return false
  }
}
