/**
 * The confidential token. Amounts are in the asset's units, of which a dollar has a million.
 * apps/token does the same in Rust.
 */

import {
  type Abi,
  type Account,
  type Address,
  BaseError,
  ContractFunctionRevertedError,
  concat,
  encodeAbiParameters,
  encodeFunctionData,
  erc20Abi,
  getAddress,
  type Hex,
  isAddressEqual,
  keccak256,
  parseAbiParameters,
  parseEventLogs,
  stringToHex,
  UserRejectedRequestError,
  zeroAddress,
  zeroHash,
} from 'viem'
import {
  getCode,
  getTransaction,
  getTransactionCount,
  readContract,
  simulateContract,
  writeContract,
} from 'viem/actions'
import { appRegistryAbi, platform, tokenAbi } from '../artifacts.ts'
import { getNewestBlock, readLasting, readNewest, untilFound } from '../blocks.ts'
import type { Context } from '../context.ts'
import {
  AccessDeniedError,
  AccountRequiredError,
  NoGasError,
  NotPublicError,
  TokenRefusedError,
  TransactionFailedError,
  TransactionUnknownError,
  UnverifiedAppError,
  ValueOutOfRangeError,
} from '../errors.ts'
import { untilHeadIsFinal } from '../finality.ts'
import { refuseStaleLedger } from '../freshness.ts'
import type { Wait, WaitOptions } from '../gateway/wait.ts'
import { type Handle, MAX_LIMBS } from '../handle.ts'
import { at } from '../lists.ts'
import { codeHashOf, codeName } from '../platform.ts'
import { waitForReceipt } from '../receipts.ts'
import { type Send, transact } from '../transact.ts'
import { isRevert } from '../verdict.ts'
import { type App, deployApp, verifyApp } from './apps.ts'
import { pickCredits, readPending } from './credits.ts'
import { decrypt } from './decrypt.ts'
import { decryptPublic } from './decryptPublic.ts'
import { depositByAnother } from './deposits.ts'
import { encryptWitness } from './encryptCarries.ts'
import { encryptInput } from './encryptInput.ts'
import { requestQuota } from './quotas.ts'
import { canReach, isVouchedFor } from './recipient.ts'
import { type Relay, signCall } from './relayed.ts'

const NAME = codeName('token')
/** As `Token.Kind`. */
const KINDS = { wrap: 1, transfer: 2, unwrap: 3 }
/** In a row that leave the balance as it was. Each reorganization may cost one. */
const MAX_IDLE_STEPS = 6
/** A credit is dearer if another lands first, and so is work that the quota no longer covers. */
const GAS = 2_000_000n
/** As in `Token.sol`. */
const CREDITS_PER_CLAIM = 12
const NEEDS_RELEASE =
  "this network's key nodes must first release the new code, with `veilpay network deploy-code` and `veilpay committee release`"
const NONCE_TAKEN = /nonce too low|replacement transaction underpriced/i

/** One that runs this network's code. Anyone can make one, of any asset, so check that too. */
export type Token = App & { readonly asset: Address }

export async function verifyToken(
  context: Context,
  { address }: { address: Address },
): Promise<Token> {
  const { ledger, network } = context
  const app = await verifyApp(context, { address, bytecode: platform.Proxy.creation })
  // One from the first release's registry would take the word of founders who have left.
  const registry = { address: network.contracts.appRegistry, abi: appRegistryAbi }
  const expected = codeHashOf('Proxy', { _releases: network.contracts.releases, _name: NAME })
  const isGenuine = await readLasting(ledger, 'latest', async (block) => {
    const [[, origin], code = '0x'] = await Promise.all([
      readContract(ledger, { ...registry, functionName: 'originOf', args: [address], ...block }),
      getCode(ledger, { address, ...block }),
    ])
    return origin !== zeroHash && keccak256(code) === expected
  })
  if (!isGenuine) throw new UnverifiedAppError(address)
  const asset = await readNewest(ledger, 'latest', (block) =>
    readContract(ledger, { address, abi: tokenAbi, functionName: 'asset', ...block }),
  )
  return { ...app, asset }
}

export async function createToken(context: Context, { asset }: { asset: Address }): Promise<Token> {
  const { decryption, releases } = context.network.contracts
  const inputs = parseAbiParameters('address, address, bytes32, bytes')
  const app = await deployApp(context, {
    abi: [{ type: 'constructor', stateMutability: 'nonpayable', inputs }],
    bytecode: platform.Proxy.creation,
    args: [decryption, releases, NAME, encodeAbiParameters([{ type: 'address' }], [asset])],
  }).catch((error: unknown) => {
    throw isRevert(error) ? new TokenRefusedError(`${asset} is no ERC-20 with six decimals`) : error
  })
  // Without one its work is best effort, which is slower only while others crowd it out.
  await requestQuota(context, app).catch(() => {})
  return { ...app, asset }
}

