/** Taking an advance: split the headroom, have the split checked in public, and settle. */

import {
  describeProgress,
  getNewestBlock,
  type Handle,
  type NewestTag,
  readLasting,
  readNewest,
  untilFound,
} from '@veilpay/sdk'
import { type Hex, parseEventLogs } from 'viem'
import { formatCents, plural } from '../format.ts'
import type { Session } from '../session.ts'
import { payrollAbi } from './abi.ts'
import {
  checkAmounts,
  encryptCents,
  finalized,
  included,
  pausesWhileMoving,
  payrollOf,
  REFUSALS,
  reasonOf,
  UnknownOutcomeError,
  unknown,
} from './contract.ts'
import { type Cover, proveCover } from './cover.ts'
import { idempotencyKeys } from './idempotency.ts'
import { logsIn } from './logs.ts'
import { refuseAny, rejectionsOf } from './rejections.ts'
import type { Credit } from './worker.ts'

export const ADVANCE_STEPS = [
  'Encrypt the amount on this device',
  'Send the request to the ledger',
  'Key nodes confirm that it fits your limit',
  'Settle on the ledger',
]

const KEYS_AT_ONCE = 32

export type AdvanceStatus = { step: number; detail?: string }

type Advance = {
  credit: Credit
  /** What must be proved first, if anything. */
  cover?: Cover
  drawCents: bigint
  remainderCents: bigint
  /** The sum of the advances since the last pay. */
  drawnCents: bigint
  /** The version of the credit at which the worker was told of earlier advances, and asked for another. */
  confirmedVersion?: bigint
  report: (status: AdvanceStatus) => void
  signal: AbortSignal
}

/** The worker has drawn this amount before, or may have. Nothing was sent. */
export class RepeatedAdvanceError extends Error {
  readonly drawCents: bigint
  readonly version: bigint

  constructor({ drawCents, credit }: Advance, taken: string) {
    super(`You have already taken ${taken}, so nothing was drawn now.`)
    this.drawCents = drawCents
    this.version = credit.version
  }
}

/** Equal advances are numbered '', '2', '3' and so on. The first has the key of `veilpay advance`. */
async function unusedKey(session: Session, advance: Advance) {
  const { address, firm, ledger, network, wallet } = session
  const { credit, drawCents, report, signal } = advance
  const intent = { chainId: network.chainId, firm, action: 'advance', cents: drawCents } as const
  const keyOf = await idempotencyKeys(wallet.signMessage, intent)
  const keyAt = (count: number) => keyOf(count === 0 ? '' : String(count + 1))
  const { read } = payrollOf(session)
  const finalCount = await countFinalKeys(session, keyAt, signal)
  const stateAt = (tag: NewestTag) =>
    readNewest(ledger, tag, async (at) => {
      for (let count = finalCount; ; count++) {
        const key = keyAt(count)
        if (await read.doneAt([address, key], at)) continue
        const [version, headroom] = await read.creditOf([address], at)
        return { key, count, version, headroom }
      }
    })
  const pause = pausesWhileMoving(ledger)
  for (; ; await pause()) {
    signal.throwIfAborted()
    const { key, count, version, headroom } = await stateAt('latest')
    const taken = advance.confirmedVersion !== credit.version && takenBefore(advance, count)
    if (!taken) return key
    // A reorganization may yet drop the earlier advance, and the worker would count on that money.
    // With no key used, only the credit that the page read speaks of one, so that credit must still stand.
    const isAsRead = version === credit.version && headroom === credit.headroom
    if (count === 0 && !isAsRead) throw new Error(REFUSALS.StaleHeadroom)
    const final = await stateAt('finalized')
    if (final.count === count && final.version === version && final.headroom === headroom)
      throw new RepeatedAdvanceError(advance, taken)
    report({ step: 0, detail: describeProgress({ stage: 'not_final' }) })
  }
}

/**
 * How many keys in a row are used for good. They are not all read at one block, whose state a ledger
 * keeps for some seconds only.
 */
async function countFinalKeys(
  session: Session,
  keyAt: (count: number) => Hex,
  signal: AbortSignal,
) {
  const { address, ledger } = session
  const { read } = payrollOf(session)
  for (let count = 0; ; ) {
    signal.throwIfAborted()
    const keys = Array.from({ length: Math.min(count + 1, KEYS_AT_ONCE) }, (_, i) =>
      keyAt(count + i),
    )
    const doneAt = await readLasting(
      ledger,
      'finalized',
      (at) => Promise.all(keys.map((key) => read.doneAt([address, key], at))),
      (blocks) => !blocks.includes(0n),
    )
    if (doneAt.includes(0n)) return count + doneAt.indexOf(0n)
    count += keys.length
  }
}

