/** The network file: a client trusts it for who the committees are, and verifies its contracts. */

import { type Address, getAddress, type Hex, isAddress, isHash } from 'viem'
import { InvalidNetworkError } from './errors.ts'
import {
  CONTRACT_KEYS,
  FOUNDING_KEYS,
  type Founding,
  type Member,
  type Network,
} from './network.ts'
import { checkAddresses } from './platform.ts'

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
    ...('token' in Object(json) && { token: address(json, 'token') }),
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
