/** Knowing what a contract is, before trusting it with an input. */

import {
  type Abi,
  type Address,
  encodeDeployData,
  getAddress,
  type Hash,
  type Hex,
  keccak256,
  zeroHash,
} from 'viem'
import { readContract, simulateContract, writeContract } from 'viem/actions'
import { appRegistryAbi, executorAbi } from '../abi.ts'
import { readLasting, untilFound } from '../blocks.ts'
import type { Context } from '../context.ts'
import { AccountRequiredError, ForeignHandleError, UnverifiedAppError } from '../errors.ts'
import type { Handle } from '../handle.ts'
import { newestContracts, newestExecutor } from '../platform.ts'
import { transact } from '../transact.ts'

declare const verified: unique symbol

/** A contract that this network's registry created from known code. Only a check gives one. */
export type App = {
  readonly address: Address
  /** Who chose the constructor's arguments. Anyone can create a genuine application. */
  readonly creator: Address
  readonly [verified]: true
}

/** The creation code without the constructor's arguments, or its Keccak-256 hash. */
export type VerifyAppParameters = { address: Address } & ({ bytecode: Hex } | { codeHash: Hex })

export async function verifyApp(
  context: Context,
  parameters: VerifyAppParameters,
  createdIn?: Hash,
): Promise<App> {
  const address = getAddress(parameters.address)
  const expected = 'bytecode' in parameters ? keccak256(parameters.bytecode) : parameters.codeHash
  const { contracts, founding } = context.network
  const originAt = async (at: object) => {
    const ask = (registry: Address) =>
      readContract(context.ledger, {
        address: registry,
        abi: appRegistryAbi,
        functionName: 'originOf',
        args: [address],
        ...at,
      })
    const origin = await ask(contracts.appRegistry)
    return origin[1] === zeroHash && founding ? ask(founding.appRegistry) : origin
  }
  // The latest block will do, because the address fixes its record on every fork.
  const newest = await readLasting(
    context.ledger,
    'latest',
    originAt,
    ([, codeHash]) => codeHash !== zeroHash,
  )
  // But that block may be a stale backend's, or on a fork that lacks the creation.
  const [creator, codeHash] =
    newest[1] === zeroHash && createdIn
      ? await untilFound(() => originAt({ blockHash: createdIn }))
      : newest
  if (codeHash === zeroHash || codeHash !== expected) throw new UnverifiedAppError(address)
  return { address, creator } as App
}

export type VerifyHoldingParameters = { app: App; handle: Handle }

export async function verifyHolding(
  { ledger, network }: Context,
  { app, handle }: VerifyHoldingParameters,
) {
  const call = { abi: executorAbi, functionName: 'canUse', args: [handle, app.address] } as const
  const holds = await readLasting(ledger, 'latest', async (at) => {
    const ask = (address: Address) => readContract(ledger, { address, ...call, ...at })
    const [first, { executor }] = [
      network.contracts.executor,
      await newestContracts(ledger, network, at),
    ]
    // Only firms and tokens may use in the second executor what they hold in the first.
    return (await ask(executor)) || (executor !== first && (await ask(first)))
  })
  if (!holds) throw new ForeignHandleError(app.address, handle)
}

/** Whether `app` granted `reader` this very list for ever, which shows that it could use each handle. */
export function hasGranted(
  { ledger, network }: Context,
  app: App,
  reader: Address,
  list: readonly Handle[],
) {
  return readLasting(ledger, 'latest', async (at) => {
    const executor = await newestExecutor(ledger, network, at)
    const call = { functionName: 'appThatGranted', args: [reader, list] } as const
    return (await readContract(ledger, { ...executor, ...call })) === app.address
  })
}

export type DeployAppParameters = {
  abi: Abi
  bytecode: Hex
  /** The constructor's. The first must be the network's Decryption contract. */
  args: readonly unknown[]
  /** Tells apart applications that are otherwise the same. */
  salt?: Hex
}

export async function deployApp(context: Context, parameters: DeployAppParameters): Promise<App> {
  const { client, ledger, network } = context
  const { abi, bytecode, args, salt = zeroHash } = parameters
  if (!client.account) throw new AccountRequiredError()
  const { request, result: address } = await simulateContract(ledger, {
    account: client.account,
    address: network.contracts.appRegistry,
    abi: appRegistryAbi,
    functionName: 'create',
    args: [bytecode, encodeDeployData({ abi, bytecode: '0x', args }), salt],
  })
  const { blockHash } = await transact(context, (options) =>
    writeContract(client, { ...request, ...options, chain: client.chain } as typeof request),
  )
  return verifyApp(context, { address, bytecode }, blockHash)
}
