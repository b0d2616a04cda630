/** Opens what key nodes seal: HPKE (RFC 9180), base mode, X25519, HKDF-SHA256, ChaCha20-Poly1305. */

import { chacha20poly1305 } from '@noble/ciphers/chacha.js'
import { x25519 } from '@noble/curves/ed25519.js'
import { expand, extract } from '@noble/hashes/hkdf.js'
import { sha256 } from '@noble/hashes/sha2.js'
import { concatBytes, utf8ToBytes } from '@noble/hashes/utils.js'

/** A key pair for one request. The secret never leaves memory. */
export type SealingKey = { secretKey: Uint8Array; publicKey: Uint8Array }

export const generateSealingKey = (): SealingKey => x25519.keygen()

export const sealingKeyOf = (secretKey: Uint8Array): SealingKey => ({
  secretKey,
  publicKey: x25519.getPublicKey(secretKey),
})

const KEY_BYTES = 32
const NONCE_BYTES = 12
const EMPTY = new Uint8Array()

function labelledKdf(suite: string, ...algorithms: number[]) {
  const ids = Uint8Array.from(algorithms.flatMap((id) => [0, id]))
  const prefix = concatBytes(utf8ToBytes(`HPKE-v1${suite}`), ids)
  const labelled = (label: string, data: Uint8Array) =>
    concatBytes(prefix, utf8ToBytes(label), data)
  return {
    extract: (salt: Uint8Array, label: string, secret: Uint8Array) =>
      extract(sha256, labelled(label, secret), salt),
    expand: (key: Uint8Array, label: string, info: Uint8Array, length: number) =>
      expand(sha256, key, concatBytes(Uint8Array.of(0, length), labelled(label, info)), length),
  }
}

const kem = labelledKdf('KEM', 0x20)
const schedule = labelledKdf('HPKE', 0x20, 0x01, 0x03)

/** Throws unless `sealed` was sealed to this key, with this `info`. */
export function unseal(key: SealingKey, info: Uint8Array, sealed: Uint8Array): Uint8Array {
  const sender = sealed.subarray(0, KEY_BYTES)
  const agreed = kem.extract(EMPTY, 'eae_prk', x25519.getSharedSecret(key.secretKey, sender))
  const shared = kem.expand(agreed, 'shared_secret', concatBytes(sender, key.publicKey), KEY_BYTES)
  const context = concatBytes(
    Uint8Array.of(0),
    schedule.extract(EMPTY, 'psk_id_hash', EMPTY),
    schedule.extract(EMPTY, 'info_hash', info),
  )
  const secret = schedule.extract(shared, 'secret', EMPTY)
  return chacha20poly1305(
    schedule.expand(secret, 'key', context, KEY_BYTES),
    schedule.expand(secret, 'base_nonce', context, NONCE_BYTES),
  ).decrypt(sealed.subarray(KEY_BYTES))
}

/** A key node's answer to a request: its share of each handle, one after another. */
export function unsealAnswer(
  key: SealingKey,
  requestId: Uint8Array,
  keyNode: number,
  sealed: Uint8Array,
): Uint8Array {
  const info = concatBytes(utf8ToBytes('veilpay/answer/v1'), requestId, Uint8Array.of(keyNode))
  return unseal(key, info, sealed)
}
