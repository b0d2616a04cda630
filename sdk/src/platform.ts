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
  stringToHex,
  toHex,
  zeroAddress,
  zeroHash,
} from 'viem'
import { call, readContract } from 'viem/actions'
import {
  checkpointsAbi,
  committeesAbi,
  executorAbi,
  firstCodes,
  NetworkProbe,
  platform,
  releasesAbi,
} from './artifacts.ts'
import { readLasting, readNewest } from './blocks.ts'
import { UnverifiedNetworkError } from './errors.ts'
import { at } from './lists.ts'
import type { Founding, Member, Network } from './network.ts'

type Artifact = keyof typeof platform
type Immutables = Record<string, Hex | number>
type Creation = { name: string; address: Address; codeHash: () => Hex }

const encode = (types: string, ...values: unknown[]) =>
  encodeAbiParameters(parseAbiParameters(types), values)
const addressesOf = (members: Member[]) => members.map(({ address }) => address)
export const codeName = (name: string) => stringToHex(name, { size: 32 })

/** Gives the function that notes what the factory at `from` creates, and where. */
const factory =
  (from: Address, creations: Creation[]) =>
  (name: string, artifact: Artifact, immutables: Immutables, args: Hex) => {
    const bytecode = concat([platform[artifact].creation, args])
    const address = getCreate2Address({ from, salt: zeroHash, bytecode })
    creations.push({ name, address, codeHash: () => codeHashOf(artifact, immutables) })
    return address
  }

function expect(name: string, named: Address, derived: Address) {
  if (!isAddressEqual(named, derived))
    throw new UnverifiedNetworkError(
      `its \`${name}\` contract does not follow from this release's code and the file's committees`,
    )
}

/**
 * Throws unless each contract is where the genuine one must be. It takes no ledger.
 * crates/protocol/src/platform.rs has the same list.
 */
export function checkAddresses(network: Network): Creation[] {
  const { contracts, founding, keyNodes } = network
  const creations = founding ? checkFounding(network, founding) : []
  const create = factory(contracts.factory, creations)

  const founders = encode('(address[], uint8, address[], bytes32[], uint8, uint32, address)', [
    addressesOf(network.operators),
    network.operatorQuorum,
    addressesOf(keyNodes),
    keyNodes.map(({ sealingKey }) => sealingKey),
    network.keyThreshold,
    network.changeDelayS,
    founding?.keyGeneration ?? zeroAddress,
  ])
  // The addresses follow from the code that a network began with, whatever it runs now.
  const candidates = firstCodes.map((code) => beginWith(code, network, founders))
  const { releases, made, hasTables } =
    candidates.find((it) => isAddressEqual(it.releases, contracts.releases)) ?? at(candidates, 0)
  creations.push(...made)
  const proxy = (name: keyof Network['contracts'], wiring: Hex) =>
    expect(name, contracts[name], createProxy(create, releases, name, zeroAddress, wiring))
  proxy('committees', founders)
  proxy('checkpoints', encode('address', founding?.checkpoints ?? zeroAddress))
  expect('releases', contracts.releases, releases)
  // A network that has an executor already keeps it first, since every handle names it.
  if (hasTables && !founding) {
    proxy('executor', setupOf(network, zeroAddress))
    proxy('decryption', encode('address', contracts.executor))
  } else {
    if (!founding) checkExecutor(network, contracts, creations)
    checkDecryption(network, contracts, creations)
  }
  checkRegistry(contracts, creations)
  return creations
}

const createProxy = (
  create: ReturnType<typeof factory>,
  releases: Address,
  name: string,
  decryption: Address,
  wiring: Hex,
) =>
  create(
    name,
    'Proxy',
    { _releases: releases, _name: codeName(name) },
    encode('address, address, bytes32, bytes', decryption, releases, codeName(name), wiring),
  )

const setupOf = ({ registrar, contracts }: Network, registry: Address) =>
  encode('address, address, address', registrar ?? zeroAddress, contracts.checkpoints, registry)

