/** Taking an advance: split the headroom, have the split checked in public, and settle. */

import { describeProgress, type Handle } from '@veilpay/sdk'
import { parseEventLogs } from 'viem'
import type { Session } from '../session.ts'
import { payrollAbi } from './abi.ts'
import {
  checkAmounts,
  encryptCents,
  finalized,
  included,
  payrollOf,
  UnknownOutcomeError,
} from './contract.ts'
import { idempotencyKeys } from './idempotency.ts'
import { refuseAny, rejectionsOf } from './rejections.ts'
import type { Credit } from './worker.ts'

export const ADVANCE_STEPS = [
  'Encrypt the amount on this device',
  'Send the request to the ledger',
  'Key nodes confirm that it fits your limit',
  'Settle on the ledger',
]

export type AdvanceStatus = { step: number; detail?: string }

type Advance = {
  credit: Credit
  drawCents: bigint
  remainderCents: bigint
  /** How many advances of this amount the worker knows to have taken. */
  equalBefore: number
  report: (status: AdvanceStatus) => void
  signal: AbortSignal
}

/** The worker has drawn this amount more often than they knew, or may have. Nothing was sent. */
export class RepeatedAdvanceError extends Error {
  readonly drawCents: bigint
  readonly count: number
  /** If not, `count` is of all advances since the last pay, whatever their amounts. */
  readonly isCertain: boolean

  constructor(drawCents: bigint, count: number, isCertain: boolean) {
    super('This amount was drawn before.')
    this.drawCents = drawCents
    this.count = count
    this.isCertain = isCertain
  }
}

/** Equal advances are numbered '', '2', '3' and so on. The first has the key of `veilpay advance`. */
async function unusedKey(session: Session, { credit, drawCents, equalBefore }: Advance) {
  const { address, firm, network, wallet } = session
  const intent = { chainId: network.chainId, firm, action: 'advance', cents: drawCents } as const
  const keyOf = await idempotencyKeys(wallet.signMessage, intent)
  for (let count = 0; ; count++) {
    const key = keyOf(count === 0 ? '' : String(count + 1))
    if ((await payrollOf(session).read.doneAt([address, key])) !== 0n) continue
    if (count > equalBefore) throw new RepeatedAdvanceError(drawCents, count, true)
    if (equalBefore === 0 && credit.advances > 0) {
      // An unused key proves nothing if the wallet signs differently each time.
      const again = await idempotencyKeys(wallet.signMessage, intent)
      if (again('') !== key) throw new RepeatedAdvanceError(drawCents, credit.advances, false)
    }
    return key
  }
}

/** Returns the handle of the new headroom. Once it is requested, anyone can settle it. */
export async function takeAdvance(session: Session, advance: Advance): Promise<Handle> {
  const { credit, report, signal } = advance
  const { write } = payrollOf(session)

  report({ step: 0 })
  const key = await unusedKey(session, advance)
  const [draw, remainder] = await Promise.all([
    encryptCents(session, advance.drawCents),
    encryptCents(session, advance.remainderCents),
  ])

  report({ step: 1 })
  await checkAmounts(session, [draw.input, remainder.input])
  const receipt = await included(
    session,
    write.requestAdvance([key, credit.version, credit.headroom, draw.input, remainder.input]),
  )
  refuseAny(await rejectionsOf(session, receipt))
  const { logs } = receipt
  const [requested] = parseEventLogs({ abi: payrollAbi, eventName: 'AdvanceRequested', logs })
  if (!requested) throw new Error("This address is not a firm's payroll contract.")

  const { check } = requested.args
  const { value, signatures } = await session.wallet
    .decryptPublic({
      handle: check,
      signal,
      onProgress: (progress) => report({ step: 2, detail: describeProgress(progress) }),
    })
    .catch((cause: unknown) => {
      throw new UnknownOutcomeError(cause)
    })
  if (value !== 0n) throw new Error('The advance did not fit your limit. Nothing was drawn.')

  report({ step: 3 })
  const settled = await included(session, write.settleAdvance([check, signatures]))
  report({ step: 3, detail: describeProgress({ stage: 'not_final' }) })
  await finalized(session, settled)
  return remainder.handle
}