/** What this advance may repeat, if anything, when `count` of its keys are used. */
function takenBefore({ credit, drawCents, drawnCents }: Advance, count: number) {
  if (count > 0) return `${plural(count, 'advance')} of ${formatCents(drawCents)}`
  // An unused key proves nothing. The command line may have given a reference, and some wallets
  // sign differently each time. Only the sum can rule a repeat out, and only until it is repaid.
  const doubt = 'and this page cannot tell whether this is a repeat'
  if (credit.advances === 1 ? drawnCents === drawCents : drawnCents >= drawCents)
    return `${plural(credit.advances, 'advance')} since your last pay, ${doubt}`
  return credit.mayHaveRepaid ? `an advance in the past, ${doubt}` : undefined
}

/** Returns the handle of the new headroom. */
export async function takeAdvance(session: Session, advance: Advance): Promise<Handle> {
  const { credit, report } = advance

  report({ step: 0 })
  const key = await unusedKey(session, advance)
  if (advance.cover) {
    report({ step: 0, detail: 'Proving that your pay covers your limit, once for these terms' })
    await proveCover(session, advance.cover, { signal: advance.signal })
  }
  const [draw, remainder] = await Promise.all([
    encryptCents(session, advance.drawCents),
    encryptCents(session, advance.remainderCents),
  ])

  report({ step: 1 })
  await checkAmounts(session, [draw.input, remainder.input])
  const { write } = payrollOf(session)
  const receipt = await included(session, () =>
    write.requestAdvance([key, credit.version, credit.headroom, draw.input, remainder.input]),
  )
  // A rejected amount counts as zero, which spoils the split unless the remainder is zero anyway.
  if (advance.remainderCents > 0n) refuseAny(await rejectionsOf(session, receipt).catch(unknown))
  const { logs } = receipt
  const [requested] = parseEventLogs({ abi: payrollAbi, eventName: 'AdvanceRequested', logs })
  if (!requested) throw new Error("This address is not a firm's payroll contract.")
  return settle(session, advance, { key, check: requested.args.check })
}

type Request = { key: Hex; check: Handle }

/** Anyone can settle a request. So what became of it is read from the ledger, and not from our receipt. */
async function settle(session: Session, advance: Advance, request: Request): Promise<Handle> {
  const [{ report, signal }, { check }] = [advance, request]
  const { value, signatures } = await session.wallet
    .decryptPublic({
      handle: check,
      app: session.firm,
      signal,
      onProgress: (progress) => report({ step: 2, detail: describeProgress(progress) }),
    })
    .catch(unknown)
  if (value !== 0n) throw new Error('The advance did not fit your limit. Nothing was drawn.')

  report({ step: 3 })
  let failure: unknown = new Error('the ledger does not show it yet')
  try {
    const sent = await included(session, () =>
      payrollOf(session).write.settleAdvance([check, signatures]),
    )
    report({ step: 3, detail: describeProgress({ stage: 'not_final' }) })
    await finalized(session, sent)
  } catch (error) {
    if (error instanceof UnknownOutcomeError) throw error
    failure = error
  }
  const pause = pausesWhileMoving(session.ledger)
  for (; ; await pause().catch(unknown)) {
    signal.throwIfAborted()
    const final = await fateOf(session, advance, request, 'finalized').catch(unknown)
    if (final === 'repeated') throw new Error(REFUSALS.AlreadyDone)
    if (final === 'void') throw new Error(REFUSALS.StaleHeadroom)
    if (final !== 'open') return final
    if ((await fateOf(session, advance, request, 'latest').catch(unknown)) === 'open')
      unknown(new Error(`it is requested, and anyone can still settle it: ${reasonOf(failure)}`))
  }
}

/** The new headroom if the request is settled. It is `repeated` if another one with its key is. */
async function fateOf(session: Session, { credit }: Advance, request: Request, tag: NewestTag) {
  const { address, firm, ledger } = session
  const { read } = payrollOf(session)
  const block = await getNewestBlock(ledger, tag)
  const at = { blockHash: block.hash }
  const [doneAt, [version]] = await untilFound(() =>
    Promise.all([read.doneAt([address, request.key], at), read.creditOf([address], at)]),
  )
  if (doneAt === 0n) return version > credit.version ? 'void' : 'open'
  const [settled] = await logsIn(session, block, [doneAt], (at) =>
    ledger.getContractEvents({
      address: firm,
      abi: payrollAbi,
      eventName: 'AdvanceSettled',
      args: { worker: address, check: request.check },
      strict: true,
      ...at,
    }),
  )
  return settled?.args.headroom ?? 'repeated'
}
