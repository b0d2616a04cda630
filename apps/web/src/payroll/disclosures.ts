/**
 * What a firm has let outsiders read about one worker. An outsider opens only copies, and the
 * contract lists the block of each, so this is complete however old the firm is.
 */

import { type BlockId, getNewestBlock, type Handle, untilFound } from '@veilpay/sdk'
import { type Address, getAbiItem, type Hash } from 'viem'
import { plural } from '../format.ts'
import type { Session } from '../session.ts'
import { payrollAbi } from './abi.ts'
import { payrollOf } from './contract.ts'
import { logsIn } from './logs.ts'

export type Disclosure = {
  reader: Address
  block: bigint
  handles: readonly Handle[]
  /** In words for the worker. */
  what: string
}

type Position = { blockNumber: bigint; logIndex: number }
type Payment = Position & { args: { run: number } }
type Audit = Position & {
  args: { auditor: Address; run: number; workersPaid: number; figures: readonly Handle[] }
}

type Logged = { blockHash: Hash }
type At = { blockHash: Hash }

/** One worker's part of a firm's history, which each kind of firm writes in events of its own. */
export type History = {
  /** The address that was hired. */
  account: Address
  /** The days of each run, in order. */
  periods?: () => Promise<string[]>
  /** What the firm disclosed before it moved. */
  beforeMove?: () => Promise<Disclosure[]>
  /** Reversals are among them. */
  payments: (head: BlockId) => Promise<Payment[]>
  taxGrants: (at: At) => Promise<(Logged & Position & { args: TaxGrant })[]>
  /** Revocations are among them, and have no figures. */
  auditChanges: (at: At) => Promise<(Logged & (Audit | { args: { remaining: bigint } }))[]>
}
type TaxGrant = { authority: Address; year: number; figures: readonly Handle[] }

const LOST_LOGS = "This ledger no longer has all of the firm's events, so it cannot say who asked."

const isBefore = (a: Position, b: Position) =>
  a.blockNumber === b.blockNumber ? a.logIndex < b.logIndex : a.blockNumber < b.blockNumber

/** The auditors' copies that say something about these payments. */
export function auditsOf(
  audits: Audit[],
  payments: Payment[],
  periods: string[] = [],
): Disclosure[] {
  const copies = audits.map((audit) => {
    const spent = payments.filter((it) => it.args.run <= audit.args.run && isBefore(it, audit))
    return { ...audit.args, block: audit.blockNumber, spent }
  })
  return copies.flatMap(({ auditor, run, workersPaid, figures, block, spent }) => {
    const as = (what: string) => ({
      reader: auditor,
      block,
      handles: figures,
      what: `As an auditor: ${what}${periods[run - 1] ? ` (${periods[run - 1]})` : ''}`,
    })
    if (spent.some(({ args }) => args.run === run))
      return workersPaid === 1
        ? as(`your pay in run ${run}, as the totals of you alone`)
        : as(`totals of run ${run}, of you and ${plural(workersPaid - 1, 'other')}`)
    // Two treasuries differ by what was paid between them.
    const isAround = copies.some((it) => it.auditor === auditor && it.spent.length !== spent.length)
    return isAround ? as(`the treasury after run ${run}, which tells of pay in other runs`) : []
  })
}

export function historyOf(session: Session, account = session.address): History {
  const { ledger, firm: address } = session
  const ofWorker = { address, abi: payrollAbi, args: { worker: account }, strict: true } as const
  const events = [
    getAbiItem({ abi: payrollAbi, name: 'AuditorGranted' }),
    getAbiItem({ abi: payrollAbi, name: 'AccessRevoked' }),
  ] as const
  return {
    account,
    // Each names the block of the one before.
    async payments(head) {
      const payments: Payment[] = []
      const record = () => payrollOf(session).read.workerOf([account], { blockHash: head.hash })
      for (let height = (await untilFound(record)).paidAt; height > 0n; ) {
        const logs = await logsIn(session, head, [height], (at) =>
          ledger.getContractEvents({ ...ofWorker, eventName: 'Paid', ...at }),
        )
        if (!logs[0]) throw new Error(LOST_LOGS)
        payments.unshift(...logs)
        height = BigInt(logs[0].args.previousPaidAt)
      }
      return payments
    },
    taxGrants: (at) =>
      ledger.getContractEvents({ ...ofWorker, eventName: 'TaxAuthorityGranted', ...at }),
    auditChanges: (at) => ledger.getLogs({ address, events, strict: true, ...at }),
  }
}

/** Returns a function that lists the disclosures. It gives the same array until they change. */
export function followDisclosures(session: Session, history: History): () => Promise<Disclosure[]> {
  const { ledger, firm } = session
  const { read } = payrollOf(session)
  let known = { blocks: '', disclosures: [] as Disclosure[] }

  /** The contract lists a block once for each event, so an event that is missing is noticed. */
  async function readGrants<Log>(
    head: BlockId,
    subject: Address,
    query: (at: At) => Promise<Log[]>,
  ) {
    const at = { blockHash: head.hash }
    const heights = await untilFound(() => read.disclosureBlocks([subject], at))
    const logs = await logsIn(session, head, heights, query)
    if (logs.length < heights.length) throw new Error(LOST_LOGS)
    return logs
  }

  return async () => {
    const head = await getNewestBlock(ledger, 'latest')
    const [taxes, changes, earlier = []] = await Promise.all([
      readGrants(head, history.account, history.taxGrants),
      readGrants(head, firm, history.auditChanges),
      history.beforeMove?.(),
    ])
    const audits = changes.filter((log): log is Logged & Audit => 'figures' in log.args)
    const blocks = [
      [...taxes, ...audits].map(({ blockHash }) => blockHash),
      earlier.map((it) => it.block),
    ].join()
    if (blocks === known.blocks) return known.disclosures

    const payments = audits.length > 0 ? await history.payments(head) : []
    const periods = audits.length > 0 ? await history.periods?.() : []
    const ofTaxes = taxes.map(({ args: { authority, year, figures }, blockNumber }) => ({
      reader: authority,
      block: blockNumber,
      handles: figures,
      what: `As a tax authority: taxes of ${year}`,
    }))
    known = {
      blocks,
      disclosures: [...earlier, ...ofTaxes, ...auditsOf(audits, payments, periods)],
    }
    return known.disclosures
  }
}
