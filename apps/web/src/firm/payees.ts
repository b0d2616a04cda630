/** Who gets what a firm with a token withholds. */

import { readNewest } from '@veilpay/sdk'
import { type Address, getAddress, parseAbi } from 'viem'
import { parseRecipient } from '../format.ts'
import type { Session, Visitor } from '../session.ts'
import { refuseSample } from './accounts.ts'
import { WITHHELD } from './types.ts'

const abi = parseAbi(['function payees() view returns (address[6])'])

export const readPayees = ({ ledger, firm: address }: Session): Promise<readonly Address[]> =>
  readNewest(ledger, 'finalized', (at) =>
    ledger.readContract({ address, abi, functionName: 'payees', ...at }),
  )

/** An empty field stands for the employer. */
export const parsePayees = (employer: Visitor, typed: readonly string[]): Address[] =>
  WITHHELD.map((_, i) => {
    const text = typed[i]?.trim() || getAddress(employer.address)
    const payee = parseRecipient(text, "the payee's address")
    if (text !== payee)
      throw new Error(
        `${text} has no checksum, so a wrong character in it would lose the money. Copy it from its owner's wallet, or compare each character and enter it as ${payee}.`,
      )
    refuseSample(employer, payee)
    return payee
  })
