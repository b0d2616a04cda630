/** An employer's agreement that its quota pays for its firm. */

import { executorAbi, type NewestTag, readNewest } from '@veilpay/sdk'
import type { Address } from 'viem'
import { pausesWhileMoving, sent } from '../payroll/contract.ts'
import type { Visitor } from '../session.ts'

function hasAgreed({ address, ledger, network }: Visitor, firm: Address, tag: NewestTag) {
  const call = {
    address: network.contracts.executor,
    abi: executorAbi,
    functionName: 'hasAgreedToSponsor',
    args: [address, firm],
  } as const
  return readNewest(ledger, tag, (at) => ledger.readContract({ ...call, ...at }))
}

/** Returns once the agreement is in a block, which a reorganization may still drop. */
export async function sponsor(employer: Visitor, address: Address) {
  if (await hasAgreed(employer, address, 'latest')) return
  await sent(employer, () => employer.wallet.sponsorApp({ address }))
}

/** Agrees again, whenever the ledger has lost the agreement. */
export async function untilSponsored(employer: Visitor, firm: Address) {
  const pause = pausesWhileMoving(employer.ledger)
  while (!(await hasAgreed(employer, firm, 'finalized'))) {
    await sponsor(employer, firm)
    await pause()
  }
}
