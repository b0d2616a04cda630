import { type Address, bytesToHex, type Hex, hexToBytes } from 'viem'
import type { Context } from '../context.ts'
import {
  AccountRequiredError,
  FaultyProverError,
  ValueOutOfRangeError,
  WrongChainError,
} from '../errors.ts'
import { type Handle, inputHandle, MAX_LIMBS } from '../handle.ts'
import { inputSeedOf } from '../network.ts'

export type EncryptInputParameters = {
  /** The contract that will call `Veil.fromExternal`. */
  app: Address
  value: bigint
  /** The width in bytes that the contract passes to `fromExternal`. */
  limbs: number
  /** Who will call that contract. The client's account by default. */
  sender?: Address
  /**
   * 32 secret bytes from which all the input's randomness follows, so that whoever has them can make it again, and can
   * read it. Two inputs from the same bytes show only whether they are the same.
   */
  seed?: Hex
}

export type EncryptedInput = {
  /** The ciphertext and its proofs: the contract's `bytes` argument. */
  input: Hex
  /** What `fromExternal` will return for it. */
  handle: Handle
  limbs: number
}

export type EncryptBatchParameters = Pick<EncryptInputParameters, 'app' | 'sender' | 'seed'> & {
  /** The table's inputs in their order: row by row, and then the footer's. */
  amounts: readonly Pick<EncryptInputParameters, 'value' | 'limbs'>[]
}

/** Checks all that can be checked before the proof is made. */
async function useFor(
  { client, network, publicKeys }: Context,
  { app, amounts, sender = client.account?.address }: EncryptBatchParameters,
) {
  if (!sender) throw new AccountRequiredError()
  if (client.chain && client.chain.id !== network.chainId)
    throw new WrongChainError(network.chainId, client.chain.id)
  for (const { value, limbs } of amounts) {
    const isWidth = Number.isInteger(limbs) && limbs >= 1 && limbs <= MAX_LIMBS
    if (!isWidth || typeof value !== 'bigint' || value >> BigInt(8 * limbs) !== 0n)
      throw new ValueOutOfRangeError(limbs)
  }
  const context = { chainId: network.chainId, executor: network.contracts.executor, app, sender }
  return { publicKeys: await publicKeys(), inputSeed: inputSeedOf(network), context }
}

export async function encryptBatch(
  context: Context,
  parameters: EncryptBatchParameters,
): Promise<Hex> {
  const { amounts, seed } = parameters
  const use = { ...(await useFor(context, parameters)), widths: amounts.map(({ limbs }) => limbs) }
  const batch = await context.engine('encryptBatch', {
    ...use,
    values: amounts.map(({ value }) => value),
    randomness: seed && hexToBytes(seed),
  })
  if (!(await context.engine('verifyBatch', { ...use, batch }))) throw new FaultyProverError()
  return bytesToHex(batch)
}

export async function encryptInput(
  context: Context,
  parameters: EncryptInputParameters,
): Promise<EncryptedInput> {
  const [{ engine }, { value, limbs, seed }] = [context, parameters]
  const use = { ...(await useFor(context, { ...parameters, amounts: [{ value, limbs }] })), limbs }
  const bytes = await engine('encryptInput', {
    ...use,
    value,
    randomness: seed && hexToBytes(seed),
  })
  // The ledger would take an input whose proof fails, and the operators would count it as zero.
  if (!(await engine('verifyInput', { ...use, input: bytes }))) throw new FaultyProverError()
  const input = bytesToHex(bytes)
  return { input, handle: inputHandle(use.context, input, limbs), limbs }
}
