/** A key node's sealed answer, in both directions, as docs/cipher.md gives it. */

import { createCipheriv, createDecipheriv, randomBytes } from 'node:crypto'
import { x25519 } from '@noble/curves/ed25519.js'
import type { OpenJob } from './cipher/share.ts'
import { sha256 } from './util.ts'

export type KeyPair = { secretKey: Uint8Array; publicKey: Uint8Array }
/** What a seal is bound to, besides its key node. */
export type Reading = Omit<OpenJob, 'shares'>

type Sealed = { keyNode: number; answerKey: Uint8Array; channel?: Uint8Array; sealed: Uint8Array }

const TAG = { authTagLength: 16 }
const NONCE_BYTES = 12

const channelOf = (sessionKey: Uint8Array, answerKey: Uint8Array, agreed: Uint8Array) =>
  sha256(Buffer.from('veilpay/session/v1'), sessionKey, answerKey, agreed)

const contextOf = ({ requestId, publicKeys, subjects }: Reading, keyNode: number) =>
  sha256(
    Buffer.from('veilpay/answer/v2'),
    requestId,
    Buffer.of(keyNode),
    publicKeys.subarray(32 * (keyNode + 1), 32 * (keyNode + 2)),
    ...subjects.flatMap((it) => [it.handle, sha256(it.ciphertext), Buffer.of(it.foldedLimbs)]),
  )

export function seal(
  own: KeyPair,
  sessionKey: Uint8Array,
  reading: Reading,
  keyNode: number,
  share: Buffer,
) {
  const [agreed, nonce] = [
    x25519.getSharedSecret(own.secretKey, sessionKey),
    randomBytes(NONCE_BYTES),
  ]
  const cipher = createCipheriv(
    'chacha20-poly1305',
    channelOf(sessionKey, own.publicKey, agreed),
    nonce,
    TAG,
  )
  cipher.setAAD(contextOf(reading, keyNode), { plaintextLength: share.length })
  return Buffer.concat([nonce, cipher.update(share), cipher.final(), cipher.getAuthTag()])
}

/** An answer that does not open has no share. */
export function openAnswers(job: Reading & { secretKey: Uint8Array; answers: Sealed[] }) {
  const sessionKey = x25519.getPublicKey(job.secretKey)
  return job.answers.map(({ keyNode, answerKey, channel: known, sealed }) => {
    const channel =
      known ?? channelOf(sessionKey, answerKey, x25519.getSharedSecret(job.secretKey, answerKey))
    const [nonce, body] = [sealed.subarray(0, NONCE_BYTES), sealed.subarray(NONCE_BYTES, -16)]
    try {
      const cipher = createDecipheriv('chacha20-poly1305', channel, nonce, TAG).setAuthTag(
        sealed.subarray(-16),
      )
      cipher.setAAD(contextOf(job, keyNode), { plaintextLength: body.length })
      return { channel, share: Buffer.concat([cipher.update(body), cipher.final()]) }
    } catch {
      return { channel }
    }
  })
}
