/** What the actions of one client share. */

import { type Client, hexToBytes } from 'viem'
import { readContract } from 'viem/actions'
import { keyGenerationAbi } from './abi.ts'
import { type Engine, inlineEngine } from './engine.ts'
import { KeyNotActiveError } from './errors.ts'
import type { Network } from './network.ts'

/** A node that was passed over. A key node is named only for an answer that it signed. */
export type Fault = { role: 'gateway' | 'keyNode'; index: number; reason: string }

export type VeilConfig = {
  network: Network
  /** Where to read the ledger, if not through the client that is being extended. */
  ledger?: Client
  /** Where the heavy cryptography runs. In a browser, give a `workerEngine`. */
  engine?: Engine
  /** The index of the gateway to try first. By default one is drawn, which spreads the load. */
  firstGateway?: number
  onFault?: (fault: Fault) => void
}

export type Context = {
  client: Client
  ledger: Client
  network: Network
  engine: Engine
  onFault?: (fault: Fault) => void
  /** The gateway that last gave a right answer. */
  preferred: { gateway: number }
  publicKeys: () => Promise<Uint8Array>
}

export function createContext(client: Client, config: VeilConfig): Context {
  const { network, ledger = client, engine = inlineEngine, onFault } = config
  const gateway = config.firstGateway ?? Math.floor(Math.random() * network.gateways.length)
  let keys: Promise<Uint8Array> | undefined
  const publicKeys = () => {
    keys ??= readPublicKeys(ledger, network).catch((error: unknown) => {
      keys = undefined
      throw error
    })
    return keys
  }
  return { client, ledger, network, engine, onFault, preferred: { gateway }, publicKeys }
}

/** From a final block: a key that a reorganization could replace must never be encrypted to. */
async function readPublicKeys(ledger: Client, network: Network): Promise<Uint8Array> {
  const keys = await readContract(ledger, {
    address: network.contracts.keyGeneration,
    abi: keyGenerationAbi,
    functionName: 'publicKeys',
    blockTag: 'finalized',
  })
  if (keys === '0x') throw new KeyNotActiveError()
  return hexToBytes(keys)
}
