/** Which addresses can hold money. */

import { hasKey } from '@veilpay/sdk'
import type { Address } from 'viem'
import type { Visitor } from '../session.ts'
import type { Site } from '../site.ts'

export const hasCode = async ({ ledger }: Site, address: Address): Promise<boolean> =>
  !(await hasKey(ledger, address))

export function refuseSample(visitor: Visitor, address: Address) {
  if (visitor.isSample(address) && !visitor.isSample(visitor.address))
    throw new Error('That is a sample account, and anyone can get its key.')
}