export type TokenBalanceParameters = WaitOptions & { token: Token }

export async function getTokenBalance(
  context: Context,
  { token }: TokenBalanceParameters,
  wait: Wait,
): Promise<bigint> {
  await untilItIsFinal(context, token, wait)
  const { available, pending } = await wait.forLedger(() => finalState(context, token, zeroHash))
  return pending.deposited + sum(await open(context, [...available, ...pending.credits], wait))
}

export type MoveTokensParameters = WaitOptions & {
  token: Token
  /** `wrap` takes the asset, and `unwrap` pays it out. Both show their amount. */
  kind: keyof typeof KINDS
  amount: bigint
  /** The client's account by default. */
  to?: Address
  /** Any text. A movement happens once for each, so it is safe to repeat. Its hash is public. */
  reference: string
  /** With one, a transfer or an unwrap needs no gas: the account only signs. */
  relay?: Relay
  /**
   * Makes a wrap happen once for its reference, recipient and amount, whoever sends it. It is refused if
   * one of these accounts has used the reference for anything else.
   */
  colleagues?: readonly Address[]
}

type Order = Required<Pick<MoveTokensParameters, 'token' | 'kind' | 'amount' | 'to'>> & {
  key: Hex
  relay?: Relay
  colleagues?: readonly Address[]
}

type Sent = {
  /** The transactions that may move the money. */
  count: number
  /** Pending credits were taken in. */
  hasApplied?: boolean
}

/** Each step is decided from a final block, so a movement that was cut short is simply begun again. */
export async function moveTokens(
  context: Context,
  {
    token,
    kind,
    amount,
    reference,
    relay,
    colleagues,
    to = ownerOf(context).address,
  }: MoveTokensParameters,
  wait: Wait,
): Promise<{ wasDoneBefore: boolean; fee?: bigint }> {
  // Plain JavaScript can pass anything.
  if (!Object.hasOwn(KINDS, kind))
    throw new TokenRefusedError(
      `the kind must be wrap, transfer or unwrap, and not ${String(kind)}`,
    )
  if (typeof reference !== 'string') throw new TokenRefusedError('a movement needs a reference')
  if (amount <= 0n || amount >> 64n !== 0n) throw new ValueOutOfRangeError(MAX_LIMBS)
  if (!(await wait.forLedger(() => canReach(context, token, { to, isAsset: kind === 'unwrap' }))))
    throw new TokenRefusedError(`whatever is sent to ${to} would be lost`)
  // No ERC-20 lets anybody claim what went to a mistyped address.
  const leaves = kind === 'unwrap' && !isAddressEqual(to, ownerOf(context).address)
  if (leaves && !(await wait.forLedger(() => isVouchedFor(context, to))))
    throw new TokenRefusedError(
      `${to} has no checksum and has sent nothing, so a wrong character in it would lose the money. If it is right, give it as ${getAddress(to)}`,
    )
  const order = {
    token,
    kind,
    amount,
    to,
    relay,
    colleagues,
    key: keccak256(stringToHex(reference)),
  }
  await untilItIsFinal(context, token, wait)
  const sent: Sent = { count: 0 }
  let [balance, idleSteps]: [Handle | bigint | undefined, number] = [undefined, 0]
  try {
    for (;;) {
      const state = await wait.forLedger(() => finalState(context, token, order.key))
      if (colleagues && state.pending.needsRelease) throw new TokenRefusedError(NEEDS_RELEASE)
      const others =
        state.done.kind === 0 &&
        (await wait.forLedger(() => depositByAnother(context.ledger, order, state.blockHash)))
      if (others === 'same') return { wasDoneBefore: true }
      if (others || state.done.kind !== 0) {
        const isSame = await isAsOrdered(context, order, state, wait)
        if (isSame)
          return { wasDoneBefore: sent.count === 0, ...(state.fee !== 0n && { fee: state.fee }) }
        sent.count = 0
        throw new TokenRefusedError('this reference was used for another amount, recipient or kind')
      }
      if (state.formerUser !== zeroAddress) {
        sent.count = 0
        throw new TokenRefusedError(
          `your earlier key ${state.formerUser} has moved money under this reference`,
        )
      }
      const now = kind === 'wrap' ? state.plain : state.available[0]
      idleSteps = now === balance ? idleSteps + 1 : 0
      balance = now
      if (idleSteps > MAX_IDLE_STEPS) throw new TransactionFailedError()
      const step = kind === 'wrap' ? wrap : spend
      await step(context, order, state, wait, sent).catch((error: unknown) => {
        if (!isOvertaken(error)) throw error
      })
      await wait.forChain(untilHeadIsFinal(context.ledger, wait.signal))
    }
  } catch (error) {
    if (sent.count === 0) throw error
    const unknown = new TransactionUnknownError('repeat the movement with the same reference')
    throw Object.assign(unknown, { cause: error })
  }
}

