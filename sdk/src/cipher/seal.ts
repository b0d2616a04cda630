/** The keys that key nodes seal their answers to. */

import { x25519 } from '@noble/curves/ed25519.js'

/** A key pair for one request. The secret never leaves memory. */
export type SealingKey = { secretKey: Uint8Array; publicKey: Uint8Array }

export const generateSealingKey = (): SealingKey => x25519.keygen()

export const sealingKeyOf = (secretKey: Uint8Array): SealingKey => ({
  secretKey,
  publicKey: x25519.getPublicKey(secretKey),
})