/** An executor, and the Decryption contract that asks it. */
export type Executing = { executor: Address; decryption: Address }

const seconds = new WeakMap<Network, Executing | undefined>()

/**
 * Where a network that began with an executor that cannot change gets its second pair. Handles,
 * inputs and signatures go on naming the first.
 */
export function secondOf(network: Network): Executing | undefined {
  if (seconds.has(network)) return seconds.get(network)
  const { factory: from, committees, releases, appRegistry, ...first } = network.contracts
  const executorBy = (creator: Address, registry: Address) =>
    createProxy(factory(creator, []), releases, 'executor', zeroAddress, setupOf(network, registry))
  const executor = executorBy(committees, appRegistry)
  const [create, wiring] = [factory(committees, []), encode('address', executor)]
  const decryption = createProxy(create, releases, 'decryption', first.decryption, wiring)
  const canChange = isAddressEqual(first.executor, executorBy(from, zeroAddress))
  seconds.set(network, canChange ? undefined : { executor, decryption })
  return seconds.get(network)
}

/** Each one whose events count. */
export const executorsOf = (network: Network): Address[] =>
  [network.contracts, secondOf(network) ?? []].flat().map(({ executor }) => executor)

/** The pair whose views answer for all of the network's at that block. */
export async function newestContracts(
  ledger: Client,
  network: Network,
  at: object = {},
): Promise<Executing> {
  const second = secondOf(network)
  if (!second) return network.contracts
  const releases = { address: network.contracts.releases, abi: releasesAbi, ...at }
  const args = [codeName('second executor')] as const
  const listed = await readContract(ledger, { ...releases, functionName: 'codeOf', args })
  return isAddressEqual(listed, second.executor) ? second : network.contracts
}

/** The same executor, as `readContract` takes it. */
export async function newestExecutor<At extends object>(ledger: Client, network: Network, at: At) {
  const { executor } = await newestContracts(ledger, network, at)
  return { address: executor, abi: executorAbi, ...at }
}

function beginWith(codes: (typeof firstCodes)[number], { contracts }: Network, founders: Hex) {
  const addressOf = (bytecodeHash: Hex) =>
    getCreate2Address({ from: contracts.factory, salt: zeroHash, bytecodeHash })
  // Of code in modules only the address is checked, which spares every page its 150 KB.
  const made: Creation[] = codes.flatMap(({ name, creation, runtime }) =>
    runtime ? { name: `${name}' code`, address: addressOf(creation), codeHash: () => runtime } : [],
  )
  const table = encode(
    'bytes32[], address[], bytes',
    codes.map(({ name }) => codeName(name)),
    codes.map(({ creation }) => addressOf(creation)),
    founders,
  )
  const create = factory(contracts.factory, made)
  return {
    releases: create('releases', 'Releases', { committees: contracts.committees }, table),
    made,
    hasTables: codes.some(({ name }) => name === 'executor'),
  }
}

function checkFounding(network: Network, founding: Founding): Creation[] {
  const [{ operatorQuorum, keyThreshold, keyNodes }, { committees }] = [network, founding]
  const creations: Creation[] = []
  const create = factory(founding.factory, creations)
  const members = encode(
    'address[], uint8, address[], bytes32[], uint8',
    addressesOf(network.operators),
    operatorQuorum,
    addressesOf(keyNodes),
    keyNodes.map(({ sealingKey }) => sealingKey),
    keyThreshold,
  )
  for (const [name, artifact, immutables, args] of [
    [
      'committees',
      'FoundingCommittees',
      { operatorQuorum, keyThreshold, keyNodeCount: keyNodes.length },
      members,
    ],
    [
      'keyGeneration',
      'FoundingKeyGeneration',
      { committees, _size: keyNodes.length },
      encode('address', committees),
    ],
    ['checkpoints', 'FoundingCheckpoints', { committees }, encode('address', committees)],
  ] as const)
    expect(
      `founding.${name}`,
      founding[name],
      create(`founding.${name}`, artifact, immutables, args),
    )
  checkExecutor(network, founding, creations)
  checkDecryption(network, founding, creations)
  checkRegistry(founding, creations)
  return creations
}