export type ClaimTokensParameters = Pick<MoveTokensParameters, 'token' | 'to' | 'relay'> &
  WaitOptions & {
    /** It differs from `to` in one or two digits. */
    typed: Address
  }

/** Fetches what a mistyped address holds, for the client's account or for a firm. Says whether it held anything. */
export async function claimTokens(
  context: Context,
  { token, typed, relay, to = ownerOf(context).address }: ClaimTokensParameters,
  wait: Wait,
): Promise<boolean> {
  if (!(await wait.forLedger(() => canReach(context, token, { to, isAsset: false }))))
    throw new TokenRefusedError(`whatever is sent to ${to} would be lost`)
  const { available, pending } = await wait.forLedger(() =>
    finalState(context, token, zeroHash, typed),
  )
  const end = Math.max(pending.credits.length, available.length, pending.deposited ? 1 : 0)
  // The oldest first, since a stranger can only add to the end.
  for (let done = 0; done < end; done += CREDITS_PER_CLAIM) {
    const args = [typed, to, BigInt(done + CREDITS_PER_CLAIM)]
    await send(context, token.address, 'claim', args, wait, undefined, relay)
    await wait.forChain(untilHeadIsFinal(context.ledger, wait.signal))
  }
  const left = await wait.forLedger(() => finalState(context, token, zeroHash, typed))
  if (left.available.length + left.pending.credits.length > 0 || left.pending.deposited)
    throw new TransactionUnknownError('some is left, so claim again')
  return end > 0
}

/** A token that was only just created is in no final block yet. */
async function untilItIsFinal({ ledger, network }: Context, { address }: Token, wait: Wait) {
  await wait.forLedger(() => refuseStaleLedger(ledger, network))
  const code = () =>
    readNewest(ledger, 'finalized', (block) => getCode(ledger, { address, ...block }))
  while (!(await wait.forLedger(code))) await wait.until(untilHeadIsFinal(ledger, wait.signal))
}

type State = Awaited<ReturnType<typeof finalState>>

async function finalState(
  context: Context,
  { address, asset }: Token,
  key: Hex,
  owner = ownerOf(context).address,
) {
  const { ledger } = context
  const { hash: blockHash } = await getNewestBlock(ledger, 'finalized')
  const token = { address, abi: tokenAbi, blockHash }
  const erc20 = { address: asset, abi: erc20Abi, blockHash }
  const [balance, pending, done, fee, formerUser, plain, allowed] = await untilFound(() =>
    Promise.all([
      readContract(ledger, { ...token, functionName: 'confidentialBalanceOf', args: [owner] }),
      readPending(ledger, token, owner),
      readContract(ledger, { ...token, functionName: 'movementOf', args: [owner, key] }),
      readContract(ledger, { ...token, functionName: 'feeOf', args: [owner, key] }).catch(
        unlessReleased(0n),
      ),
      readContract(ledger, { ...token, functionName: 'formerUserOf', args: [owner, key] }).catch(
        unlessReleased(zeroAddress),
      ),
      readContract(ledger, { ...erc20, functionName: 'balanceOf', args: [owner] }),
      readContract(ledger, { ...erc20, functionName: 'allowance', args: [owner, address] }),
    ]),
  )
  return {
    available: balance === zeroHash ? [] : [balance],
    pending,
    done,
    fee,
    formerUser,
    plain,
    allowed,
    blockHash,
  }
}

/** The answer of a view that the code of 0.2.0 lacks. */
const unlessReleased =
  <T>(value: T) =>
  (error: unknown) =>
    isRevert(error) ? value : Promise.reject(error)

async function isAsOrdered(context: Context, order: Order, { done }: State, wait: Wait) {
  if (done.kind !== KINDS[order.kind] || !isAddressEqual(done.to, order.to)) return false
  const amount =
    done.kind === KINDS.transfer ? sum(await open(context, [done.amount], wait)) : done.shown
  return amount === order.amount
}

