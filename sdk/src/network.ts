/** The network file: a client trusts it for who the committees are, and verifies its contracts. */

import {
  type Address,
  type Chain,
  defineChain,
  getAddress,
  type Hex,
  hexToBytes,
  isAddress,
  isHash,
} from 'viem'
import { InvalidNetworkError } from './errors.ts'
import { checkAddresses } from './platform.ts'

export type Member = { address: Address; url: string }

/** Each contract that both releases have, and its key in the file. */
const SHARED_KEYS = {
  factory: 'factory',
  committees: 'committees',
  checkpoints: 'checkpoints',
  decryption: 'decryption',
  appRegistry: 'app_registry',
}

const CONTRACT_KEYS = { ...SHARED_KEYS, releases: 'releases', executor: 'executor' }
const FOUNDING_KEYS = { ...SHARED_KEYS, keyGeneration: 'key_generation' }

/** The contracts with which a network of the first release began. Its executor is still the same. */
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
  contracts: Record<keyof typeof CONTRACT_KEYS, Address>
  /** From the approval of new members or code until the change. */
  changeDelayS: number
  founding?: Founding
  operators: Member[]
  keyNodes: (Member & { sealingKey: Hex })[]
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
const isKey = (value: unknown): value is Hex => isText(value) && isHash(value)
const isAnyAddress = (value: unknown): value is Address =>
  isText(value) && isAddress(value, { strict: false })

const address = (json: unknown, name: string) => getAddress(field(json, name, isAnyAddress))

const url = (json: unknown, name: string) => field(json, name, isText).replace(/\/$/, '')

const member = (json: unknown): Member => ({
  address: address(json, 'address'),
  url: url(json, 'url'),
})

const keyNode = (json: unknown) => ({
  ...member(json),
  sealingKey: field(json, 'sealing_key', isKey),
})

function threshold(json: unknown, name: string, size: number): number {
  const needed = field(json, name, isCount)
  if (needed > size || 3 * needed <= 2 * size)
    throw new InvalidNetworkError(`a \`${name}\` of ${needed} among ${size} is unsafe`)
  return needed
}

const addresses = <Name extends string>(json: unknown, keys: Record<Name, string>) =>
  Object.fromEntries(
    Object.entries<string>(keys).map(([name, key]) => [name, address(json, key)]),
  ) as Record<Name, Address>

const founding = (json: unknown): Founding => ({
  ...addresses(json, FOUNDING_KEYS),
  since: BigInt(field(json, 'since', isCount)),
  seed: field(json, 'seed', isKey),
})

/** Checks the network file, given as parsed JSON or TOML. */
export function parseNetwork(json: unknown): Network {
  const contracts = field(json, 'contracts', isTable)
  if ('key_generation' in Object(contracts))
    throw new InvalidNetworkError(
      'it is of the first release; get the one that `veilpay network upgrade` wrote',
    )
  const operators = field(json, 'operators', isList).map(member)
  const keyNodes = field(json, 'key_nodes', isList).map(keyNode)
  const network = {
    chainId: field(json, 'chain_id', isCount),
    ledger: field(json, 'ledger', isText),
    deployedAt: BigInt(field(json, 'deployed_at', isCount)),
    operatorQuorum: threshold(json, 'operator_quorum', operators.length),
    keyThreshold: threshold(json, 'key_threshold', keyNodes.length),
    ...('registrar' in Object(json) && { registrar: address(json, 'registrar') }),
    ...('registrar_url' in Object(json) && { registrarUrl: url(json, 'registrar_url') }),
    contracts: addresses(contracts, CONTRACT_KEYS),
    changeDelayS: field(contracts, 'change_delay_s', isCount),
    ...('founding' in contracts && { founding: founding(contracts.founding) }),
    operators,
    keyNodes,
    gateways: field(json, 'gateways', isList).map(member),
  }
  checkAddresses(network)
  return network
}

/** The ledger's endpoints: one, or one for each replica. */
export const ledgerUrls = ({ ledger }: Pick<Network, 'ledger'>) =>
  ledger.split(',').map((url) => url.trim())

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

/** The EIP-712 domain of what readers and key nodes sign. */
export const decryptionDomain = (network: Network) => ({
  name: 'Veilpay',
  version: '1',
  chainId: network.chainId,
  verifyingContract: network.contracts.decryption,
})

/** What the proofs of this network's inputs are bound to. It is zero unless the network was upgraded. */
export const inputSeedOf = ({ founding }: Network): Uint8Array =>
  founding ? hexToBytes(founding.seed) : new Uint8Array(32)
