/** Calling a firm's Payroll contract. */

import {
  getFinalHash,
  getNewestBlock,
  type Handle,
  type NewestTag,
  readNewest,
  uniqueSuffix,
  waitForReceipt,
} from '@veilpay/sdk'
import {
  type Address,
  BaseError,
  ContractFunctionExecutionError,
  ContractFunctionRevertedError,
  EstimateGasExecutionError,
  getContract,
  type Hash,
  isAddress,
  type TransactionReceipt,
  UserRejectedRequestError,
  zeroHash,
} from 'viem'
import type { Session, Visitor } from '../session.ts'
import { POLL_MS } from '../site.ts'
import { payrollAbi } from './abi.ts'

/** Salaries, bonuses, limits and draws are cents in this many bytes. */
export const AMOUNT_LIMBS = 4

export const AMOUNT_LABELS = {
  gross: 'Gross pay',
  federal: 'Federal tax',
  state: 'State tax',
  social: 'Social security',
  retirement: 'Retirement',
  net: 'Net pay',
}
export type AmountName = keyof typeof AMOUNT_LABELS
export const AMOUNT_NAMES = Object.keys(AMOUNT_LABELS) as AmountName[]
export const WITHHOLDINGS = ['federal', 'state', 'social', 'retirement'] as const

/** A payment, or a sum of payments. Each handle holds micro-dollars. */
export type Amounts = Record<AmountName, Handle>

export const isSet = (handle: Handle) => handle !== zeroHash

export function payrollOf({ firm, ledger, wallet }: Session) {
  const writeContract: typeof wallet.writeContract = (call) =>
    wallet.writeContract({ ...call, dataSuffix: uniqueSuffix() } as typeof call)
  const client = { public: ledger, wallet: { ...wallet, writeContract } as typeof wallet }
  return getContract({ address: firm, abi: payrollAbi, client })
}

/** Joins the two lists of `recentRuns`, the highest number first. */
export const numberRuns = <Run>(numbers: readonly number[], records: readonly Run[]) =>
  records.map((record, i) => ({ run: numbers[i] ?? 0, ...record })).sort((a, b) => b.run - a.run)

/** A transaction is given this many blocks to get into one, and at least as many seconds. */
const INCLUSION_BLOCKS = 60
/** Slower than any chain that is not idle. */
const MAX_BLOCK_S = 15
/** Two minutes or more. A ledger that makes no block in as many polls stands still. */
const STANDSTILL_POLLS = 240

const REFUSALS: Record<string, string> = { NotEmployer: "Only the firm's employer can do this." }

export const reasonOf = (cause: unknown) =>
  `${cause instanceof BaseError ? cause.details || cause.shortMessage : (cause as Error).message}`.split(
    '\n',
  )[0]

/** Something was sent, and may yet take effect. */
export class UnknownOutcomeError extends Error {
  constructor(cause: unknown) {
    super(
      `It is not known whether this went through (${reasonOf(cause)}). It is safe to try again: nothing is done twice.`,
      { cause },
    )
  }
}

export const unknown = (cause: unknown): never => {
  throw new UnknownOutcomeError(cause)
}

/** The name of the contract's error. viem takes a node's internal error for a revert too, but that has none. */
const refusalOf = (error: unknown): string | undefined => revertOf(error)?.errorName

function revertOf(error: unknown) {
  const revert =
    error instanceof BaseError && error.walk((e) => e instanceof ContractFunctionRevertedError)
  return revert instanceof ContractFunctionRevertedError ? revert.data : undefined
}

/**
 * Returns once the final state refuses the call for the same reason. The wallet's estimate may come
 * from a stale backend, or rest on a block that a reorganization then drops.
 */
async function confirmRefusal({ ledger }: Visitor, refused: ContractFunctionExecutionError) {
  const { abi, functionName, args, sender: account, contractAddress: firm = '0x' } = refused
  const isRefusedAt = (tag: NewestTag) =>
    readNewest(ledger, tag, (at) =>
      ledger.readContract({ address: firm, abi, functionName, args, account, ...at }),
    ).then(
      () => false,
      (error) =>
        refusalOf(error) ? refusalOf(error) === refusalOf(refused) : Promise.reject(error),
    )
  const pause = pausesWhileMoving(ledger)
  for (; await isRefusedAt('latest'); await pause()) if (await isRefusedAt('finalized')) return
  throw new Error('The ledger changed in the meantime. Nothing was sent, so try again.')
}

