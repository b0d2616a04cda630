/** A key node's seal, made from docs/cipher.md with none of the SDK's own cipher. */

import { createCipheriv, randomBytes } from 'node:crypto'
import { x25519 } from '@noble/curves/ed25519.js'
import { bytesToHex, concat, type Hex, hexToBytes, sha256, slice, stringToHex, toHex } from 'viem'

export type Envelope = {
  requestId: Hex
  keyNode: number
  /** The network's, and then each key node's. */
  publicKeys: Hex
  subjects: { handle: Hex; ciphertext: Hex; foldedLimbs: number }[]
}

const byte = (value: number) => toHex(value, { size: 1 })

/** What a seal binds. */
export const contextOf = ({ requestId, keyNode, publicKeys, subjects }: Envelope) =>
  sha256(
    concat([
      stringToHex('veilpay/answer/v2'),
      requestId,
      byte(keyNode),
      slice(publicKeys, 32 * (keyNode + 1), 32 * (keyNode + 2)),
      ...subjects.flatMap((it) => [it.handle, sha256(it.ciphertext), byte(it.foldedLimbs)]),
    ]),
    'bytes',
  )

export const channelOf = (sessionKey: Hex, answerKey: Hex, agreed: Uint8Array) =>
  sha256(
    concat([stringToHex('veilpay/session/v1'), sessionKey, answerKey, bytesToHex(agreed)]),
    'bytes',
  )

/** Under a new answer key. */
export function seal(share: Uint8Array, sessionKey: Hex, envelope: Envelope) {
  const [{ secretKey, publicKey }, nonce] = [x25519.keygen(), randomBytes(12)]
  const key = bytesToHex(publicKey)
  const channel = channelOf(
    sessionKey,
    key,
    x25519.getSharedSecret(secretKey, hexToBytes(sessionKey)),
  )
  const cipher = createCipheriv('chacha20-poly1305', channel, nonce, { authTagLength: 16 })
  cipher.setAAD(contextOf(envelope), { plaintextLength: share.length })
  const sealed = Buffer.concat([nonce, cipher.update(share), cipher.final(), cipher.getAuthTag()])
  return { key, sealed: bytesToHex(sealed) }
}
