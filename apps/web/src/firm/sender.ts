/**
 * Sends many transactions at once from a key that the page holds, so that a wallet is asked only to
 * give that key its gas. What is left of it stays there for the next job.
 */

import { getCappedFees, getFinalHash, type NewestTag, readNewest, uniqueSuffix } from '@veilpay/sdk'
import {
  type Address,
  BaseError,
  type Hex,
  keccak256,
  type LocalAccount,
  RpcRequestError,
  type TransactionReceipt,
} from 'viem'
import {
  finalReceipt,
  included,
  nextPoll,
  pausesWhileMoving,
  UnknownOutcomeError,
  unknown,
} from '../payroll/contract.ts'
import type { Visitor } from '../session.ts'
import { estimate } from './refusals.ts'

export type Transaction = {
  to: Address
  data: Hex
  gas?: bigint
  value?: bigint
  /** Nothing is appended to its data. */
  isExact?: boolean
}

/** The job that a transaction belongs to. */
export type Errand = { stop: AbortSignal; stepsLeft: number }

type Fees = Awaited<ReturnType<typeof getCappedFees>>
type Request = Fees & Transaction & { chainId: number; nonce: number; gas: bigint }
/** `hashes` has each form that was signed, since any of them may get into a block. */
type Sent = Request & { raw: Hex; hashes: Hex[]; end: (error?: unknown) => void }

const MAX_TX_GAS = 2n ** 24n
/** Not yet in a block. It fills one, and is all that a Stop has to wait for. */
const MAX_UNCONFIRMED = 64
/** Gas for these is asked for too, so that funding a run and other small calls need no prompt. */
const SPARE_TRANSACTIONS = 4
/** A ledger that restarts, or drops a block, may lose its pool. */
const POLLS_BEFORE_RESENDING = 10
/** Two minutes or more, in which no transaction of ours got into a block or became final. */
const POLLS_BEFORE_GIVING_UP = 240
const TRANSFER_GAS = 100_000n

const least = (a: bigint, b: bigint) => (a < b ? a : b)
/** A pool takes a replacement only for a tenth more. */
const raised = (old: bigint, wanted: bigint) =>
  wanted > old + old / 8n ? wanted : old + old / 8n + 1n

export class Sender {
  /** Submissions take turns, so that nonces reach the ledger in order. */
  #turn: Promise<unknown> = Promise.resolve()
  #waiting = 0
  /** What is not final yet. */
  readonly #sent = new Set<Sent>()
  #isWatching = false
  #hasAskedForMore = false
  #usedNonces = 0
  /** Read anew after a pause or a failure. `funds` is what no transaction in flight can use. */
  #state?: { nonce: number; funds: bigint; maxFeePerGas: bigint; maxPriorityFeePerGas: bigint }

  constructor(
    private readonly visitor: Visitor,
    readonly account: LocalAccount,
  ) {}

