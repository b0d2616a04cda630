/** What an account holds in a token, as of a final block. */

import { erc20Abi, type Hex, zeroAddress, zeroHash } from 'viem'
import { getCode, readContract } from 'viem/actions'
import { tokenAbi } from '../../artifacts.ts'
import { getNewestBlock, readNewest, untilFound } from '../../blocks.ts'
import type { Context } from '../../context.ts'
import { untilHeadIsFinal } from '../../finality.ts'
import { refuseStaleLedger } from '../../freshness.ts'
import type { Wait, WaitOptions } from '../../gateway/wait.ts'
import type { Handle } from '../../handle.ts'
import { sum } from '../../lists.ts'
import { isRevert } from '../../verdict.ts'
import { readPending } from '../credits.ts'
import { decrypt } from '../decrypt.ts'
import { ownerOf } from './send.ts'
import type { Token } from './token.ts'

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

/** A token that was only just created is in no final block yet. */
export async function untilItIsFinal({ ledger, network }: Context, { address }: Token, wait: Wait) {
  await wait.forLedger(() => refuseStaleLedger(ledger, network))
  const code = () =>
    readNewest(ledger, 'finalized', (block) => getCode(ledger, { address, ...block }))
  while (!(await wait.forLedger(code))) await wait.until(untilHeadIsFinal(ledger, wait.signal))
}

export type State = Awaited<ReturnType<typeof finalState>>

export async function finalState(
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

/** The token grants each value by itself. */
export async function open(context: Context, handles: readonly Handle[], wait: Wait) {
  if (handles.length === 0) return []
  return decrypt(context, { handles, grants: handles.map((handle) => [handle]) }, wait)
}
