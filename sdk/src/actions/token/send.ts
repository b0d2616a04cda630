/** One call of a token, from the owner's account or through a relayer. */

import {
  type Abi,
  type Account,
  type Address,
  BaseError,
  ContractFunctionRevertedError,
  encodeFunctionData,
  erc20Abi,
  isAddressEqual,
  UserRejectedRequestError,
  zeroAddress,
} from 'viem'
import { getTransaction, simulateContract, writeContract } from 'viem/actions'
import { tokenAbi } from '../../artifacts.ts'
import { untilFound } from '../../blocks.ts'
import type { Context } from '../../context.ts'
import {
  AccessDeniedError,
  AccountRequiredError,
  NoGasError,
  NotPublicError,
  TokenRefusedError,
  TransactionFailedError,
  TransactionUnknownError,
} from '../../errors.ts'
import type { Wait } from '../../gateway/wait.ts'
import type { Handle } from '../../handle.ts'
import { waitForReceipt } from '../../receipts.ts'
import { type Send, transact } from '../../transact.ts'
import { isRevert } from '../../verdict.ts'
import { type Relay, signCall } from '../relayed.ts'

/** A credit is dearer if another lands first, and so is work that the quota no longer covers. */
const GAS = 2_000_000n
const NONCE_TAKEN = /nonce too low|replacement transaction underpriced/i

export type Sent = {
  /** The transactions that may move the money. */
  count: number
  /** Pending credits were taken in. */
  hasApplied?: boolean
  /** Of the spends that were asked for. */
  checks?: Handle[]
  /** A wrap was sent, and is not known to have failed. */
  hasWrapped?: boolean
}

type How = {
  sent?: Sent
  relay?: Relay
  /** Signs a relayed call that anyone may make, in the owner's place. */
  signer?: Account
}

export async function send(
  context: Context,
  address: Address,
  functionName: string,
  args: readonly unknown[],
  wait: Wait,
  { sent = { count: 0 }, relay, signer }: How = {},
) {
  const { client, ledger } = context
  // Without its result, since some assets give none.
  const approve = erc20Abi.flatMap((item) =>
    item.name === 'approve' ? [{ ...item, outputs: [] }] : [],
  )
  const abi = [...tokenAbi, ...approve] as Abi
  const call = { account: ownerOf(context), address, abi, functionName, args, gas: GAS }
  await wait.forLedger(() => simulateContract(ledger, call))
  if (relay) {
    let data = encodeFunctionData(call)
    // Anyone may finalize for an hour, which saves a prompt unless finality took longer.
    const byAnyone = () =>
      simulateContract(ledger, { ...call, account: zeroAddress }).then(Boolean, (error: unknown) =>
        isRevert(error) ? false : Promise.reject(error),
      )
    if (functionName !== 'finalize' || !(await wait.forLedger(byAnyone)))
      data = await wait.forWallet(signCall(context, signer ?? call.account, address, data))
    // A relayer that turns it down could still send it.
    sent.count++
    const hash = await wait.forChain(relay(data))
    const receipt =
      hash && (await wait.forChain(waitForReceipt(ledger, hash, undefined, wait.signal)))
    if (receipt?.status !== 'success') throw new TransactionFailedError()
    // Or it could have a spend finalized that its owner gave up on.
    const named = await wait.forLedger(() =>
      untilFound(() => getTransaction(ledger, { hash: receipt.transactionHash })),
    )
    if (named.input === data && named.to && isAddressEqual(named.to, address)) return receipt
    throw new TokenRefusedError('the relayer named another transaction')
  }
  sent.count++
  const write: Send = (options) =>
    writeContract(client, { ...call, ...options, chain: client.chain })
  return transact(context, write, wait).catch((error: unknown) => {
    const isUnsent = (it: unknown) =>
      it instanceof UserRejectedRequestError || it instanceof NoGasError
    if (error instanceof BaseError && error.walk(isUnsent)) sent.count--
    throw error
  })
}

export function ownerOf({ client }: Context): Account {
  if (!client.account) throw new AccountRequiredError()
  return client.account
}

/** Whether a reorganization, a change of key nodes, or another process of the owner's may have got in between. */
export function isOvertaken(error: unknown) {
  const kinds = [TransactionFailedError, TransactionUnknownError, NotPublicError, AccessDeniedError]
  if (kinds.some((kind) => error instanceof kind)) return true
  if (error instanceof BaseError && NONCE_TAKEN.test(error.details)) return true
  const revert =
    error instanceof BaseError &&
    error.walk((cause) => cause instanceof ContractFunctionRevertedError)
  if (!(revert instanceof ContractFunctionRevertedError)) return false
  return ![
    'AssetRefused',
    'WrongAmountArrived',
    'SupplyTooLarge',
    'Frozen',
    'NotADepositor',
  ].includes(revert.data?.errorName ?? '')
}
