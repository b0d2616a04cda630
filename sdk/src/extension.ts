import type { Client } from 'viem'
import { type DecryptParameters, decrypt } from './actions/decrypt.ts'
import {
  type DecryptPublicParameters,
  decryptPublic,
  type PublicValue,
} from './actions/decryptPublic.ts'
import {
  type EncryptedInput,
  type EncryptInputParameters,
  encryptInput,
} from './actions/encryptInput.ts'
import {
  getHandleStatus,
  type HandleParameters,
  type HandleProof,
  proveHandle,
  waitForHandle,
} from './actions/handles.ts'
import { createContext, type VeilConfig } from './context.ts'
import type { HandleStatus } from './gateway/api.ts'

export type VeilActions = {
  /** Encrypts a number, with proofs that hold for one contract and one sender. Nothing is sent. */
  encryptInput: (parameters: EncryptInputParameters) => Promise<EncryptedInput>
  /** Reads values that the account may read, in order. It signs once for every 32, and needs no gas. */
  decrypt: (parameters: DecryptParameters) => Promise<bigint[]>
  /** Reads a publicly decryptable value, with signatures that a contract can check. */
  decryptPublic: (parameters: DecryptPublicParameters) => Promise<PublicValue>
  /** Waits until a handle's ciphertext can be proved against the ledger, and proves it. */
  waitForHandle: (parameters: HandleParameters) => Promise<HandleProof>
  /** Proves a handle's ciphertext against the ledger's checkpoint, or throws if there is none yet. */
  proveHandle: (parameters: HandleParameters) => Promise<HandleProof>
  /** Where a gateway says that a handle is. The only result here that is not verified. */
  getHandleStatus: (parameters: HandleParameters) => Promise<HandleStatus>
}

/**
 * Adds Veilpay's actions to a viem client.
 *
 * @example
 * const client = createWalletClient({ account, chain: ledgerChain(network), transport: http() })
 *   .extend(veilActions({ network }))
 */
export function veilActions(config: VeilConfig) {
  return (client: Client): VeilActions => {
    const context = createContext(client, config)
    return {
      encryptInput: (parameters) => encryptInput(context, parameters),
      decrypt: (parameters) => decrypt(context, parameters),
      decryptPublic: (parameters) => decryptPublic(context, parameters),
      waitForHandle: (parameters) => waitForHandle(context, parameters),
      proveHandle: (parameters) => proveHandle(context, parameters),
      getHandleStatus: (parameters) => getHandleStatus(context, parameters),
    }
  }
}
