/** An employer's agreement that its quota pays for its firm. */

import { executorAbi, type NewestTag, readNewest } from '@veilpay/sdk'
import type { Address } from 'viem'
import { pausesWhileMoving, sent } from '../payroll/contract.ts'
import type { Visitor } from '../session.ts'

/** Returns once the agreement is in a block, which a reorganization may still drop. */
export const sponsor = (employer: Visitor, address: Address): Promise<void> =>
  sent(employer, () => employer.wallet.sponsorApp({ address }))

/** Agrees again, whenever the ledger has lost the agreement. */
export async function untilSponsored(employer: Visitor, firm: Address) {
  const { ledger, network } = employer
  const call = {
    address: network.contracts.executor,
    abi: executorAbi,
    functionName: 'hasAgreedToSponsor',
    args: [employer.address, firm],
  } as const
  const hasAgreed = (tag: NewestTag) =>
    readNewest(ledger, tag, (at) => ledger.readContract({ ...call, ...at }))
  const pause = pausesWhileMoving(ledger)
  while (!(await hasAgreed('finalized'))) {
    if (!(await hasAgreed('latest'))) await sponsor(employer, firm)
    await pause()
  }
}
