/** Quotas. Work that none covers is still computed, but behind everyone's covered work. */

import type { Address } from 'viem'
import { readContract, writeContract } from 'viem/actions'
import { executorAbi } from '../abi.ts'
import { readNewest } from '../blocks.ts'
import type { Context } from '../context.ts'
import { QuotaNotGrantedError } from '../errors.ts'
import { newestExecutor } from '../platform.ts'
import { transact } from '../transact.ts'

const REQUEST_TIMEOUT_MS = 60_000

/** A sponsor's bucket of core-milliseconds in the newest block, and what operations take from it. */
export type Quota = {
  sponsor: Address
  capacityMs: number
  refillMsPerSecond: number
  availableMs: number
  prices: { addMs: number; mulMs: number; inputMs: number }
}

/** Subtractions, negations and constants count as additions, and folds as multiplications. */
export type Work = { adds?: number; muls?: number; inputs?: number }

/** `fitsInSeconds` is missing if the bucket will never hold enough. */
export type Shortfall = { costMs: number; fitsInSeconds?: number }

/** A contract, or an account that sponsors some. */
export type QuotaParameters = { address: Address }

export async function getQuota(
  { ledger, network }: Context,
  { address }: QuotaParameters,
): Promise<Quota | undefined> {
  if (!network.registrar) return undefined
  const [sponsor, [addMs, mulMs, inputMs], bucket] = await readNewest(
    ledger,
    'latest',
    async (at) => {
      const executor = await newestExecutor(ledger, network, at)
      const [sponsor, prices] = await Promise.all([
        readContract(ledger, { ...executor, functionName: 'sponsorOf', args: [address] }),
        readContract(ledger, { ...executor, functionName: 'prices' }),
      ])
      const call = { functionName: 'quotaOf', args: [sponsor] } as const
      return [sponsor, prices, await readContract(ledger, { ...executor, ...call })] as const
    },
  )
  return {
    sponsor,
    capacityMs: Number(bucket.capacityMs),
    refillMsPerSecond: Number(bucket.refillMsPerSecond),
    availableMs: Number(bucket.availableMs),
    prices: { addMs, mulMs, inputMs },
  }
}

export async function requestQuota(context: Context, parameters: QuotaParameters) {
  const quota = await getQuota(context, parameters)
  if (!quota || quota.capacityMs > 0) return quota
  const { registrarUrl } = context.network
  if (!registrarUrl) throw new QuotaNotGrantedError('does not grant on request')
  const response = await fetch(`${registrarUrl}/v1/quotas/${quota.sponsor}`, {
    method: 'POST',
    redirect: 'error',
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  }).catch(() => undefined)
  if (!response?.ok) throw new QuotaNotGrantedError('did not answer')
  return getQuota(context, parameters)
}

export async function sponsorApp(context: Context, { address }: QuotaParameters) {
  const { client, network } = context
  await transact(context, (options) =>
    writeContract(client, {
      ...options,
      chain: client.chain,
      address: network.contracts.executor,
      abi: executorAbi,
      functionName: 'setSponsorship',
      args: [address, true],
    }),
  )
}

/** What `quota` would lack if `work` were sent now. Unfinished best-effort work beneath it costs more. */
export function shortfallOf(quota: Quota, work: Work): Shortfall | undefined {
  const { adds = 0, muls = 0, inputs = 0 } = work
  const { capacityMs, refillMsPerSecond, availableMs, prices } = quota
  const costMs = adds * prices.addMs + muls * prices.mulMs + inputs * prices.inputMs
  if (costMs <= availableMs) return undefined
  if (costMs > capacityMs || refillMsPerSecond === 0) return { costMs }
  return { costMs, fitsInSeconds: Math.ceil((costMs - availableMs) / refillMsPerSecond) }
}