function checkExecutor(
  network: Network,
  beside: Founding | Network['contracts'],
  creations: Creation[],
) {
  const [registrar, { checkpoints }] = [network.registrar ?? zeroAddress, beside]
  const args = encode('address, address', registrar, checkpoints)
  const executor = factory(beside.factory, creations)(
    'executor',
    'FirstExecutor',
    { registrar, checkpoints },
    args,
  )
  expect('executor', network.contracts.executor, executor)
}

function checkDecryption(
  network: Network,
  named: Founding | Network['contracts'],
  creations: Creation[],
) {
  const [{ executor }, { committees, decryption }] = [network.contracts, named]
  const [create, args] = [
    factory(named.factory, creations),
    encode('address, address', executor, committees),
  ]
  expect(
    'decryption',
    decryption,
    create('decryption', 'FirstDecryption', { executor, committees }, args),
  )
}

function checkRegistry(named: Founding | Network['contracts'], creations: Creation[]) {
  const [create, { decryption }] = [factory(named.factory, creations), named]
  expect(
    'appRegistry',
    named.appRegistry,
    create('appRegistry', 'AppRegistry', { decryption }, encode('address', decryption)),
  )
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
    if (found !== creation.codeHash())
      throw new UnverifiedNetworkError(`its \`${name}\` contract does not have this release's code`)
  }
  if (network.deployedAt > deployedAt)
    throw new UnverifiedNetworkError(`its \`deployed_at\` hides what followed block ${deployedAt}`)
  if (!network.founding) return
  await verifyUpgrade(ledger, network, network.founding)
  await checkAdoption(ledger, network)
}

/**
 * Anyone can upgrade a network of the first release, any number of times, and an input that is made for
 * another upgrade than the nodes' counts as zero. Founders register with theirs, and more must have than may be bad.
 */
export async function checkAdoption(
  ledger: Client,
  { contracts, keyNodes, keyThreshold }: Network,
) {
  const committees = { address: contracts.committees, abi: committeesAbi }
  const isAdopted = await readLasting(ledger, 'latest', async (at) => {
    const epochs = await readContract(ledger, { ...committees, functionName: 'epochs', ...at })
    // Founders who have left have no more say.
    if (epochs.some((epoch) => epoch > 0)) return true
    const cards = await Promise.all(
      keyNodes.map(({ address }) =>
        readContract(ledger, { ...committees, functionName: 'cardOf', args: [address], ...at }),
      ),
    )
    return cards.filter(([key]) => key !== zeroHash).length > keyNodes.length - keyThreshold
  })
  if (!isAdopted)
    throw new UnverifiedNetworkError(
      'too few key nodes have started with this file; each run of `veilpay network upgrade` makes another',
    )
}

/** These two depend on the fork, so they are read from a final block. */
async function verifyUpgrade(ledger: Client, { contracts }: Network, named: Founding) {
  const checkpoints = { address: contracts.checkpoints, abi: checkpointsAbi }
  const [since, seed] = await readNewest(ledger, 'finalized', (at) =>
    Promise.all([
      readContract(ledger, { ...checkpoints, functionName: 'since', ...at }),
      readContract(ledger, { ...checkpoints, functionName: 'seed', ...at }),
    ]),
  )
  if (since !== named.since || seed !== named.seed.toLowerCase())
    throw new UnverifiedNetworkError(
      'its `since` and `seed` are not those of the upgrade on the ledger',
    )
}

export function codeHashOf(artifact: Artifact, immutables: Immutables): Hex {
  let code = platform[artifact].runtime
  for (const [name, value] of Object.entries(immutables))
    code = code.replaceAll(`{${name}}`, toHex(BigInt(value), { size: 32 }).slice(2))
  return keccak256(code as Hex)
}
