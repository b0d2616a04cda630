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

export async function encryptInput(
  { client, network, engine, publicKeys }: Context,
  { app, value, limbs, seed, sender = client.account?.address }: EncryptInputParameters,
): Promise<EncryptedInput> {
  if (!sender) throw new AccountRequiredError()
  if (client.chain && client.chain.id !== network.chainId)
    throw new WrongChainError(network.chainId, client.chain.id)
  const isWidth = Number.isInteger(limbs) && limbs >= 1 && limbs <= MAX_LIMBS
  if (!isWidth || typeof value !== 'bigint' || value >> BigInt(8 * limbs) !== 0n)
    throw new ValueOutOfRangeError(limbs)

  const context = { chainId: network.chainId, executor: network.contracts.executor, app, sender }
  const use = {
    publicKeys: await publicKeys(),
    inputSeed: inputSeedOf(network),
    context,
    limbs,
  }
  const bytes = await engine('encryptInput', {
    ...use,
    value,
    randomness: seed && hexToBytes(seed),
  })
  // The ledger would take an input whose proof fails, and the operators would count it as zero.
  if (!(await engine('verifyInput', { ...use, input: bytes }))) throw new FaultyProverError()
  const input = bytesToHex(bytes)
  return { input, handle: inputHandle(context, input, limbs), limbs }
}
