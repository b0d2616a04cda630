/** What the actions of one client share. */

import { type Client, createClient, custom, hexToBytes } from 'viem'
import { readContract } from 'viem/actions'
import { committeesAbi } from './abi.ts'
import { onAbort } from './abort.ts'
import { knownFinalBlock, type NewestTag, readLasting } from './blocks.ts'
import { type Engine, inlineEngine } from './engine.ts'
import { Epochs } from './epochs.ts'
import { KeyNotActiveError } from './errors.ts'
import { GatewayRanking } from './gateway/ranking.ts'
import { type ReadLimiter, readLimiterFor } from './gateway/read-limiter.ts'
import type { Network } from './network.ts'
import { Permits } from './permit.ts'
import { verifyNetwork } from './platform.ts'

/** A node that was passed over. A key node is named only for a wrong share under a key that it signed. */
export type Fault = { role: 'gateway' | 'keyNode'; index: number; reason: string }

export type VeilConfig = {
  network: Network
  // Off by default. Gain: reads go to an endpoint that the application chooses, and not through the
  // wallet. Not measured. Why off: the client that is extended can usually read the ledger. Turn
  // on: when that is a wallet whose endpoint is slow, or not trusted. No journal entry covers the
  // option; journal/bugs/search-outlives-timeout.md has a wallet that never answered.
  /** Where to read the ledger, if not through the client that is being extended. */
  ledger?: Client
  // Off by default. Gain: with a `workerEngine`, the cryptography leaves the page's thread. Once
  // the last of it had moved, a net pay showed 226 to 274 ms after the approval, against 471 to 613
  // ms before, on a busy machine. Why off: the application has to supply the worker's script. Turn
  // on: in any browser. See journal/browser-cryptography.md.
  /** Where the heavy cryptography runs. In a browser, give a `workerEngine`. */
  engine?: Engine
  /** The index of the gateway to try first. By default one is drawn, which spreads the load. */
  firstGateway?: number
  /** The most that a local account offers for a unit of gas, in wei. It is 200 gwei by default. */
  maxFeePerGas?: bigint
  onFault?: (fault: Fault) => void
}

export type Context = {
  client: Client
  ledger: Client
  network: Network
  engine: Engine
  maxFeePerGas?: bigint
  onFault?: (fault: Fault) => void
  gateways: GatewayRanking
  reads: ReadLimiter
  permits: Permits
  /** The key nodes that have sealed a wrong share to this client. */
  liars: Set<number>
  /** Resolves once the ledger is known to hold the network's genuine contracts. */
  verified: (signal?: AbortSignal) => Promise<void>
  epochs: Epochs
  /** As of the first look. Only the network key, which comes first, is the same in every epoch. */
  publicKeys: (signal?: AbortSignal) => Promise<Uint8Array>
}

export function createContext(client: Client, config: VeilConfig): Context {
  const { network, engine = inlineEngine, onFault } = config
  const ledger = withoutOffchainLookup(config.ledger ?? client)
  const urls = network.gateways.map(({ url }) => url)
  const [gateways, reads] = [new GatewayRanking(urls, config.firstGateway), readLimiterFor(urls)]
  const verified = untilSuccess(() => verifyNetwork(ledger, network))
  const epochs = new Epochs(ledger, network)
  const publicKeys = untilSuccess(async () => (await epochs.look()).publicKeys)
  const liars = new Set<number>()
  return {
    client,
    ledger,
    network,
    engine,
    maxFeePerGas: config.maxFeePerGas,
    onFault,
    gateways,
    reads,
    permits: new Permits(client, network, () => knownFinalBlock(ledger, epochs.block)),
    liars,
    verified,
    publicKeys,
    epochs,
  }
}

/** By default viem lets any contract that it reads send it to a web server of that contract's choice. */
const withoutOffchainLookup = ({ chain, pollingInterval, cacheTime, request }: Client): Client => ({
  ...createClient({
    chain,
    pollingInterval,
    cacheTime,
    ccipRead: false,
    transport: custom({ request }),
  }),
  request,
})

/** Remembers a success. It tries anew after a failure, and once a caller has given up on an attempt that may never end. */
function untilSuccess<T>(attempt: () => Promise<T>) {
  let [latest, succeeded]: (Promise<T> | undefined)[] = []
  return async (signal?: AbortSignal) => {
    if (succeeded) return succeeded
    latest ??= attempt()
    const ours = latest
    const forget = () => {
      if (latest === ours) latest = undefined
    }
    const stopListening = onAbort(signal, forget)
    await ours.finally(forget).finally(stopListening)
    succeeded = ours
    return ours
  }
}

export async function readPublicKeys(
  ledger: Client,
  network: Network,
  blockTag: NewestTag,
): Promise<Uint8Array> {
  const contract = { address: network.contracts.committees, abi: committeesAbi }
  const keys = await readLasting(
    ledger,
    blockTag,
    (at) => readContract(ledger, { ...contract, functionName: 'publicKeys', ...at }),
    (keys) => keys !== '0x',
  )
  if (keys === '0x') throw new KeyNotActiveError()
  return hexToBytes(keys)
}
