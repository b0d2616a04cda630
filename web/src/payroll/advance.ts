/** Taking an advance: split the headroom, have the split checked in public, and settle. */

import { describeProgress, type Handle } from '@veilpay/sdk'
import { parseEventLogs } from 'viem'
import type { Session } from '../session.ts'
import { payrollAbi } from './abi.ts'
import { encryptCents, finalized, included, payrollOf } from './contract.ts'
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
  report: (status: AdvanceStatus) => void
  signal: AbortSignal
}

/** Returns the handle of the new headroom. Once it is requested, anyone can settle it. */
export async function takeAdvance(session: Session, advance: Advance): Promise<Handle> {
  const { credit, report, signal } = advance
  const { write } = payrollOf(session)

  report({ step: 0 })
  const [draw, remainder] = await Promise.all([
    encryptCents(session, advance.drawCents),
    encryptCents(session, advance.remainderCents),
  ])

  report({ step: 1 })
  const { logs } = await included(
    session,
    write.requestAdvance([credit.version, credit.headroom, draw.input, remainder.input]),
  )
  const [requested] = parseEventLogs({ abi: payrollAbi, eventName: 'AdvanceRequested', logs })
  if (!requested) throw new Error("This address is not a firm's payroll contract.")

  const { check } = requested.args
  const { value, signatures } = await session.wallet.decryptPublic({
    handle: check,
    signal,
    onProgress: (progress) => report({ step: 2, detail: describeProgress(progress) }),
  })
  if (value !== 0n) throw new Error('The advance did not fit your limit. Nothing was drawn.')

  report({ step: 3 })
  const settled = await included(session, write.settleAdvance([check, signatures]))
  report({ step: 3, detail: describeProgress({ stage: 'not_final' }) })
  await finalized(session, settled)
  return remainder.handle
}
