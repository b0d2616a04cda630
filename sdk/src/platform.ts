/**
 * Where a network's contracts must be, given its committees and the code that this release was
 * built with. A CREATE2 address is a hash of the creation code and the constructor's arguments, so
 * it rules out other code, other wiring, other members and planted storage alike.
 */

import {
  type Address,
  type Client,
  concat,
  decodeAbiParameters,
  encodeAbiParameters,
  getCreate2Address,
  type Hex,
  isAddressEqual,
  keccak256,
  parseAbiParameters,
  toHex,
  zeroAddress,
  zeroHash,
} from 'viem'
import { call } from 'viem/actions'
import { NetworkProbe, platform } from './artifacts.ts'
import { readLasting } from './blocks.ts'
import { UnverifiedNetworkError } from './errors.ts'
import type { Network } from './network.ts'

type Artifact = keyof typeof platform
type Immutables = Record<string, Address | number>
type Creation = { name: string; address: Address; artifact: Artifact; immutables: Immutables }

/** Throws unless each contract is where the genuine one must be. It takes no ledger. */
export function checkAddresses(network: Network): Creation[] {
  const { contracts, operators, keyNodes } = network
  const creations: Creation[] = []
  const expect = (
    name: keyof typeof contracts,
    artifact: Artifact,
    immutables: Immutables,
    types: string,
    ...values: unknown[]
  ) => {
    const args = encodeAbiParameters(parseAbiParameters(types), values)
    const initCode = concat([platform[artifact].creation, args])
    const address = getCreate2Address({
      from: contracts.factory,
      salt: zeroHash,
      bytecode: initCode,
    })
    if (!isAddressEqual(address, contracts[name]))
      throw new UnverifiedNetworkError(
        `its \`${name}\` contract does not follow from this release's code and the file's committees`,
      )
    creations.push({ name, address, artifact, immutables })
  }

  const { operatorQuorum, keyThreshold } = network
  // crates/protocol/src/platform.rs has the same list.
  expect(
    'committees',
    'Committees',
    { operatorQuorum, keyThreshold, keyNodeCount: keyNodes.length },
    'address[], uint8, address[], bytes32[], uint8',
    operators.map(({ address }) => address),
    operatorQuorum,
    keyNodes.map(({ address }) => address),
    keyNodes.map(({ sealingKey }) => sealingKey),
    keyThreshold,
  )
  const { committees, checkpoints, executor, decryption } = contracts
  expect(
    'keyGeneration',
    'KeyGeneration',
    { committees, _size: keyNodes.length },
    'address',
    committees,
  )
  expect('checkpoints', 'Checkpoints', { committees }, 'address', committees)
  const registrar = network.registrar ?? zeroAddress
  expect(
    'executor',
    'Executor',
    { registrar, checkpoints },
    'address, address',
    registrar,
    checkpoints,
  )
  expect(
    'decryption',
    'Decryption',
    { executor, committees },
    'address, address',
    executor,
    committees,
  )
  expect('appRegistry', 'AppRegistry', { decryption }, 'address', decryption)
  return creations
}

/**
 * It takes one call, which runs none of the constructors. Any block will do, final or not: an
 * address fixes the contract that it can hold on every fork.
 */
export async function verifyNetwork(ledger: Client, network: Network): Promise<void> {
  const creations = checkAddresses(network)
  const args = encodeAbiParameters(parseAbiParameters('address[], address'), [
    creations.map(({ address }) => address),
    network.contracts.executor,
  ])
  const probe = async (at: object) => {
    const { data = '0x' } = await call(ledger, { data: concat([NetworkProbe, args]), ...at })
    return decodeAbiParameters(parseAbiParameters('uint256, uint64, bytes32[]'), data)
  }
  const [chainId, deployedAt, codeHashes] = await readLasting(
    ledger,
    'latest',
    probe,
    ([, , codeHashes]) => !codeHashes.includes(zeroHash),
  )

  if (chainId !== BigInt(network.chainId))
    throw new UnverifiedNetworkError(`it is chain ${network.chainId}, but the ledger is ${chainId}`)
  for (const [i, creation] of creations.entries()) {
    const [{ name }, found = zeroHash] = [creation, codeHashes[i]]
    if (found === zeroHash)
      throw new UnverifiedNetworkError(`the ledger has no \`${name}\` contract`)
    // The address leaves one way for other code to be there: a ledger that set it outright.
    if (found !== codeHashOf(creation))
      throw new UnverifiedNetworkError(`its \`${name}\` contract does not have this release's code`)
  }
  if (network.deployedAt > deployedAt)
    throw new UnverifiedNetworkError(`its \`deployed_at\` hides what followed block ${deployedAt}`)
}

function codeHashOf({ artifact, immutables }: Creation): Hex {
  let code = platform[artifact].runtime
  for (const [name, value] of Object.entries(immutables))
    code = code.replaceAll(`{${name}}`, toHex(BigInt(value), { size: 32 }).slice(2))
  return keccak256(code as Hex)
}
