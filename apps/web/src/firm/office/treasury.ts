/** Money into and out of a firm's treasury. */

import { type Address, getAddress } from 'viem'
import { explain } from '../../explain.ts'
import { exactDollars, microsOf, parseDollars, parseMicros, plural } from '../../format.ts'
import { describePeriod } from '../figures.ts'
import type { Watch } from '../host.ts'
import type { Books } from './books.ts'
import { carryOut, type Outcome } from './job.tsx'

type Typed = { amount: string; reference: string }
type Entry = { cents: string; reference: string }

export const RELEASED = 'All that was due is paid.'
export const WITHDRAWING = 'The withdrawal is not paid yet. The next release pays it out.'
const DEPOSITED = 'The deposit is final.'
const DEPOSITED_BEFORE: Outcome = {
  tone: 'bad',
  words: 'Nothing was added: this deposit was made before, with the same reference.',
}

export function deposit(books: Books, typed: Typed, watch: Watch): Promise<Outcome> {
  const entry = { cents: parseDollars(typed.amount), reference: typed.reference }
  if (books.summary.token) return depositTokens(books, books.summary.token, entry, watch)
  const order = { job: { deposit: { ...entry, is_whole: false } } }
  return carryOut(books.office, order, watch, DEPOSITED, { doneBefore: DEPOSITED_BEFORE })
}

async function depositTokens({ office }: Books, address: Address, entry: Entry, watch: Watch) {
  const [{ wallet, firm }, amount] = [office.session, microsOf(entry.cents)]
  const [reference, colleagues] = await office.ask(
    'deposit_reference',
    [entry.cents, entry.reference],
    watch,
  )
  const { wasDoneBefore } = await wallet.moveTokens({
    token: await wallet.verifyToken({ address }),
    kind: 'wrap',
    to: firm,
    amount,
    reference,
    colleagues,
    signal: AbortSignal.any([watch.signal ?? [], watch.stop ?? []].flat()),
  })
  const hasTaken = await office.ask('take_deposits', null, watch).catch((cause: unknown) => {
    throw new Error(
      `${explain(cause)} The firm has the money. Repeat this deposit to add it to the treasury.`,
      { cause },
    )
  })
  if (!wasDoneBefore) return DEPOSITED
  return hasTaken ? `${DEPOSITED} It had left your wallet before.` : DEPOSITED_BEFORE
}

const UNCHANGED: Outcome = { tone: 'idle', words: 'Nothing was changed.' }

export async function takeBack(
  { office, ask }: Books,
  typed: Typed,
  watch: Watch,
): Promise<Outcome> {
  const entry = { ...typed, amount: exactDollars(parseMicros(typed.amount)) }
  const [to, { withdrawal: replaces }] = await Promise.all([
    ask('employers_purse', null),
    ask('due', null),
  ])
  if (replaces && !confirm('This calls off the withdrawal that is waiting. Go on?'))
    return UNCHANGED
  const order = { job: { withdraw: { ...entry, to, replaces } } }
  return carryOut(office, order, watch, WITHDRAWING)
}

/** The question names all that is paid, and the client pays nothing if that has changed by the time of the answer. */
export async function release({ office, ask }: Books, watch: Watch): Promise<Outcome> {
  const due = await ask('due', null)
  const lines = due.runs.map(
    (it) => `${plural(it.payments, 'payment')} for ${describePeriod(it.period)}`,
  )
  if (due.withdrawal) lines.push(`The withdrawal to ${getAddress(due.withdrawal.to)}`)
  const question = ['Release these? None can be taken back afterwards.', ...lines].join('\n')
  if (lines.length > 0 && !confirm(question)) return UNCHANGED
  await office.ask('release', due, watch)
  return RELEASED
}
