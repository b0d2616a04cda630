/** What payroll's Rust client needs from a page. `apps/payroll-client/src/host.rs` says what each method must do. */

import {
  CheckFailedError,
  carryInputs,
  executorsOf,
  getFinalHash,
  getFinalityS,
  getLedgerTime,
  getNewestBlock,
  type Handle,
  uniqueSuffix,
  untilCaughtUp,
  untilFound,
} from '@veilpay/sdk'
import {
  type Address,
  BlockNotFoundError,
  concat,
  type Hash,
  type Hex,
  isAddress,
  isAddressEqual,
  type LocalAccount,
  parseSignature,
  serializeSignature,
  type TypedDataDefinition,
  toHex,
} from 'viem'
import { explain } from '../explain.ts'
import { askForLinkWords } from '../keys/linkWords.ts'
import {
  AMOUNT_LIMBS,
  finalReceipt,
  reasonOf,
  sent,
  UnknownOutcomeError,
  unknown,
} from '../payroll/contract.ts'
import { isFirm } from '../payroll/genuine.ts'
import { isLost, logsIn } from '../payroll/logs.ts'
import type { Visitor } from '../session.ts'
import { COPY_LIMB } from '../ui/vault.ts'
import { hasCode } from './accounts.ts'
import type { Opener, OpenWatch } from './opener.ts'
import { callAt, estimate, Reverted, revertDataOf } from './refusals.ts'
import { ANYONE, type Employee, relay, untilRelayed } from './relayer.ts'
import type { Errand, Sender, Transaction } from './sender.ts'

export type Steps = { done: number; total: number }
export type Watch = OpenWatch & {
  /** Nothing more is encrypted, signed or sent after it, but what was sent is awaited. */
  stop?: AbortSignal
  /** Called for each worker's terms, and each batch, with how many workers it may be for. */
  onEncrypted?: (workers: number) => void
  onOpened?: (count: number) => void
  onSigned?: () => void
  /** Called with each call that has succeeded, once it is final. */
  onSent?: (data: Hex) => void
  onSteps?: (steps: Steps) => void
  /** Called with what a move begins to do next. */
  onStage?: (stage: string) => void
}

/** Without a `sender` the wallet sends, unless `isRelayed`, and without a `reader` it reads. */
export type Keys = {
  visitor: Visitor
  opener: Opener
  reader?: LocalAccount
  /** A contract wallet's earlier readers, which sign to give their tokens up. */
  earlier?: LocalAccount[]
  sender?: Sender
  isRelayed?: boolean
  /** For whom the relayer pays a call to the token. */
  worker?: Employee
  predecessor?: Predecessor
}

/** As in `apps/payroll-client/src/moving.rs`. */
export type Predecessor = {
  periods: () => Promise<{ run: number; name: string | null; is_of_this_year: boolean }[]>
  openTreasury: () => Promise<bigint | undefined>
  sendInOrder: (calls: Hex[]) => Promise<void>
}

const CODES_AT_ONCE = 500

/** By message. They are in memory until their visitor signs out, so that a wallet is asked once. */
const secrets = new WeakMap<Visitor, Map<string, Hex>>()

function replyTo(error: unknown) {
  if (error instanceof UnknownOutcomeError) return { unknown: reasonOf(error.cause) }
  const reverted = revertDataOf(error)
  return reverted ? { reverted } : { other: explain(error).replace(/\.$/, '') }
}

function addressesIn(value: unknown): Address[] {
  if (typeof value === 'string') return isAddress(value) ? [value] : []
  return Object.values(value ?? {}).flatMap(addressesIn)
}

const toJson = (value: unknown) =>
  JSON.stringify(value ?? null, (_, it) => (typeof it === 'bigint' ? `${it}` : it))

