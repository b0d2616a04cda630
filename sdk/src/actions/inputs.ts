/**
 * Whether the operators accept an input. The ledger takes any bytes, and an input whose proof fails
 * counts as zero. But the verdict depends only on the bytes, on where they are used and on the
 * network's key, so a client can reach it without waiting, and without taking anybody's word.
 */

import { type Address, type Hex, hexToBytes, isAddressEqual, type Log } from 'viem'
import { getAddresses, getChainId, getCode } from 'viem/actions'
import { readLasting } from '../blocks.ts'
import { type Context, readPublicKeys } from '../context.ts'
import {
  AccountChangedError,
  AccountRequiredError,
  BadInputError,
  NoContractError,
  WrongChainError,
} from '../errors.ts'
import type { Handle } from '../handle.ts'
import { inputSeedOf } from '../network.ts'
import { batchesIn, inputsIn } from '../program.ts'

export type CheckInputsParameters = {
  /** The contract that the transaction calls. */
  app: Address
  /** The width that this contract passes to `fromExternal`. */
  limbs: number
  inputs: readonly Hex[]
  /** Who calls the contract, if not the client's account: a contract wallet, for one. */
  sender?: Address
}

export type JudgeInputsParameters = { logs: Log[] }

export type InputVerdict = {
  handle: Handle
  /** Its proof fails, so its value is zero. */
  rejected: boolean
}

type Use = { app: Address; sender: Address } & (
  | { limbs: number; input: Hex }
  | { widths: number[]; batch: Hex }
)

export async function checkInputs(context: Context, parameters: CheckInputsParameters) {
  const { client, ledger, network } = context
  const { app, limbs, inputs, sender = client.account?.address } = parameters
  if (!sender) throw new AccountRequiredError()

  for (const chainId of await Promise.all([getChainId(client), getChainId(ledger)]))
    if (chainId !== network.chainId) throw new WrongChainError(network.chainId, chainId)
  if (!parameters.sender && client.account?.type === 'json-rpc') {
    // Asked for another account, some wallets sign with the one that is selected.
    const shared = await getAddresses(client)
    if (!shared.some((address) => isAddressEqual(address, sender)))
      throw new AccountChangedError(sender)
  }
  const code = await readLasting(ledger, 'latest', (at) => getCode(ledger, { address: app, ...at }))
  if (!code) throw new NoContractError(app)

  const uses = inputs.map((input) => ({ app, sender, limbs, input }))
  const index = (await areAccepted(context, uses)).indexOf(false)
  if (index >= 0) throw new BadInputError(index)
}

export async function judgeInputs(
  context: Context,
  { logs }: JudgeInputsParameters,
): Promise<InputVerdict[]> {
  const { network } = context
  const submitted = logs.flatMap((log) => [
    ...inputsIn([log], network).map((input) => ({ ...input, results: [input.result] })),
    ...batchesIn([log], network),
  ])
  const accepted = await areAccepted(context, submitted)
  return submitted.flatMap(({ results }, i) =>
    results.map((handle) => ({ handle, rejected: !accepted[i] })),
  )
}

async function areAccepted({ ledger, network, engine }: Context, uses: Use[]): Promise<boolean[]> {
  if (uses.length === 0) return []
  const { executor } = network.contracts
  // Not the key that this client remembers: a network that is set up anew may have the same
  // addresses, but never the same key.
  const publicKeys = await readPublicKeys(ledger, network, 'latest')
  return Promise.all(
    uses.map((use) => {
      const context = { chainId: network.chainId, executor, app: use.app, sender: use.sender }
      const job = { publicKeys, inputSeed: inputSeedOf(network), context }
      return 'batch' in use
        ? engine('verifyBatch', { ...job, widths: use.widths, batch: hexToBytes(use.batch) })
        : engine('verifyInput', { ...job, limbs: use.limbs, input: hexToBytes(use.input) })
    }),
  )
}
