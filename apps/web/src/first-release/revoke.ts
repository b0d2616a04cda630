import { type Address, parseAbi, parseEventLogs } from 'viem'
import { payrollAbi } from '../payroll/abi.ts'
import { finalized, included, payrollOf } from '../payroll/contract.ts'
import type { Session } from '../session.ts'

const revokedAbi = parseAbi(['event Revoked(bytes32 handle, address account, address grantor)'])

/**
 * Says whether the outsider held anything. One transaction revokes only so many grants, and its
 * receipt is asked, since a stale backend could say that there are none.
 */
export async function revokeAll(
  session: Session,
  outsider: Address,
  onIncluded?: () => void,
): Promise<boolean> {
  const receipt = await included(session, () => payrollOf(session).write.revokeAccess([outsider]))
  onIncluded?.()
  const { logs } = await finalized(session, receipt)
  const [revoked] = parseEventLogs({ abi: payrollAbi, eventName: 'AccessRevoked', logs })
  if (revoked?.args.remaining) await revokeAll(session, outsider, onIncluded)
  return parseEventLogs({ abi: revokedAbi, logs }).length > 0
}