export function hostOf(keys: Keys, watch: Watch = {}) {
  const { visitor, opener, reader, earlier = [], sender, isRelayed } = keys
  const { stop, signal, onProgress } = watch
  const { ledger, wallet, network } = visitor
  const { executor, decryption, appRegistry, releases } = network.contracts
  const from = sender?.account.address ?? (isRelayed ? ANYONE : visitor.address)
  const errand: Errand = { stop: AbortSignal.any([stop ?? [], signal ?? []].flat()), stepsLeft: 0 }
  let walletsTurn: Promise<unknown> = Promise.resolve()

  function accountOf(address: Address) {
    const account = [reader, wallet.account, ...earlier].find(
      (it) => it && isAddressEqual(it.address, address),
    )
    if (!account) throw new Error(`This needs the key of ${address}.`)
    return account
  }
  async function sendByWallet({ to, data, gas }: Transaction) {
    errand.stop.throwIfAborted()
    // A wallet would not pass on the contract's reason.
    await estimate(ledger, { from: visitor.address, to, data })
    const send = () => wallet.sendTransaction({ to, data, gas, dataSuffix: uniqueSuffix() })
    return finalReceipt(visitor, await sent(visitor, send))
  }
  async function sendByRelayer({ to, data }: Transaction) {
    errand.stop.throwIfAborted()
    await estimate(ledger, { from, to, data })
    const input = concat([data, uniqueSuffix()])
    const worker = keys.worker && !isAddressEqual(to, keys.worker.firm) ? keys.worker : undefined
    const hash = await relay(visitor, to, input, worker)
    if (!hash) {
      await estimate(ledger, { from, to, data })
      return unknown(new Error('only the relayer says that the firm refused it'))
    }
    const receipt = await untilRelayed(visitor, to, input, hash, worker)
    // The relayer is not trusted, and could name any transaction that succeeded.
    const named = await untilFound(() =>
      ledger.getTransaction({ hash: receipt.transactionHash }),
    ).catch(unknown)
    const isOurs = named.input === input && named.to && isAddressEqual(named.to, to)
    return isOurs ? receipt : unknown(new Error('the relayer named another transaction'))
  }
  const caughtUp = () => untilCaughtUp(ledger, errand.stop)
  const view = (to: Address, calls: Hex[], from?: Address) =>
    callAt(
      ledger,
      'finalized',
      calls.map((data) => ({ from, to, data })),
    )

  const atOnce = {
    network: () => ({
      chain_id: network.chainId,
      executor,
      second_executor: executorsOf(network)[1] ?? null,
      decryption,
      app_registry: appRegistry,
      releases,
    }),
    visitor: () => visitor.address,
    sender: () => from,
    contracts: () => addressesIn([network.contracts, network.token]),
    random: () => toHex(crypto.getRandomValues(new Uint8Array(32))),
    carries: (limbs: string[], bound: string) => carryInputs(limbs.map(BigInt), BigInt(bound)),
    report(steps: Steps) {
      errand.stepsLeft = steps.total - steps.done
      watch.onSteps?.(steps)
    },
    stage: (stage: string) => watch.onStage?.(stage),
  }
  const logs = async (block: number, address: Address, topics: (Hex | null)[]) =>
    logsIn(visitor, await getNewestBlock(ledger, 'finalized'), [BigInt(block)], (at) =>
      ledger.request({ method: 'eth_getLogs', params: [{ address, topics, ...at }] }),
    )
  const later = {
    ...keys.predecessor,
    // Each job asks before it looks at the firm, and must not find done what has been undone since.
    now: async () => Number(await caughtUp().then(() => getLedgerTime(ledger))),
    finalityS: () => getFinalityS(ledger),
    // A transaction that asks for a whole block waits for an empty one.
    mostGas: async () => Math.min(2 ** 24, Number(((await ledger.getBlock()).gasLimit / 4n) * 3n)),
    isFirm: (address: Address) => isFirm(visitor, address),
    async codesOf(accounts: Address[]) {
      const codes: Hex[] = []
      for (let i = 0; i < accounts.length; i += CODES_AT_ONCE) {
        const read = async (address: Address) => (await ledger.getCode({ address })) ?? '0x'
        codes.push(...(await Promise.all(accounts.slice(i, i + CODES_AT_ONCE).map(read))))
      }
      return codes
    },
    view,
    logs,
    finalBlocks: async () =>
      [network.deployedAt, (await getNewestBlock(ledger, 'finalized')).number].map(Number),
    async logsBetween([first, last]: [number, number], address: Address, topics: (Hex | null)[]) {
      if (first === last) return (await logs(first, address, topics)).map((it) => [first, it])
      const filter = { address, topics, fromBlock: toHex(first), toBlock: toHex(last) }
      const found = await ledger.request({ method: 'eth_getLogs', params: [filter] })
      return found.map((it) => [Number(it.blockNumber), it])
    },
    receipt: (hash: Hash) =>
      untilFound(async () => {
        const receipt = await ledger.request({
          method: 'eth_getTransactionReceipt',
          params: [hash],
        })
        // A stale backend has none, or that of an abandoned fork.
        if (
          !receipt ||
          receipt.blockHash !== (await getFinalHash(ledger, BigInt(receipt.blockNumber)))
        )
          throw new BlockNotFoundError({})
        return receipt.logs
      }),
    async send(to: Address, data: Hex, gas: number | null) {
      await caughtUp()
      const transaction = { to, data, gas: gas === null ? undefined : BigInt(gas) }
      const receipt = await (sender?.send(transaction, errand) ??
        (isRelayed ? sendByRelayer : sendByWallet)(transaction))
      if (receipt.status === 'success') {
        watch.onSent?.(data)
        return receipt.logs
      }
      // A receipt gives no reason. If the call is not refused now, it lacked gas.
      await view(to, [data], from)
      throw new Reverted('0x')
    },
    async sendAsVisitor(to: Address, data: Hex) {
      // A wallet takes one request at a time.
      const turn = walletsTurn.then(() => sendByWallet({ to, data }))
      walletsTurn = turn
      const receipt = await turn
      if (receipt.status !== 'success') throw new Reverted('0x')
      return receipt.logs
    },
    async sign(signer: Address, message: TypedDataDefinition | string) {
      errand.stop.throwIfAborted()
      const account = accountOf(signer)
      const signature = await (typeof message === 'string'
        ? wallet.signMessage({ message, account })
        : wallet.signTypedData({ ...message, account }))
      watch.onSigned?.()
      // Some wallets end a key's signature in 0 or 1, where contracts expect 27 or 28. A contract's own may mean that.
      const isBare = /^0x.{128}0[01]$/.test(signature) && !(await hasCode(visitor, signer))
      return isBare ? serializeSignature(parseSignature(signature)) : signature
    },
    async secretOf(message: TypedDataDefinition) {
      const [known, id] = [secrets.get(visitor) ?? new Map<string, Hex>(), toJson(message)]
      const secret =
        known.get(id) ??
        (visitor.reader
          ? askForLinkWords()
          : await wallet.signTypedData({ ...message, account: wallet.account }))
      secrets.set(visitor, known.set(id, secret))
      return secret
    },
    async encrypt(app: Address, values: [string, number, Address, Hex][]) {
      errand.stop.throwIfAborted()
      const inputs = await Promise.all(
        values.map(([value, limbs, sender, seed]) =>
          wallet.encryptInput({ app, value: BigInt(value), limbs, sender, seed }),
        ),
      )
      if (values[0]?.[1] === AMOUNT_LIMBS) watch.onEncrypted?.(1)
      return inputs.map(({ input }) => input)
    },
    async encryptBatch(app: Address, values: [string, number][], sender: Address, seed: Hex) {
      errand.stop.throwIfAborted()
      const amounts = values.map(([value, limbs]) => ({ value: BigInt(value), limbs }))
      const inputs = await wallet.encryptBatch({ app, amounts, sender, seed })
      watch.onEncrypted?.(amounts.filter((it) => it.limbs === AMOUNT_LIMBS).length)
      return inputs
    },
    async open(reader: Address, handles: Handle[], how: 'values' | 'limbs' | 'copies') {
      const request = { account: accountOf(reader), handles, signal, onProgress }
      if (how === 'limbs') {
        const values = await wallet.decryptLimbs({ ...request, grants: [handles] })
        return values.map((limbs) => [
          limbs.reduceRight((high, limb) => high * 256n + limb, 0n),
          limbs,
        ])
      }
      // An outsider's right may have ended, and each of its reads belongs on the ledger.
      const values = await (how === 'copies'
        ? wallet.decrypt({ ...request, grants: [], expected: COPY_LIMB })
        : opener.open(request.account, handles, watch))
      watch.onOpened?.(values.length)
      return values.map((value) => [value, []])
    },
    async attest(handle: Handle) {
      try {
        const { value, signatures } = await wallet.decryptPublic({ handle, signal })
        return [value, signatures]
      } catch (error) {
        if (error instanceof CheckFailedError) return [1n, '0x']
        throw error
      }
    },
  }

  type Method = (...args: unknown[]) => unknown
  return {
    tell: (method: keyof typeof atOnce, args: string) =>
      toJson((atOnce[method] as Method)(...JSON.parse(args))),
    async ask(method: keyof typeof later, args: string) {
      try {
        return toJson({ value: (await (later[method] as Method)(...JSON.parse(args))) ?? null })
      } catch (error) {
        const isHistory = ['logs', 'logsBetween', 'receipt'].includes(method)
        return toJson(isHistory && isLost(error) ? { pruned: null } : replyTo(error))
      }
    },
  }
}
