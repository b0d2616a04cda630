/** A key node's answer: whether the key node signed it, and what it sealed. */

import { secp256k1 } from '@noble/curves/secp256k1.js'
import { equalBytes } from '@noble/curves/utils.js'
import { keccak256 } from 'viem'
import type { SealingKey } from './seal.ts'
import { wasm } from './wasm.ts'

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

/** They are one job, since each job takes a turn of the caller's thread, which may be busy. */
export const openAnswers = (jobs: AnswerJob[]) => jobs.map(openAnswer)

/** Only `malformed` is surely the key node's fault. */
function openAnswer(job: AnswerJob): Uint8Array | 'unsigned' | 'malformed' {
  if (!isSigned(job)) return 'unsigned'
  return wasm.unseal(job.key.secretKey, job.requestId, job.keyNode, job.sealed) ?? 'malformed'
}

function isSigned({ hash, signature, address }: AnswerJob): boolean {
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
