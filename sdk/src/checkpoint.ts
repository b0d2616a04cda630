/** Merkle proofs against the checkpoints that the ledger records. */

import { concat, type Hex, sha256 } from 'viem'
import type { Handle } from './handle.ts'

/** The root that the ledger must hold if `ciphertext` is the handle's accepted one. */
export function checkpointRoot(handle: Handle, ciphertext: Hex, path: readonly Hex[]): Hex {
  const leaf = sha256(concat(['0x00', handle, sha256(ciphertext)]))
  return path.reduce((below, sibling) => {
    const pair = BigInt(below) < BigInt(sibling) ? [below, sibling] : [sibling, below]
    return sha256(concat(['0x01', ...pair]))
  }, leaf)
}
