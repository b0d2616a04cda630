/** What the ledger shows anybody of an account's tokens. All of it is read anew, so a reload loses nothing. */

import {
  tokenAbi as abi,
  executorAbi,
  getNewestBlock,
  type Handle,
  newestContracts,
  readNewest,
  type Token,
} from '@veilpay/sdk'
import { type Address, type Hex, zeroHash } from 'viem'
import type { Visitor } from '../session.ts'
import { keyOf, unlessEarlierCode } from './movements.ts'

/** As `Token.Kind`. */
export const TRANSFER = 2
const SPEND_LIFETIME_S = 3600n
const BLOCKS_PER_QUERY = 400n

export type Line = { kind: number; to: Address; shown: bigint; amount: Handle }
/** Earlier releases kept no `time`. */
export type DoneLine = Line & { key: Hex; time?: Date }

/** `mark` changes whenever the balance may have. */
export type Holdings = { block: bigint; mark: string }

export async function holdingsOf({ ledger, address: owner }: Visitor, { address }: Token) {
  const { number, hash: blockHash } = await getNewestBlock(ledger, 'finalized')
  const token = { address, abi, blockHash }
  const [balance, [deposited, credits]] = await Promise.all([
    ledger.readContract({ ...token, functionName: 'confidentialBalanceOf', args: [owner] }),
    ledger
      .readContract({ ...token, functionName: 'creditsOf', args: [owner, 0n, 0n] })
      .catch(unlessEarlierCode([])),
  ])
  return { block: number, mark: `${balance} ${deposited} ${credits}` } satisfies Holdings
}

export const isOutdated = (seen: Holdings, now?: Holdings) =>
  now !== undefined && now.block > seen.block && now.mark !== seen.mark

/** The page's last `count` movements before the number `next`, newest first. */
export async function latestLines(visitor: Visitor, token: Token, next: number, count: number) {
  const { ledger, address: owner } = visitor
  const lineOf = (key: Hex) =>
    readNewest(ledger, 'finalized', async (at): Promise<DoneLine> => {
      const call = { address: token.address, abi, args: [owner, key], ...at } as const
      const [movement, seconds] = await Promise.all([
        ledger.readContract({ ...call, functionName: 'movementOf' }),
        ledger.readContract({ ...call, functionName: 'movedAt' }).catch(unlessEarlierCode(0n)),
      ])
      return { ...movement, key, time: seconds ? new Date(Number(seconds) * 1000) : undefined }
    })
  const keys = Array.from({ length: Math.min(count, next - 1) }, (_, i) => keyOf(next - 1 - i))
  // The other numbers are those of a former key.
  return (await Promise.all(keys.map(lineOf))).filter((it) => it.kind !== 0)
}

/** The spends that were asked for, and that anyone could still finish. */
export async function unfinished({ ledger, address: from }: Visitor, { address }: Token) {
  const head = await ledger.getBlock({ blockHash: (await getNewestBlock(ledger, 'latest')).hash })
  const token = { address, abi, blockHash: head.hash }
  const call = { ...token, functionName: 'confidentialBalanceOf', args: [from] } as const
  const balance = await ledger.readContract(call)
  if (balance === zeroHash) return []
  const checks: Handle[] = []
  for (let last = head; last.number > 0n && last.timestamp + SPEND_LIFETIME_S >= head.timestamp; ) {
    const before = last.number > BLOCKS_PER_QUERY ? last.number - BLOCKS_PER_QUERY : 0n
    const logs = await ledger.getContractEvents({
      address,
      abi,
      eventName: 'SpendRequested',
      args: { from },
      strict: true,
      fromBlock: before + 1n,
      toBlock: last.number,
    })
    checks.push(...logs.map((it) => it.args.check))
    last = await ledger.getBlock({ blockNumber: before })
  }
  const spends = await Promise.all(
    checks.map((it) =>
      ledger.readContract({ ...token, functionName: 'spendOf', args: [from, it] }),
    ),
  )
  return spends.filter((it) => it.balance === balance && it.expiresAt >= head.timestamp)
}

export const secretAmountsOf = (lines: Line[]): Handle[] =>
  lines.flatMap((it) => (it.kind === TRANSFER ? [it.amount] : []))

/** A contract wallet's reader has not been granted what an earlier one sent. */
export async function openableLines<T extends Line>(visitor: Visitor, lines: T[]): Promise<T[]> {
  const { ledger, network, reader } = visitor
  if (!reader) return lines
  const { executor: address } = await newestContracts(ledger, network)
  const executor = { address, abi: executorAbi } as const
  const canRead = await readNewest(ledger, 'finalized', (at) =>
    Promise.all(
      lines.map(({ amount }) =>
        ledger.readContract({
          ...executor,
          functionName: 'canRead',
          args: [amount, reader.address],
          ...at,
        }),
      ),
    ),
  )
  return lines.filter((_, i) => canRead[i])
}
