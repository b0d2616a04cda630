/** What an account holds in a token, as of a final block. */

import {
  type Account,
  type Address,
  erc20Abi,
  type Hash,
  type Hex,
  zeroAddress,
  zeroHash,
} from 'viem'
import { readContract } from 'viem/actions'
import { tokenAbi } from '../../artifacts.ts'
import { getNewestBlock, untilFound } from '../../blocks.ts'
import type { Context } from '../../context.ts'
import type { AsOf } from '../../freshness.ts'
import type { Wait, WaitOptions } from '../../gateway/wait.ts'
import type { Handle } from '../../handle.ts'
import { sum } from '../../lists.ts'
import { isRevert } from '../../verdict.ts'
import { readPending } from '../credits.ts'
import { type DecryptParameters, decrypt } from '../decrypt.ts'
import { checkReader } from './reader.ts'
import { ownerOf } from './send.ts'
import { type Token, untilItIsFinal } from './token.ts'

export type TokenBalanceParameters = WaitOptions &
  Pick<DecryptParameters, 'onValues'> & {
    token: Token
    /** For a contract wallet: the key that it has named with `setTokenReader`. */
    reader?: Account
    /** More values that the token has granted, to open under the same signature. `onValues` gets them. */
    alongside?: readonly Handle[]
    /** Is told as of when the balance holds. Without it, an endpoint that hears late of finality is waited for. */
    onAsOf?: (asOf: AsOf) => void
  }

export async function getTokenBalance(
  context: Context,
  { token, reader, alongside = [], onValues, onAsOf }: TokenBalanceParameters,
  wait: Wait,
): Promise<bigint> {
  await untilItIsFinal(context, token, wait, onAsOf)
  const { available, pending } = await wait.forLedger(() => finalState(context, token))
  const held = [...available, ...pending.credits]
  if (reader || held.length > 0) await wait.forLedger(() => checkReader(context, token, reader))
  const handles = [...held, ...alongside]
  const values = await open(context, { handles, account: reader, onValues }, wait)
  return pending.deposited + sum(values.slice(0, held.length))
}

export type State = Awaited<ReturnType<typeof finalState>>

type Wanted = { key?: Hex; owner?: Address; blockHash?: Hash }

export async function finalState(
  context: Context,
  { address, asset }: Token,
  { key = zeroHash, owner = ownerOf(context).address, blockHash }: Wanted = {},
) {
  const { ledger } = context
  blockHash ??= (await getNewestBlock(ledger, 'finalized')).hash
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

/** The token grants each value by itself. */
export async function open(context: Context, read: DecryptParameters, wait: Wait) {
  if (read.handles.length === 0) return []
  return decrypt(context, { ...read, grants: read.handles.map((handle) => [handle]) }, wait)
}
