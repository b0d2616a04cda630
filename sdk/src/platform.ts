/**
 * Where a network's contracts must be, given its committees and the code that this release was
 * built with. A CREATE2 address is a hash of the creation code and the constructor's arguments, so
 * it rules out other code, other wiring, other members and planted storage alike.
 */

import {
  type Address,
  type Client,
  concat,
  encodeAbiParameters,
  getCreate2Address,
  type Hex,
  isAddressEqual,
  parseAbiParameters,
  zeroAddress,
  zeroHash,
} from 'viem'
import { call, getChainId, getCode, readContract } from 'viem/actions'
import { executorAbi } from './abi.ts'
import * as artifacts from './artifacts.ts'
import { UnverifiedNetworkError } from './errors.ts'
import type { Network } from './network.ts'

type Creation = { name: string; address: Address; initCode: Hex }

/** Throws unless each contract is where the genuine one must be. It takes no ledger. */
export function checkAddresses(network: Network): Creation[] {
  const { contracts, operators, keyNodes } = network
  const creations: Creation[] = []
  const expect = (name: keyof typeof contracts, code: Hex, types = '', ...values: unknown[]) => {
    const args = types ? encodeAbiParameters(parseAbiParameters(types), values) : '0x'
    const initCode = concat([code, args])
    const address = getCreate2Address({
      from: contracts.factory,
      salt: zeroHash,
      bytecode: initCode,
    })
    if (!isAddressEqual(address, contracts[name]))
      throw new UnverifiedNetworkError(
        `its \`${name}\` contract does not follow from this release's code and the file's committees`,
      )
    creations.push({ name, address, initCode })
  }

  // crates/protocol/src/platform.rs has the same list.
  expect(
    'committees',
    artifacts.Committees,
    'address[], uint8, address[], bytes32[], uint8',
    operators.map(({ address }) => address),
    network.operatorQuorum,
    keyNodes.map(({ address }) => address),
    keyNodes.map(({ sealingKey }) => sealingKey),
    network.keyThreshold,
  )
  const { committees, checkpoints, executor, decryption } = contracts
  expect('keyGeneration', artifacts.KeyGeneration, 'address', committees)
  expect('checkpoints', artifacts.Checkpoints, 'address', committees)
  const registrar = network.registrar ?? zeroAddress
  expect('executor', artifacts.Executor, 'address, address', registrar, checkpoints)
  expect('decryption', artifacts.Decryption, 'address, address', executor, committees)
  expect('appRegistry', artifacts.AppRegistry, 'address', decryption)
  return creations
}

/** Any block will do, final or not: an address fixes the contract that it can hold on every fork. */
export async function verifyNetwork(ledger: Client, network: Network): Promise<void> {
  const creations = checkAddresses(network)
  const chainId = await getChainId(ledger)
  if (chainId !== network.chainId)
    throw new UnverifiedNetworkError(`it is chain ${network.chainId}, but the ledger is ${chainId}`)
  await Promise.all(creations.map((creation) => verifyCode(ledger, creation)))

  const deployedAt = await readContract(ledger, {
    address: network.contracts.executor,
    abi: executorAbi,
    functionName: 'deployedAt',
  })
  if (network.deployedAt > deployedAt)
    throw new UnverifiedNetworkError(`its \`deployed_at\` hides what followed block ${deployedAt}`)
}

/** The address leaves one way for other code to be there: a ledger that set it outright. */
async function verifyCode(ledger: Client, { name, address, initCode }: Creation) {
  const found = await getCode(ledger, { address })
  if (!found) throw new UnverifiedNetworkError(`the ledger has no \`${name}\` contract`)
  // A call to nobody runs the constructor, and returns the code with its immutables filled in.
  const { data: expected } = await call(ledger, { data: initCode })
  if (found !== expected)
    throw new UnverifiedNetworkError(`its \`${name}\` contract does not have this release's code`)
}