async function wrap(
  context: Context,
  { token, key, to, amount, colleagues }: Order,
  { plain, allowed }: State,
  wait: Wait,
  sent: Sent,
) {
  if (plain < amount) throw new TokenRefusedError('the balance is too small')
  const nextNonce = () =>
    wait.forLedger(() => getTransactionCount(context.ledger, ownerOf(context)))
  let nonce = await nextNonce()
  try {
    // Some assets change an allowance only from zero.
    for (const next of allowed >= amount ? [] : allowed === 0n ? [amount] : [0n, amount]) {
      await send(context, token.asset, 'approve', [token.address, next], wait)
      nonce++
    }
    await send(
      context,
      token.address,
      colleagues ? 'deposit' : 'wrap',
      [key, to, amount],
      wait,
      sent,
    )
  } catch (error) {
    // All of an owner's deposits share one allowance, so a refusal counts only if none came in between.
    if (!(isRevert(error) || isOvertaken(error)) || (await nextNonce()) === nonce) throw error
    // Each waits for another number of rounds, or they would meet again.
    for (let rounds = Math.floor(3 * Math.random()); rounds > 0; rounds--)
      await wait.forChain(untilHeadIsFinal(context.ledger, wait.signal))
  }
}

/** First takes in what is pending, needed or not, so that the ledger shows nothing of the amount. */
async function spend(
  context: Context,
  order: Order,
  { available, pending }: State,
  wait: Wait,
  sent: Sent,
) {
  const values = await open(context, [...available, ...pending.credits], wait)
  if (pending.deposited + sum(values) < order.amount)
    throw new TokenRefusedError('the balance is too small')
  const isShort = sum(values.slice(0, available.length)) < order.amount
  if (pending.needsRelease && isShort) throw new TokenRefusedError(NEEDS_RELEASE)
  const picked = pickCredits(available[0], pending, values.slice(available.length))
  if (picked && (isShort || !(sent.hasApplied || pending.needsRelease))) {
    await send(context, order.token.address, 'applyPending', picked, wait, undefined, order.relay)
    sent.hasApplied = true
    return
  }
  const balance = at(available, 0)
  if (!isShort) return prove(context, order, balance, wait, sent)
  // The balance is too wide for another credit, and a spend of nothing leaves a fresh one.
  const [key, to] = [keccak256(concat([order.key, balance])), ownerOf(context).address]
  await prove(context, { ...order, kind: 'unwrap', key, to, amount: 0n }, balance, wait)
}

/** Asks for the spend, and finalizes it. */
async function prove(
  context: Context,
  { token, kind, key, to, amount, relay }: Order,
  balance: Handle,
  wait: Wait,
  sent?: Sent,
) {
  const call = (functionName: string, args: readonly unknown[], count?: Sent) =>
    send(context, token.address, functionName, args, wait, count, relay)
  const shown = { app: token, handle: balance, less: amount, grants: [[balance]] }
  const { witness: rest, carries } = await encryptWitness(context, shown, wait)
  const secret = { app: token.address, value: amount, limbs: MAX_LIMBS }
  const [functionName, given] =
    kind === 'unwrap'
      ? (['unwrap', amount] as const)
      : (['confidentialTransfer', (await encryptInput(context, secret)).input] as const)
  const args = [key, to, given, { balance, rest, carries }]
  const { logs } = await call(functionName, args, sent)

  const { check } = at(parseEventLogs({ abi: tokenAbi, eventName: 'SpendRequested', logs }), 0).args
  const { signatures } = await decryptPublic(context, { handle: check }, wait)
  await call('finalize', [ownerOf(context).address, check, signatures])
}

async function send(
  context: Context,
  address: Address,
  functionName: string,
  args: readonly unknown[],
  wait: Wait,
  sent: Sent = { count: 0 },
  relay?: Relay,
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
    // Anyone may finalize.
    if (functionName !== 'finalize')
      data = await wait.forWallet(signCall(context, call.account, address, data))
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

/** The token grants each value by itself. */
async function open(context: Context, handles: readonly Handle[], wait: Wait) {
  if (handles.length === 0) return []
  return decrypt(context, { handles, grants: handles.map((handle) => [handle]) }, wait)
}

const sum = (values: bigint[]) => values.reduce((total, value) => total + value, 0n)

function ownerOf({ client }: Context): Account {
  if (!client.account) throw new AccountRequiredError()
  return client.account
}

/** Whether a reorganization, a change of key nodes, or another process of the owner's may have got in between. */
function isOvertaken(error: unknown) {
  const kinds = [TransactionFailedError, TransactionUnknownError, NotPublicError, AccessDeniedError]
  if (kinds.some((kind) => error instanceof kind)) return true
  if (error instanceof BaseError && NONCE_TAKEN.test(error.details)) return true
  const revert =
    error instanceof BaseError &&
    error.walk((cause) => cause instanceof ContractFunctionRevertedError)
  if (!(revert instanceof ContractFunctionRevertedError)) return false
  return !['AssetRefused', 'WrongAmountArrived', 'SupplyTooLarge'].includes(
    revert.data?.errorName ?? '',
  )
}
