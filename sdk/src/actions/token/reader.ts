/** A contract wallet cannot sign a request to decrypt, so it names a plain key that reads for it. That moves nothing. */

import { type Account, type Address, type Hash, type Hex, isAddressEqual, zeroHash } from 'viem'
import { readContract } from 'viem/actions'
import { tokenAbi } from '../../artifacts.ts'
import { getNewestBlock, readNewest, untilFound } from '../../blocks.ts'
import type { Context } from '../../context.ts'
import { TokenRefusedError, TransactionFailedError } from '../../errors.ts'
import { untilHeadIsFinal } from '../../finality.ts'
import type { Wait, WaitOptions } from '../../gateway/wait.ts'
import type { Handle } from '../../handle.ts'
import { newestExecutor } from '../../platform.ts'
import { CREDITS_PER_CALL, readPending } from '../credits.ts'
import { hasKey } from '../recipient.ts'
import type { Relay } from '../relayed.ts'
import { ownerOf, send } from './send.ts'
import { checkVersion, type Token, untilItIsFinal } from './token.ts'

/** Each reorganization, and each other process of the owner's, may cost one. */
const MAX_ROUNDS = 6

export type SetTokenReaderParameters = WaitOptions & {
  token: Token
  /** Make it at random. One that follows from the wallet's signature may be public. */
  reader: Account
  /** Idempotency keys of the account's earlier transfers, whose amounts the reader is to open too. */
  keys?: readonly Hex[]
  relay?: Relay
}

/** Sends only what is lacking, and returns once that is final. */
export async function setTokenReader(
  context: Context,
  parameters: SetTokenReaderParameters,
  wait: Wait,
): Promise<void> {
  const { token, reader, relay } = parameters
  await untilItIsFinal(context, token, wait)
  await wait.forLedger(() => checkVersion(context, token))
  for (let round = 0; round < MAX_ROUNDS; round++) {
    const calls = await wait.forLedger(async () => {
      const { hash } = await getNewestBlock(context.ledger, 'finalized')
      return untilFound(() => lackingCalls(context, parameters, hash))
    })
    if (calls.length === 0) return
    for (const [name, args] of calls) {
      const signer = name === 'setReader' ? undefined : reader
      await send(context, token.address, name, args, wait, { relay, signer })
    }
    await wait.forChain(untilHeadIsFinal(context.ledger, wait.signal))
  }
  throw new TransactionFailedError()
}

async function lackingCalls(
  context: Context,
  { token: { address }, reader, keys = [] }: SetTokenReaderParameters,
  blockHash: Hash,
): Promise<[string, unknown[]][]> {
  const { ledger, network } = context
  const [token, owner] = [{ address, abi: tokenAbi, blockHash }, ownerOf(context).address]
  const named = await readContract(ledger, { ...token, functionName: 'readerOf', args: [owner] })
  if (!isAddressEqual(named, reader.address)) return [['setReader', [reader.address]]]

  const executor = await newestExecutor(ledger, network, { blockHash })
  const isHidden = async (handle: Handle) =>
    handle !== zeroHash &&
    !(await readContract(ledger, { ...executor, functionName: 'canRead', args: [handle, named] }))
  const isTransferHidden = async (key: Hex) => {
    const call = { ...token, functionName: 'movementOf', args: [owner, key] } as const
    const { amount, shown } = await readContract(ledger, call)
    return shown === 0n && isHidden(amount)
  }
  const { credits } = await readPending(ledger, token, owner)
  const [ofCredits, ofKeys] = await Promise.all([
    Promise.all(credits.map(isHidden)),
    Promise.all(keys.map(isTransferHidden)),
  ])
  const calls: [string, unknown[]][] = []
  for (let i = ofCredits.indexOf(true); i >= 0; i = ofCredits.indexOf(true, i + CREDITS_PER_CALL))
    calls.push(['showCredits', [owner, BigInt(i)]])
  for (const key of keys.filter((_, i) => ofKeys[i])) calls.push(['showMovement', [owner, key]])
  return calls
}

/** Or key nodes would deny each read, and say no more than that. */
export async function checkReader(context: Context, { address }: Token, reader?: Account) {
  const { ledger } = context
  const owner: Address = ownerOf(context).address
  if (!reader) {
    if (await hasKey(ledger, owner)) return
    throw new TokenRefusedError(
      'a contract wallet needs a `reader`, which it names with `setTokenReader`',
    )
  }
  const call = { address, abi: tokenAbi, functionName: 'readerOf', args: [owner] } as const
  const named = await readNewest(ledger, 'finalized', (at) =>
    readContract(ledger, { ...call, ...at }),
  )
  if (!isAddressEqual(named, reader.address))
    throw new TokenRefusedError(
      `${reader.address} does not read for this account. Another key may have been named since`,
    )
}