  /** Gives the final receipt, which may be of a failure. */
  async send(transaction: Transaction, errand: Errand): Promise<TransactionReceipt> {
    this.#waiting++
    const submitted = this.#turn.then(() => this.#submit(transaction, errand))
    this.#turn = submitted
      .catch((error: unknown) => {
        this.#state = undefined
        // Or each waiting step would ask again for the gas that was just declined.
        if (this.#waiting > 1) errand.stop = AbortSignal.abort(error)
      })
      .finally(() => this.#waiting--)
    const { hashes, nonceIsFinal } = await submitted
    await nonceIsFinal.catch((error: unknown) => {
      errand.stop = AbortSignal.abort(error)
      throw error
    })
    return finalReceipt(this.visitor, await this.#whichLanded(hashes))
  }

  async #whichLanded(hashes: Hex[]): Promise<Hex> {
    if (hashes.length === 1) return hashes[0] as Hex
    const { ledger } = this.visitor
    const ifFinal = async (hash: Hex) => {
      const { blockHash, blockNumber } = await ledger.getTransactionReceipt({ hash })
      return blockHash === (await getFinalHash(ledger, blockNumber)) ? hash : Promise.reject()
    }
    for (let polls = 0; polls < POLLS_BEFORE_GIVING_UP; polls++, await nextPoll()) {
      const hash = await Promise.any(hashes.map(ifFinal)).catch(() => undefined)
      if (hash) return hash
    }
    return unknown(new Error('another transaction has taken its place'))
  }

  /** Waits for what this key had sent before, as from a tab that was closed, so that a review sees it. */
  async untilEarlierIsFinal(signal?: AbortSignal) {
    const [{ ledger }, { address }] = [this.visitor, this.account]
    const pause = pausesWhileMoving(ledger)
    const pending = await ledger.getTransactionCount({ address, blockTag: 'pending' })
    // One that is in no block may never get into one.
    const wanted = async (polls: number) =>
      polls < POLLS_BEFORE_RESENDING ? pending : Math.min(pending, await this.#usedAt('latest'))
    for (let polls = 0; (await this.#usedAt('finalized')) < (await wanted(polls)); polls++) {
      await pause()
      signal?.throwIfAborted()
    }
  }

  /** Gives the wallet back the gas that is left. */
  async returnGas(stop: AbortSignal) {
    if (this.#sent.size + this.#waiting > 0) throw new Error('Wait until all is sent.')
    const { funds, maxFeePerGas } = await this.#readState()
    // Twice the fee, since that may rise meanwhile.
    const value = funds - 2n * TRANSFER_GAS * maxFeePerGas
    if (value <= 0n) throw new Error('There is no gas left to return.')
    const transfer = { to: this.visitor.address, data: '0x', gas: TRANSFER_GAS, value } as const
    const { status } = await this.send(transfer, { stop, stepsLeft: 0 })
    if (status !== 'success') throw new Error('Your wallet did not accept the transfer.')
  }

  async #submit({ to, data, gas, value, isExact }: Transaction, errand: Errand) {
    const { visitor, account } = this
    const { ledger, network } = visitor
    while (this.#unconfirmed().length >= MAX_UNCONFIRMED) await nextPoll()
    errand.stop.throwIfAborted()
    gas ??= least(
      ((await estimate(ledger, { from: account.address, to, data })) * 5n) / 4n,
      least(MAX_TX_GAS, (await ledger.getBlock()).gasLimit),
    )
    const { nonce, maxFeePerGas, maxPriorityFeePerGas } = await this.#reserve(gas, errand)
    const request: Request = {
      chainId: network.chainId,
      to,
      data: `${data}${isExact || data === '0x' ? '' : uniqueSuffix().slice(2)}`,
      value,
      gas,
      nonce,
      maxFeePerGas,
      maxPriorityFeePerGas,
    }
    const raw = await account.signTransaction(request)
    const hashes = [keccak256(raw)]
    await ledger.sendRawTransaction({ serializedTransaction: raw }).catch((error: unknown) => {
      // One whose reply was lost is sent again later, like any that the ledger does not have.
      const isRefused =
        error instanceof BaseError && error.walk((it) => it instanceof RpcRequestError)
      if (isRefused && !/already known/i.test(error.details)) unknown(error)
    })
    const nonceIsFinal = new Promise<void>((resolve, reject) => {
      this.#sent.add({
        ...request,
        raw,
        hashes,
        end: (error) => (error ? reject(error) : resolve()),
      })
    })
    if (!this.#isWatching) void this.#watch()
    return { hashes, nonceIsFinal }
  }

  /** Takes the next nonce, and sets the fee aside. */
  async #reserve(gas: bigint, errand: Errand) {
    if (
      !this.#state ||
      this.#sent.size === 0 ||
      this.#state.funds < gas * this.#state.maxFeePerGas
    ) {
      // Only then is the balance exact. Most transactions have cost less than was set aside.
      while (this.#unconfirmed().length > 0) await nextPoll()
      this.#state = await this.#readState()
    }
    const state = this.#state
    const fee = gas * state.maxFeePerGas
    if (state.funds < fee)
      state.funds += await this.#topUp(fee, Math.max(errand.stepsLeft, this.#waiting), state)
    errand.stop.throwIfAborted()
    state.funds -= fee
    return { ...state, nonce: state.nonce++ }
  }

  /** Has the wallet pay for `count` transactions if it can, and for one `fee` at least. Gives how much it sent. */
  async #topUp(fee: bigint, count: number, { maxFeePerGas }: Fees) {
    const { visitor, account } = this
    const affordable = ((await visitor.ledger.getBalance({ address: visitor.address })) * 9n) / 10n
    const wanted = least(BigInt(count + SPARE_TRANSACTIONS) * MAX_TX_GAS * maxFeePerGas, affordable)
    const value = wanted > fee ? wanted : fee
    await included(visitor, () => visitor.wallet.sendTransaction({ to: account.address, value }))
    return value
  }

  #unconfirmed() {
    return [...this.#sent].filter(({ nonce }) => nonce >= this.#usedNonces)
  }

  #usedAt(tag: NewestTag): Promise<number> {
    const [{ ledger }, { address }] = [this.visitor, this.account]
    return readNewest(ledger, tag, (at) =>
      ledger.request({ method: 'eth_getTransactionCount', params: [address, at] }),
    ).then(Number)
  }

  /** Two calls a poll say how far all transactions are, however many there are. */
  async #watch() {
    const { ledger } = this.visitor
    this.#isWatching = true
    for (let [idlePolls, last] = [0, '']; this.#sent.size > 0; ) {
      await nextPoll()
      const used = await Promise.all([this.#usedAt('latest'), this.#usedAt('finalized')]).catch(
        () => {},
      )
      idlePolls = used && `${used}` !== last ? 0 : idlePolls + 1
      if (used) [this.#usedNonces, last] = [used[0], `${used}`]
      // Finality is slow on some chains, and `finalReceipt` knows how long to wait for it.
      const isStuck = idlePolls >= POLLS_BEFORE_GIVING_UP
      for (const sent of this.#sent) {
        if (!isStuck && sent.nonce >= (used?.[1] ?? 0)) continue
        this.#sent.delete(sent)
        const isLost = isStuck && sent.nonce >= this.#usedNonces
        sent.end(isLost && new UnknownOutcomeError(new Error('it is not in a block yet')))
      }
      if (isStuck) this.#state = undefined
      if (idlePolls % POLLS_BEFORE_RESENDING !== POLLS_BEFORE_RESENDING - 1) continue
      await this.#raiseFees().catch(() => {})
      await Promise.allSettled(
        this.#unconfirmed().map(({ raw }) =>
          ledger.sendRawTransaction({ serializedTransaction: raw }),
        ),
      )
    }
    this.#isWatching = false
    this.#hasAskedForMore = false
  }

  /** Offers what a new transaction would, for those that offer less. The wallet is asked for more gas only once. */
  async #raiseFees() {
    const waiting = this.#unconfirmed()
    if (waiting.length === 0) return
    const now = await this.#readState()
    for (const sent of waiting) {
      const { raw, hashes, end, ...old } = sent
      const isLow =
        now.maxFeePerGas > old.maxFeePerGas || now.maxPriorityFeePerGas > old.maxPriorityFeePerGas
      const fees = {
        maxFeePerGas: raised(old.maxFeePerGas, now.maxFeePerGas),
        maxPriorityFeePerGas: raised(old.maxPriorityFeePerGas, now.maxPriorityFeePerGas),
      }
      const cost = old.gas * (isLow ? fees : old).maxFeePerGas + (old.value ?? 0n)
      if (isLow && now.funds < cost && sent === waiting[0] && !this.#hasAskedForMore) {
        this.#hasAskedForMore = true
        now.funds += await this.#topUp(cost, waiting.length, fees)
      }
      now.funds -= cost
      if (!isLow || now.funds < 0n) continue
      Object.assign(sent, fees, { raw: await this.account.signTransaction({ ...old, ...fees }) })
      hashes.push(keccak256(sent.raw))
      this.#state = undefined
    }
  }

  async #readState() {
    const [{ ledger }, { address }] = [this.visitor, this.account]
    const [pending, funds, fees] = await Promise.all([
      ledger.getTransactionCount({ address, blockTag: 'pending' }),
      ledger.getBalance({ address }),
      getCappedFees(ledger),
    ])
    // A stale backend may not know what this page has sent.
    const nonce = Math.max(pending, ...[...this.#sent].map((it) => it.nonce + 1))
    return { nonce, funds, ...fees }
  }
}
