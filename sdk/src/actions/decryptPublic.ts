import type { Hex } from 'viem'
import { generatePrivateKey, privateKeyToAccount } from 'viem/accounts'
import { readContract } from 'viem/actions'
import { decryptionAbi } from '../abi.ts'
import { valueOfLimbs } from '../cipher/carries.ts'
import { at } from '../cipher/group.ts'
import type { Context } from '../context.ts'
import { AccessDeniedError, NotPublicError } from '../errors.ts'
import { GatewayError } from '../gateway/api.ts'
import { Wait, type WaitOptions } from '../gateway/failover.ts'
import { type Handle, shapeOf } from '../handle.ts'
import { resolveRequest, signRequest } from '../request.ts'

export type DecryptPublicParameters = WaitOptions & { handle: Handle }

export type PublicValue = {
  value: bigint
  /** The key nodes' word for it, as `Veil.checkSignatures` takes it. */
  signatures: Hex
}

export async function decryptPublic(
  context: Context,
  { handle, ...options }: DecryptPublicParameters,
): Promise<PublicValue> {
  shapeOf(handle)
  // A throwaway reader needs no wallet. It also holds no grant, so the shares that are revealed
  // below cannot be those of a private value.
  const request = await signRequest(
    context,
    privateKeyToAccount(generatePrivateKey()),
    [handle],
    [],
  )

  return Wait.run(context, options, async (wait) => {
    const { limbs, collector } = await resolveRequest(context, wait, request).catch((error) => {
      throw error instanceof AccessDeniedError ? new NotPublicError(handle) : error
    })
    const value = valueOfLimbs(at(limbs, 0))
    const claim = { id: request.id, handles: [handle], values: [`${value}`] }

    wait.report({ stage: 'attesting' })
    return wait.until(async (gateway) => {
      const reply = await gateway.claim({ ...claim, shares: collector.reveal() })
      const [signatures = '0x'] = reply.signatures
      // The check that the caller's contract will make.
      await readContract(context.ledger, {
        address: context.network.contracts.decryption,
        abi: decryptionAbi,
        functionName: 'checkSignatures',
        args: [handle, value, signatures],
      }).catch(() => {
        throw new GatewayError('the ledger did not accept its signatures')
      })
      return { value, signatures }
    })
  })
}
