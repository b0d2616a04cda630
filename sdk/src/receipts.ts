/** Waiting for a transaction to get into a block. */

import {
  type Address,
  type Client,
  type Hash,
  isAddressEqual,
  type Transaction,
  type TransactionReceipt,
  toEventSelector,
  toHex,
} from 'viem'
import {
  getBlock,
  getCode,
  getTransaction,
  getTransactionCount,
  getTransactionReceipt,
} from 'viem/actions'
import { getNewestBlock, noteBlock } from './blocks.ts'
import { TransactionUnknownError, WaitTimeoutError } from './errors.ts'
import { sleep, Wait } from './gateway/wait.ts'

const DEFAULT_TIMEOUT_MS = 180_000
/** More than are sealed in that time, at one a second. */
const LOOK_BACK_BLOCKS = 256n
const CALL_SUCCEEDED = toEventSelector('ExecutionSuccess(bytes32,uint256)')
const CALL_FAILED = toEventSelector('ExecutionFailure(bytes32,uint256)')

/** A multisig gives a hash of its own, which only it can trace to the ledger's. */
type Sent = { hash: Hash; wallet?: Client }

/**
 * The receipt of a transaction, or of the same call at another price. It throws if anything else took its place.
 *
 * viem looks for a replacement in every new block, which any stranger can make too large to fetch. This
 * watches the sender's nonce, and fetches blocks only if another transaction has used that.
 */
export async function waitForReceipt(
  ledger: Client,
  transaction: Hash | Sent,
  timeoutMs = DEFAULT_TIMEOUT_MS,
  signal?: AbortSignal,
): Promise<TransactionReceipt> {
  const sent = typeof transaction === 'string' ? { hash: transaction } : transaction
  return Wait.run({ timeoutMs, signal }, (wait) => pollForReceipt(ledger, sent, wait)).catch(
    (error) => {
      throw error instanceof WaitTimeoutError
        ? new TransactionUnknownError('it is not in a block yet')
        : error
    },
  )
}

async function pollForReceipt(ledger: Client, { hash: given, wallet }: Sent, wait: Wait) {
  let hash = given
  // A call that fails is as good as one that finds nothing.
  const orNothing = <T>(call: Promise<T>) => wait.until(call.catch(() => undefined))
  const receiptOf = async (hash: Hash) => {
    const receipt = await orNothing(getTransactionReceipt(ledger, { hash }))
    // Whatever is read next must not come from before the transaction.
    if (receipt) noteBlock(ledger, { number: receipt.blockNumber, hash: receipt.blockHash })
    return receipt
  }
  const address = wallet?.account?.address
  const askMultisig = async () => {
    if (!wallet || !address || !(await getCode(ledger, { address }))) return undefined
    // Its receipt has the hash that was asked for, but its logs have the ledger's.
    const { logs, transactionHash } = await getTransactionReceipt(wallet, { hash })
    return logs[0]?.transactionHash ?? transactionHash
  }
  let sent: Transaction | undefined
  for (; ; await sleep(ledger.pollingInterval, wait.signal)) {
    const receipt = await receiptOf(hash)
    if (receipt)
      return address && hasSafeFailed(receipt, address, given)
        ? { ...receipt, status: 'reverted' as const }
        : receipt
    sent ??= await orNothing(getTransaction(ledger, { hash }))
    if (!sent) hash = (await orNothing(askMultisig())) ?? hash
    const taken = sent && (await orNothing(replacementOf(ledger, sent)))
    if (sent && taken) {
      if (taken.to !== sent.to || taken.input !== sent.input || taken.value !== sent.value)
        throw new TransactionUnknownError('another transaction took its place')
      const repriced = await receiptOf(taken.hash)
      if (repriced) return repriced
    }
  }
}

/** A Safe's transaction succeeds although its call has failed. It may make several calls, each with its own hash. */
function hasSafeFailed({ logs }: TransactionReceipt, safe: Address, hash: Hash) {
  const hashesIn = (event: Hash) =>
    (logs ?? [])
      .filter(({ address, topics }) => topics[0] === event && isAddressEqual(address, safe))
      // Before version 1.4, the hash is not indexed.
      .map(({ topics, data }) => topics[1] ?? data.slice(0, hash.length))
  return hashesIn(CALL_FAILED).length > 0 && !hashesIn(CALL_SUCCEEDED).includes(hash.toLowerCase())
}

/**
 * A `dataSuffix`, which contracts ignore, that sets a transaction apart from every equal call. A stale
 * backend may give a wallet a used nonce, and the receipt of an old call would then pass for the new one's.
 */
export const uniqueSuffix = () => toHex(crypto.getRandomValues(new Uint8Array(8)))

async function replacementOf(ledger: Client, { hash, from, nonce }: Transaction) {
  const isUsedAt = async (blockNumber: bigint) =>
    (await getTransactionCount(ledger, { address: from, blockNumber })) > nonce
  const { number: head } = await getNewestBlock(ledger, 'latest')
  if (!(await isUsedAt(head))) return undefined
  for (let blockNumber = head; blockNumber > head - LOOK_BACK_BLOCKS; blockNumber--) {
    // A ledger keeps state for some seconds only. Before that, the blocks themselves must tell.
    const wasUsed = await isUsedAt(blockNumber - 1n).catch(() => undefined)
    if (wasUsed) continue
    // Most often it is the transaction itself, which has only just landed.
    if ((await getBlock(ledger, { blockNumber })).transactions.includes(hash)) break
    const { transactions } = await getBlock(ledger, { blockNumber, includeTransactions: true })
    const taken = transactions.find((each) => each.from === from && each.nonce === nonce)
    if (taken || wasUsed === false) return taken
  }
  return undefined
}