export const noGas = (account: Address, cause?: unknown): Error =>
  new Error(
    `Your account cannot pay the ledger's fee. Ask whoever runs the network to send gas to ${account}, and then try again.`,
    { cause },
  )

/** Only what stops a transaction before it is sent is a refusal. Any other error may hide a success. */
async function explainUnsent(session: Visitor, error: unknown): Promise<never> {
  if (!(error instanceof BaseError)) return unknown(error)
  const name = refusalOf(error)
  if (name && error instanceof ContractFunctionExecutionError) {
    await confirmRefusal(session, error)
    const [subject] = revertOf(error)?.args ?? []
    const isOther = isAddress(`${subject}`) && subject !== session.address
    const words = REFUSALS[name] ?? `The firm's contract refused this (${name}).`
    throw new Error(isOther ? `${words}\nThe account is ${subject}.` : words, { cause: error })
  }
  if (/insufficient funds|exceeds allowance \(0\)/i.test(error.message))
    throw noGas(session.address, error)
  const isEarly = (e: unknown) =>
    e instanceof UserRejectedRequestError || e instanceof EstimateGasExecutionError
  if (error.walk(isEarly)) throw error
  return unknown(error)
}

export const sent = <T>(session: Visitor, send: () => Promise<T>): Promise<T> =>
  send().catch((error) => explainUnsent(session, error))

async function patienceMs(ledger: Session['ledger']): Promise<number> {
  const blockS = await ledger
    .getBlock()
    .then(async ({ timestamp, parentHash: blockHash }) =>
      Number(timestamp - (await ledger.getBlock({ blockHash })).timestamp),
    )
    .catch(() => 1)
  return 1000 * INCLUSION_BLOCKS * Math.min(Math.max(blockS || 1, 1), MAX_BLOCK_S)
}

/** Waits until a transaction is in a block, and puts a refusal by the contract into words. */
export async function included(
  session: Visitor,
  send: () => Promise<Hash>,
): Promise<TransactionReceipt> {
  const hash = await sent(session, send)
  const receipt = await waitForReceipt(
    session.ledger,
    { hash, wallet: session.wallet },
    await patienceMs(session.ledger),
  ).catch(unknown)
  // A reorganization may yet turn a revert into a success.
  return receipt.status === 'success' ? receipt : finalized(session, receipt)
}

export const nextPoll = () => new Promise((resolve) => setTimeout(resolve, POLL_MS / 2))

/** Gives `nextPoll` for one wait for finality. It throws once the ledger stands still. */
export function pausesWhileMoving(ledger: Session['ledger']) {
  let [polls, highest] = [0, -1n]
  return async () => {
    await nextPoll()
    if (++polls % STANDSTILL_POLLS !== 0) return
    const { number } = await getNewestBlock(ledger, 'latest')
    if (number <= highest) throw new Error('The ledger has stopped making blocks.')
    highest = number
  }
}

/** Waits until a transaction's block is final, wherever a reorganization moves it. */
export async function finalReceipt(
  { ledger, wallet }: Visitor,
  hash: Hash,
): Promise<TransactionReceipt> {
  const pause = pausesWhileMoving(ledger)
  const timeoutMs = await patienceMs(ledger)
  for (; ; await pause().catch(unknown)) {
    const receipt = await waitForReceipt(ledger, { hash, wallet }, timeoutMs).catch(unknown)
    // A batch's receipt is large, so it is fetched again only if its block did not last.
    const finalHash = () => getFinalHash(ledger, receipt.blockNumber).catch(unknown)
    let final = await finalHash()
    while (!final) final = await pause().catch(unknown).then(finalHash)
    // A stale backend may give the receipt of an abandoned fork, at a height that is final.
    if (receipt.blockHash === final) return receipt
  }
}

export async function finalized(session: Visitor, { transactionHash }: TransactionReceipt) {
  const receipt = await finalReceipt(session, transactionHash)
  if (receipt.status === 'success') return receipt
  throw new Error(
    "The firm's contract refused this, most likely because something changed while it was on its way. It changed nothing, so try again.",
  )
}
