/** A key node's answer: what it sealed, and whether the key that sealed it is that key node's. */

import { secp256k1 } from '@noble/curves/secp256k1.js'
import { concatBytes, equalBytes } from '@noble/curves/utils.js'
import { keccak256 } from 'viem'
import { type OpenJob, readingOf } from './share.ts'
import { ELEMENT_BYTES, wasm } from './wasm.ts'

export type SealedAnswer = {
  keyNode: number
  answerKey: Uint8Array
  /** The secret that the session has agreed with that key, if it has done so before. */
  channel?: Uint8Array
  sealed: Uint8Array
}

/** Answers about the same ciphertexts. They are one job, since each job takes a turn of the caller's thread. */
export type UnsealJob = Omit<OpenJob, 'shares'> & { secretKey: Uint8Array; answers: SealedAnswer[] }

/** There is no share if the answer does not open, which may be the fault of whoever carried it. */
export type Unsealed = { channel: Uint8Array; share?: Uint8Array }

export function openAnswers({ secretKey, answers, ...job }: UnsealJob): Unsealed[] {
  const unknown = answers.flatMap(({ channel, answerKey }) => (channel ? [] : [answerKey]))
  const agreed = unknown.length > 0 ? wasm.channels(secretKey, concatBytes(...unknown)) : undefined
  let taken = 0
  const next = () =>
    new Uint8Array(agreed?.subarray(ELEMENT_BYTES * taken++, ELEMENT_BYTES * taken) ?? [])
  const reading = readingOf({ ...job, shares: [] })
  try {
    return answers.map(({ keyNode, sealed, channel = next() }) => ({
      channel,
      share: reading.unseal(channel, keyNode, sealed),
    }))
  } finally {
    reading.free()
  }
}

export type SignedHash = { hash: Uint8Array; signature: Uint8Array; address: Uint8Array }

export function isSigned({ hash, signature, address }: SignedHash): boolean {
  const v = signature[64]
  if (signature.length !== 65 || (v !== 27 && v !== 28)) return false
  try {
    const parsed = secp256k1.Signature.fromBytes(signature.subarray(0, 64), 'compact')
    const signer = parsed.addRecoveryBit(v - 27).recoverPublicKey(hash)
    return equalBytes(keccak256(signer.toBytes(false).subarray(1), 'bytes').subarray(12), address)
  } catch {
    return false
  }
}
