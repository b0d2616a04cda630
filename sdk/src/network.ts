/** The network file: the only thing that a client takes on trust, beside its ledger endpoint. */

import { type Address, type Chain, defineChain, getAddress, isAddress } from 'viem'
import { InvalidNetworkError } from './errors.ts'

export type Member = { address: Address; url: string }

export type Network = {
  chainId: number
  /** The ledger's JSON-RPC endpoint. */
  ledger: string
  /** No earlier block holds an event of the contracts. */
  deployedAt: bigint
  operatorQuorum: number
  keyThreshold: number
  contracts: Record<'keyGeneration' | 'checkpoints' | 'executor' | 'decryption', Address>
  operators: Member[]
  keyNodes: Member[]
  gateways: Member[]
}

function field<T>(json: unknown, name: string, accepts: (value: unknown) => value is T): T {
  const value = (json as Record<string, unknown> | null | undefined)?.[name]
  if (!accepts(value)) throw new InvalidNetworkError(`\`${name}\` is missing or malformed`)
  return value
}

const isText = (value: unknown): value is string => typeof value === 'string'
const isCount = (value: unknown): value is number =>
  Number.isSafeInteger(value) && Number(value) >= 0
const isTable = (value: unknown): value is object => typeof value === 'object'
const isList = (value: unknown): value is unknown[] => Array.isArray(value) && value.length > 0
const isAnyAddress = (value: unknown): value is Address =>
  isText(value) && isAddress(value, { strict: false })

const address = (json: unknown, name: string) => getAddress(field(json, name, isAnyAddress))

const members = (json: unknown, name: string): Member[] =>
  field(json, name, isList).map((member) => ({
    address: address(member, 'address'),
    url: field(member, 'url', isText).replace(/\/$/, ''),
  }))

function threshold(json: unknown, name: string, size: number): number {
  const needed = field(json, name, isCount)
  if (needed > size || 3 * needed <= 2 * size)
    throw new InvalidNetworkError(`a \`${name}\` of ${needed} among ${size} is unsafe`)
  return needed
}

/** Checks the network file, given as parsed JSON or TOML. */
export function parseNetwork(json: unknown): Network {
  const contracts = field(json, 'contracts', isTable)
  const [operators, keyNodes] = [members(json, 'operators'), members(json, 'key_nodes')]
  return {
    chainId: field(json, 'chain_id', isCount),
    ledger: field(json, 'ledger', isText),
    deployedAt: BigInt(field(json, 'deployed_at', isCount)),
    operatorQuorum: threshold(json, 'operator_quorum', operators.length),
    keyThreshold: threshold(json, 'key_threshold', keyNodes.length),
    contracts: {
      keyGeneration: address(contracts, 'key_generation'),
      checkpoints: address(contracts, 'checkpoints'),
      executor: address(contracts, 'executor'),
      decryption: address(contracts, 'decryption'),
    },
    operators,
    keyNodes,
    gateways: members(json, 'gateways'),
  }
}

/** The network's ledger as a viem chain. */
export function ledgerChain(network: Network): Chain {
  return defineChain({
    id: network.chainId,
    name: 'Veilpay ledger',
    nativeCurrency: { name: 'Ether', symbol: 'ETH', decimals: 18 },
    rpcUrls: { default: { http: [network.ledger] } },
    blockTime: 1000,
  })
}

/** The EIP-712 domain of what readers and key nodes sign. */
export const decryptionDomain = (network: Network) => ({
  name: 'Veilpay',
  version: '1',
  chainId: network.chainId,
  verifyingContract: network.contracts.decryption,
})
