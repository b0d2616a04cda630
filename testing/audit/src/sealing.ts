/** A key node's sealed answer, in both directions: HPKE (RFC 9180) as docs/cipher.md gives it. */

import { createCipheriv, createDecipheriv, createHmac } from 'node:crypto'
import { x25519 } from '@noble/curves/ed25519.js'
import type { Hex } from 'viem'
import { hex, unhex } from './util.ts'

export type KeyPair = { secretKey: Uint8Array; publicKey: Uint8Array }

const NONE = Buffer.alloc(0)
const KEM = Buffer.from('HPKE-v1KEM\0\x20')
const SUITE = Buffer.from('HPKE-v1HPKE\0\x20\0\x01\0\x03')
const TAG = { authTagLength: 16 }

const hmac = (key: Uint8Array, ...parts: Uint8Array[]) =>
  createHmac('sha256', key).update(Buffer.concat(parts)).digest()
const extract = (suite: Buffer, salt: Buffer, label: string, secret: Uint8Array) =>
  hmac(salt, suite, Buffer.from(label), secret)
const expand = (suite: Buffer, key: Buffer, label: string, info: Buffer, length: number) =>
  hmac(key, Buffer.of(0, length), suite, Buffer.from(label), info, Buffer.of(1)).subarray(0, length)

function schedule(agreed: Uint8Array, bothKeys: Buffer, request: Hex, keyNode: number) {
  const info = Buffer.concat([Buffer.from('veilpay/answer/v1'), unhex(request), Buffer.of(keyNode)])
  const shared = expand(KEM, extract(KEM, NONE, 'eae_prk', agreed), 'shared_secret', bothKeys, 32)
  const hashes = [
    extract(SUITE, NONE, 'psk_id_hash', NONE),
    extract(SUITE, NONE, 'info_hash', info),
  ]
  const context = Buffer.concat([Buffer.of(0), ...hashes])
  const secret = extract(SUITE, shared, 'secret', NONE)
  return [
    expand(SUITE, secret, 'key', context, 32),
    expand(SUITE, secret, 'base_nonce', context, 12),
  ] as const
}

export function seal(reader: Hex, request: Hex, keyNode: number, shares: Buffer): Hex {
  const { secretKey, publicKey } = x25519.keygen()
  const agreed = x25519.getSharedSecret(secretKey, unhex(reader))
  const keys = schedule(agreed, Buffer.concat([publicKey, unhex(reader)]), request, keyNode)
  const cipher = createCipheriv('chacha20-poly1305', ...keys, TAG)
  return hex(Buffer.concat([publicKey, cipher.update(shares), cipher.final(), cipher.getAuthTag()]))
}

export function unseal(reader: KeyPair, request: Hex, keyNode: number, answer: Hex): Buffer {
  const sealed = unhex(answer)
  const sender = sealed.subarray(0, 32)
  const agreed = x25519.getSharedSecret(reader.secretKey, sender)
  const keys = schedule(agreed, Buffer.concat([sender, reader.publicKey]), request, keyNode)
  const cipher = createDecipheriv('chacha20-poly1305', ...keys, TAG).setAuthTag(
    sealed.subarray(-16),
  )
  return Buffer.concat([cipher.update(sealed.subarray(32, -16)), cipher.final()])
}
