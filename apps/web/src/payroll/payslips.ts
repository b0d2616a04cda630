/** A worker's payslips on the ledger. Each names the block of the one before, so none is searched for. */

import { type BlockId, type Handle, untilFound } from '@veilpay/sdk'
import type { Hash } from 'viem'
import type { Session } from '../session.ts'
import { payrollAbi } from './abi.ts'
import { AMOUNT_NAMES, type Amounts } from './contract.ts'
import { logsIn } from './logs.ts'

export type Payslip = {
  run: number
  paidAt: Date
  /** The block of the payslip before it, or 0. */
  previousPaidAt: bigint
  amounts: Amounts
  yearToDate: Amounts
  balance: Handle
  bonusToDate: Handle
}

type Where = { blockHash: Hash } | { fromBlock: bigint; toBlock: bigint }
type Account = {
  paidAt: bigint
  isBalanceAdvanced: boolean
  balance: Handle
  balanceBefore: Handle
}

/** The list in which a worker is granted a payslip. */
export const grantOf = ({ amounts, balance, yearToDate, bonusToDate }: Payslip): Handle[] => [
  ...AMOUNT_NAMES.map((name) => amounts[name]),
  balance,
  ...AMOUNT_NAMES.map((name) => yearToDate[name]),
  bonusToDate,
]

export const timeOf = async ({ ledger }: Session, blockHash: Hash) =>
  new Date(Number((await untilFound(() => ledger.getBlock({ blockHash }))).timestamp) * 1000)

/** Those of one block, newest first. */
async function payslipsIn(session: Session, where: Where): Promise<Payslip[]> {
  const logs = await session.ledger.getContractEvents({
    address: session.firm,
    abi: payrollAbi,
    eventName: 'Paid',
    args: { worker: session.address },
    strict: true,
    ...where,
  })
  if (!logs[0]) return []
  const paidAt = await timeOf(session, logs[0].blockHash)
  return logs
    .toReversed()
    .map(({ args: { payslip, ...rest } }) => ({ ...payslip, ...rest, paidAt }))
}

const payslipsAt = (session: Session, head: BlockId, height: bigint) =>
  logsIn(session, head, [height], (at) => payslipsIn(session, at))

/**
 * Those of the latest block that paid the worker. Asking by height saves walking down from the head
 * to the block's hash. A stale backend may answer from another fork. But a balance's handle hashes
 * every payment before it, so the right answer can be recognized.
 */
export async function newestPayslips(session: Session, head: BlockId, account: Account) {
  const { paidAt, isBalanceAdvanced, balance, balanceBefore } = account
  if (paidAt === 0n) return []
  const found = await payslipsIn(session, { fromBlock: paidAt, toBlock: paidAt }).catch(() => [])
  const isRight = found[0]?.balance === (isBalanceAdvanced ? balanceBefore : balance)
  return isRight ? found : payslipsAt(session, head, paidAt)
}

/** Adds earlier payslips to `known`, until there are `count` or no more. */
export async function withEarlier(
  session: Session,
  head: BlockId,
  known: Payslip[],
  count: number,
) {
  const payslips = [...known]
  for (let block = known.at(-1)?.previousPaidAt; block && payslips.length < count; ) {
    const earlier = await payslipsAt(session, head, block)
    payslips.push(...earlier)
    block = earlier.at(-1)?.previousPaidAt
  }
  return payslips
}
