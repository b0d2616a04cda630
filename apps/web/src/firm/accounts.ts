/** Which addresses can hold money. */

import type { Address } from 'viem'
import { isContract } from '../payroll/rules.ts'
import type { Visitor } from '../session.ts'

export const hasCode = async ({ ledger }: Visitor, address: Address): Promise<boolean> =>
  isContract((await ledger.getCode({ address })) ?? '0x')

/** Where the visitor's own money goes. Spending takes a key, so a contract wallet's goes to its reader. */
export const purseOf = async (visitor: Visitor, reader: Address): Promise<Address> =>
  (await hasCode(visitor, visitor.address)) ? reader : visitor.address

export function refuseSample(visitor: Visitor, address: Address) {
  if (visitor.isSample(address) && !visitor.isSample(visitor.address))
    throw new Error('That is a sample account, and anyone can get its key.')
}
