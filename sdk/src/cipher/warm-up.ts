/** A thread's first decryption is slow: it builds a table, and its arithmetic is not compiled yet. */

import { secp256k1 } from '@noble/curves/secp256k1.js'
import { wasm } from './wasm.ts'

/** About what the bounds of a payslip's limbs add up to. */
const REACH = 1n << 29n

export function warmUp(_: null) {
  const { secretKey, publicKey } = secp256k1.keygen()
  const signature = secp256k1.sign(publicKey, secretKey, { format: 'recovered' })
  secp256k1.recoverPublicKey(signature, publicKey)
  wasm.prepare(REACH)
}
