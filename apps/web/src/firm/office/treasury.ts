/** Money into and out of a firm's treasury. */

import { type Address, getAddress } from 'viem'
import { explain } from '../../explain.ts'
import { microsOf } from '../../format.ts'
import type { Watch } from '../host.ts'
import type { Books } from './books.ts'
import { carryOut, type Outcome } from './job.tsx'

type Entry = { cents: string; reference: string }

const DEPOSITED = 'The deposit is final.'
const DEPOSITED_BEFORE: Outcome = {
  tone: 'bad',
  words: 'Nothing was added: this deposit was made before, with the same reference.',
}

export function deposit(books: Books, entry: Entry, watch: Watch): Promise<Outcome> {
  if (books.summary.token) return depositTokens(books, books.summary.token, entry, watch)
  const order = { job: { deposit: { ...entry, is_whole: false } } }
  return carryOut(books.office, order, watch, DEPOSITED, { doneBefore: DEPOSITED_BEFORE })
}

async function depositTokens({ office }: Books, address: Address, entry: Entry, watch: Watch) {
  const [{ wallet, firm }, amount] = [office.session, microsOf(entry.cents)]
  const { wasDoneBefore } = await wallet.moveTokens({
    token: await wallet.verifyToken({ address }),
    kind: 'wrap',
    to: firm,
    amount,
    // As on the command line, so that neither repeats the other's.
    reference: entry.reference
      ? `deposit at ${getAddress(firm)}: ${entry.reference}`
      : `deposit of ${amount} at ${getAddress(firm)}`,
    signal: AbortSignal.any([watch.signal ?? [], watch.stop ?? []].flat()),
  })
  await office.ask('take_deposits', null, watch).catch((cause: unknown) => {
    throw new Error(
      `${explain(cause)} The firm has the money. Repeat this deposit to add it to the treasury.`,
      { cause },
    )
  })
  return wasDoneBefore ? DEPOSITED_BEFORE : DEPOSITED
}

export function takeBack({ office, summary }: Books, entry: Entry, watch: Watch): Promise<Outcome> {
  const order = { job: { withdraw: { ...entry, to: summary.employer } } }
  return carryOut(
    office,
    order,
    watch,
    'The next release pays it to you, in place of any withdrawal that was waiting.',
  )
}

export async function release({ office }: Books, watch: Watch): Promise<Outcome> {
  await office.ask('take_deposits', null, watch)
  await office.ask('fund', null, watch)
  return 'All that was due is paid.'
}
