import { type Address, BaseError, ContractFunctionRevertedError, type Hex, zeroHash } from 'viem'
import { readContract } from 'viem/actions'
import { decryptionAbi } from '../abi.ts'
import { readNewest } from '../blocks.ts'
import { valueOfLimbs } from '../cipher/carries.ts'
import type { Context } from '../context.ts'
import { AccessDeniedError, FoundersLeftError, NotPublicError } from '../errors.ts'
import { GatewayError } from '../gateway/api.ts'
import { type Call, raceGateways } from '../gateway/race.ts'
import type { Wait, WaitOptions } from '../gateway/wait.ts'
import { type Handle, shapeOf } from '../handle.ts'
import { at } from '../lists.ts'
import type { Progress } from '../progress.ts'
import { publicRequest } from '../request.ts'
import { DecryptSession } from '../session.ts'
import type { App } from './apps.ts'

export type DecryptPublicParameters = WaitOptions & {
  handle: Handle
  /** The contract that will check the signatures. One of the first release takes other ones than later apps do. */
  app?: Address | App
}

/** Where `Veil.connect` keeps an app's Decryption contract. */
const DECRYPTION_SLOT = '0xd12d21f272d96a9b9560aa2a40f6688390dac7ec773071b5767dc84b3021a501'

export type PublicValue = {
  value: bigint
  /** The key nodes' word for it, as `Veil.checkSignatures` takes it. */
  signatures: Hex
}

/** viem takes a node's internal error for a revert too, but that has no data. */
const isRevert = (error: unknown) =>
  error instanceof BaseError &&
  error.walk((cause) => cause instanceof ContractFunctionRevertedError && Boolean(cause.raw))

/**
 * The check that the caller's contract will make. It returns nothing, as every call does in a block
 * from before the deployment. So the same block must also answer a call that returns something.
 */
const checkSignatures = (
  { ledger }: Context,
  address: Address,
  handle: Handle,
  claim: PublicValue,
) =>
  readNewest(ledger, 'latest', (block) => {
    const contract = { address, abi: decryptionAbi, ...block }
    const args = [handle, claim.value, claim.signatures] as const
    return Promise.all([
      readContract(ledger, { ...contract, functionName: 'checkSignatures', args }),
      readContract(ledger, { ...contract, functionName: 'requestedAt', args: [zeroHash] }),
    ])
  })

/** The founding contracts, if those are what `app` knows. */
async function foundingOf({ ledger, network, epochs }: Context, app?: Address) {
  const { founding, keyNodes, keyThreshold } = network
  if (!founding || !app) return undefined
  const named = await readNewest(ledger, 'latest', (at) =>
    ledger.request({ method: 'eth_getStorageAt', params: [app, DECRYPTION_SLOT, at] }),
  )
  if (BigInt(named) !== BigInt(founding.decryption)) return undefined
  if (
    keyNodes.filter(({ address }) => epochs.newest.keyNodes.includes(address)).length < keyThreshold
  )
    throw new FoundersLeftError(app)
  return founding
}

export async function decryptPublic(
  context: Context,
  { handle, app }: DecryptPublicParameters,
  wait: Wait,
): Promise<PublicValue> {
  shapeOf(handle)
  await wait.forLedger(context.publicKeys)
  await wait.forLedger(() => context.epochs.refresh())
  const founding = await wait.forLedger(() =>
    foundingOf(context, typeof app === 'object' ? app.address : app),
  )
  const request = await publicRequest(context, handle)

  const report = (progress: Progress) => wait.report(progress)
  // The value is no secret, and a contract's check is nearly always zero.
  const session = new DecryptSession(context, wait, request, { report, expected: 0n })
  const limbs = await session.run().catch((error) => {
    throw error instanceof AccessDeniedError ? new NotPublicError(handle) : error
  })
  const value = valueOfLimbs(at(limbs, 0))

  const call = async ({ gateway }: Call) => {
    const reply = await gateway.claim({
      handles: [handle],
      values: [`${value}`],
      ...(founding && { verifier: 'founding' }),
    })
    const [signatures = '0x'] = reply.signatures
    try {
      await checkSignatures(context, (founding ?? context.network.contracts).decryption, handle, {
        value,
        signatures,
      })
      return { value, signatures }
    } catch (error) {
      if (isRevert(error)) throw new GatewayError('the ledger did not accept its signatures')
      // A ledger that fails says nothing of the gateway, which is asked again later.
      return undefined
    }
  }
  report({ stage: 'attesting' })
  return raceGateways(context, {
    call,
    signal: wait.signal,
    onStage: (stage) => report({ stage: stage === 'rate_limited' ? stage : 'attesting' }),
  })
}
