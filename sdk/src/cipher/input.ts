/** Encrypted inputs: the ciphertext, its range proof, and a proof of knowing its randomness. */

import { hexToBytes } from 'viem'
import type { InputContext } from '../handle.ts'
import { wasm } from './wasm.ts'

type Use = {
  publicKeys: Uint8Array
  /** The network's. One that has none knows only format 1. */
  inputSeed?: Uint8Array
  context: InputContext
}

export type InputJob = Use & { value: bigint; limbs: number; randomness?: Uint8Array }
export type VerifyJob = Use & { input: Uint8Array; limbs: number }
export type BatchJob = Use & { values: bigint[]; widths: number[]; randomness?: Uint8Array }
export type VerifyBatchJob = Use & { batch: Uint8Array; widths: number[] }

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

/** A table's inputs, with one proof. The caller has checked that each value fits its width. */
export function encryptBatch(job: BatchJob): Uint8Array {
  const { values, widths, randomness = crypto.getRandomValues(new Uint8Array(32)) } = job
  return useOf(job).encryptBatch(BigUint64Array.from(values), Uint8Array.from(widths), randomness)
}

/** The operators' verdict on a table's inputs: false means that all count as zero. */
export const verifyBatch = (job: VerifyBatchJob): boolean =>
  useOf(job).verifyBatch(job.batch, Uint8Array.from(job.widths))
