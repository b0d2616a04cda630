/** Encrypted inputs: the ciphertext, its range proof, and a proof of knowing its randomness. */

import { hexToBytes } from 'viem'
import type { InputContext } from '../handle.ts'
import { wasm } from './wasm.ts'

type Use = {
  publicKeys: Uint8Array
  /** The network's. One that has none knows only format 1. */
  inputSeed?: Uint8Array
  context: InputContext
  limbs: number
}

export type InputJob = Use & { value: bigint; randomness?: Uint8Array }
export type VerifyJob = Use & { input: Uint8Array }

const useOf = ({ publicKeys, inputSeed, context: { chainId, executor, app, sender } }: Use) =>
  new wasm.InputUse(
    publicKeys,
    inputSeed,
    BigInt(chainId),
    hexToBytes(executor),
    hexToBytes(app),
    hexToBytes(sender),
  )

/** The caller has checked that `value` fits in `limbs` bytes. */
export function encryptInput(job: InputJob): Uint8Array {
  const { value, limbs, randomness = crypto.getRandomValues(new Uint8Array(32)) } = job
  return useOf(job).encrypt(value, limbs, randomness)
}

/** The operators' verdict on an input: false means that it counts as zero. */
export const verifyInput = (job: VerifyJob): boolean => useOf(job).verify(job.input, job.limbs)
