/** A key node's answer: whether the key node signed it, and what it sealed. */

import { secp256k1 } from '@noble/curves/secp256k1.js'
import { equalBytes } from '@noble/curves/utils.js'
import { keccak_256 } from '@noble/hashes/sha3.js'
import { type SealingKey, unsealAnswer } from './seal.ts'

export type AnswerJob = {
  /** The answer's EIP-712 hash. */
  hash: Uint8Array
  signature: Uint8Array
  keyNode: number
  address: Uint8Array
  key: SealingKey
  requestId: Uint8Array
  sealed: Uint8Array
}

/** Only `malformed` is surely the key node's fault. */
export function openAnswer(job: AnswerJob): Uint8Array | 'unsigned' | 'malformed' {
  if (!isSigned(job)) return 'unsigned'
  try {
    return unsealAnswer(job.key, job.requestId, job.keyNode, job.sealed)
  } catch {
    return 'malformed'
  }
}

function isSigned({ hash, signature, address }: AnswerJob): boolean {
  const v = signature[64]
  if (signature.length !== 65 || (v !== 27 && v !== 28)) return false
  try {
    const parsed = secp256k1.Signature.fromBytes(signature.subarray(0, 64), 'compact')
    const signer = parsed.addRecoveryBit(v - 27).recoverPublicKey(hash)
    return equalBytes(keccak_256(signer.toBytes(false).subarray(1)).subarray(12), address)
  } catch {
    return false
  }
}
