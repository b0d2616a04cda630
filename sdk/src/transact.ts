/** Sending one transaction, and seeing it into a block. */

import {
  type Account,
  BaseError,
  type Client,
  type Hash,
  type Hex,
  type LocalAccount,
  parseGwei,
} from 'viem'
import { estimateMaxPriorityFeePerGas, getBlock, sendRawTransaction } from 'viem/actions'
import type { Context } from './context.ts'
import { AccountRequiredError, NoGasError, TransactionFailedError } from './errors.ts'
import { sleep, type Wait } from './gateway/wait.ts'
import { uniqueSuffix, waitForReceipt } from './receipts.ts'

/** As on the command line. */
const DEFAULT_MAX_FEE = parseGwei('200')
const CAP_PER_TIP = 20n
const RESEND_MS = 3000

type Fees = { maxFeePerGas: bigint; maxPriorityFeePerGas: bigint }
export type Send = (options: { account: Account; dataSuffix: Hex } & Partial<Fees>) => Promise<Hash>

const least = (a: bigint, b: bigint) => (a < b ? a : b)

/** One transfer of a stranger can set the suggested tip, so it is followed only up to a twentieth of `cap`. */
export async function getCappedFees(ledger: Client, cap = DEFAULT_MAX_FEE): Promise<Fees> {
  const [{ baseFeePerGas }, suggested] = await Promise.all([
    getBlock(ledger),
    estimateMaxPriorityFeePerGas(ledger),
  ])
  const tip = least(suggested, cap / CAP_PER_TIP)
  return { maxFeePerGas: least(2n * (baseFeePerGas ?? 0n) + tip, cap), maxPriorityFeePerGas: tip }
}

/**
 * For an action that has nothing to give but the transaction's success, and is safe to repeat.
 *
 * A wallet chooses its own fees, and sends again what a ledger drops. For a local account this does both.
 */
export async function transact(context: Context, send: Send, wait?: Wait) {
  const { client, ledger, maxFeePerGas } = context
  if (!client.account) throw new AccountRequiredError()
  const over = new AbortController()
  const forChain = <T>(work: Promise<T>) => wait?.forChain(work) ?? work
  const forWallet = <T>(work: Promise<T>) => wait?.forWallet(work) ?? work
  const sendOwn = async (own: LocalAccount) => {
    let signed: Hex = '0x'
    const signTransaction: LocalAccount['signTransaction'] = async (...parameters) => {
      over.signal.throwIfAborted()
      signed = await forWallet(own.signTransaction(...parameters))
      return signed
    }
    const fees = await getCappedFees(client, maxFeePerGas)
    const hash = await offer(send, { ...own, signTransaction }, fees)
    keepSending(ledger, signed, over.signal).catch(() => {})
    return hash
  }
  try {
    const { account } = client
    const hash = await (account.type === 'local'
      ? forChain(sendOwn(account))
      : forWallet(offer(send, account)))
    const receipt = await forChain(
      waitForReceipt(ledger, { hash, wallet: client }, undefined, over.signal),
    )
    if (receipt.status !== 'success') throw new TransactionFailedError()
    return receipt
  } finally {
    over.abort()
  }
}

/** An account that cannot afford the tip sends without it. */
async function offer(send: Send, account: Account, fees?: Fees) {
  const dataSuffix = uniqueSuffix()
  const maxFeePerGas = fees && fees.maxFeePerGas - fees.maxPriorityFeePerGas
  for (const offered of [fees, { maxFeePerGas, maxPriorityFeePerGas: 0n }]) {
    try {
      return await send({ account, dataSuffix, ...offered })
    } catch (error) {
      if (!(error instanceof BaseError) || !/insufficient funds/i.test(error.details)) throw error
    }
  }
  throw new NoGasError(account.address)
}

/** A ledger that restarts, or drops a block, may lose its pool. One that has the transaction refuses the copy. */
async function keepSending(ledger: Client, serializedTransaction: Hex, signal: AbortSignal) {
  for (;;) {
    await sleep(RESEND_MS, signal)
    await sendRawTransaction(ledger, { serializedTransaction }).catch(() => {})
  }
}
