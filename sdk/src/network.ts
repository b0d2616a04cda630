/** A network's members and contracts, and what follows from them. */

import { type Address, type Chain, defineChain, type Hex, hexToBytes } from 'viem'
import { InvalidNetworkError } from './errors.ts'

export type Member = { address: Address; url: string }

/** Each contract that both releases have, and its key in the file. */
const SHARED_KEYS = {
  factory: 'factory',
  committees: 'committees',
  checkpoints: 'checkpoints',
  decryption: 'decryption',
  appRegistry: 'app_registry',
}

export const CONTRACT_KEYS = { ...SHARED_KEYS, releases: 'releases', executor: 'executor' }
export const FOUNDING_KEYS = { ...SHARED_KEYS, keyGeneration: 'key_generation' }

/** The contracts with which a network of the first release began. Its executor is still the first. */
export type Founding = Record<keyof typeof FOUNDING_KEYS, Address> & {
  /** The block of the upgrade. */
  since: bigint
  /** The hash of the block before that, to which inputs are bound. */
  seed: Hex
}

/** Its members are those that it began with. Clients learn of later ones from the ledger. */
export type Network = {
  chainId: number
  /** The ledger's JSON-RPC endpoint. */
  ledger: string
  /** No earlier block holds an event of the contracts. */
  deployedAt: bigint
  operatorQuorum: number
  keyThreshold: number
  /** The account that gives out quotas. With none, every program is covered. */
  registrar?: Address
  /** Where it can be asked for a quota, if it grants on request. */
  registrarUrl?: string
  /** The confidential token that new firms pay in, unless they choose otherwise. */
  token?: Address
  contracts: Record<keyof typeof CONTRACT_KEYS, Address>
  /** From the approval of new members or code until the change. */
  changeDelayS: number
  founding?: Founding
  operators: Member[]
  keyNodes: (Member & { sealingKey: Hex })[]
  gateways: Member[]
}

/** The ledger's endpoints: one, or one for each replica. */
export const ledgerUrls = ({ ledger }: Pick<Network, 'ledger'>) =>
  ledger.split(',').map((url) => unlessExposed(url.trim()))

/** As in `crates/transport/src/cleartext.rs`, no login leaves this machine without TLS. */
function unlessExposed(url: string): string {
  if (!URL.canParse(url)) return url
  const { protocol, hostname, username, password } = new URL(url)
  const { process } = globalThis as { process?: { env: Record<string, string | undefined> } }
  const isLocal = /^(localhost|127(\.\d+){3}|\[::1\])$/.test(hostname)
  if (
    protocol !== 'http:' ||
    !(username || password) ||
    isLocal ||
    process?.env.VEILPAY_TRUSTED_NETWORK === '1'
  )
    return url
  throw new InvalidNetworkError(
    `the ledger's password would cross the network to ${hostname} unencrypted`,
  )
}

/** The network's ledger as a viem chain. */
export function ledgerChain(network: Network): Chain {
  return defineChain({
    id: network.chainId,
    name: 'Veilpay ledger',
    nativeCurrency: { name: 'Ether', symbol: 'ETH', decimals: 18 },
    rpcUrls: { default: { http: ledgerUrls(network) } },
    blockTime: 1000,
  })
}

/** The EIP-712 domain of requests, and of public values. */
export const decryptionDomain = (network: Network) => ({
  name: 'Veilpay',
  version: '1',
  chainId: network.chainId,
  verifyingContract: network.contracts.decryption,
})

/** That of permits, and of key nodes' answer keys. */
export const committeesDomain = (network: Network) => ({
  ...decryptionDomain(network),
  verifyingContract: network.contracts.committees,
})

/** What the proofs of this network's inputs are bound to. It is zero unless the network was upgraded. */
export const inputSeedOf = ({ founding }: Network): Uint8Array =>
  founding ? hexToBytes(founding.seed) : new Uint8Array(32)
