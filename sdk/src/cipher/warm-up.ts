/** A thread's first decryption is slow: it builds tables, and its arithmetic is not compiled yet. */

import { x25519 } from '@noble/curves/ed25519.js'
import { secp256k1 } from '@noble/curves/secp256k1.js'
import { growTable } from './decode.ts'
import { G, pointsFromBytes, randomScalar, sum, times } from './group.ts'
import { generateSealingKey } from './seal.ts'
import { Transcript } from './transcript.ts'

/** About as many points as the shares of one handle have. */
const POINTS = 64
/** About what the bounds of a payslip's limbs add up to. */
const REACH = 1n << 29n

export function warmUp(_: null) {
  const { secretKey, publicKey } = generateSealingKey()
  x25519.getSharedSecret(secretKey, publicKey)
  const signature = secp256k1.sign(publicKey, secp256k1.keygen().secretKey, { format: 'recovered' })
  secp256k1.recoverPublicKey(signature, publicKey)

  const transcript = new Transcript('warm-up')
  const points = times(POINTS, () => G.multiplyUnsafe(transcript.weight()).toBytes())
  sum(points.flatMap(pointsFromBytes).map((point) => [randomScalar(), point]))
  growTable(REACH)
}
