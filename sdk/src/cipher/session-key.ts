/** The keys that key nodes seal their answers to. */

import { x25519 } from '@noble/curves/ed25519.js'
import type { Hex } from 'viem'

/** A key pair for one permit, or one request. The secrets never leave memory. */
export type SessionKey = {
  secretKey: Uint8Array
  publicKey: Uint8Array
  /** The secret that it has agreed with each answer key so far. */
  channels: Map<Hex, Uint8Array>
}

export const sessionKeyOf = (secretKey: Uint8Array): SessionKey => ({
  secretKey,
  publicKey: x25519.getPublicKey(secretKey),
  channels: new Map(),
})

export const generateSessionKey = (): SessionKey => sessionKeyOf(x25519.utils.randomSecretKey())
