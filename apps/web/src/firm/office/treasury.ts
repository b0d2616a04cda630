/** Money into and out of a firm's treasury. */

import { type Address, getAddress } from 'viem'
import { explain } from '../../explain.ts'
import {
  exactDollars,
  formatMicros,
  microsOf,
  parseDollars,
  parseMicros,
  plural,
} from '../../format.ts'
import { letReaderOpen } from '../../token/movements.ts'
import { describePeriod } from '../figures.ts'
import type { Watch } from '../host.ts'
import type { Due } from '../types.ts'
import type { Books } from './books.ts'
import { carryOut, type Outcome } from './job.tsx'

type Typed = { amount: string; reference: string }
type Entry = { cents: string; reference: string }

export const RELEASED = 'All that was due is paid.'
const DEPOSITED = 'The deposit is final.'
const DEPOSITED_BEFORE: Outcome = {
  tone: 'bad',
  words: 'Nothing was added: this deposit was made before, with the same reference.',
}

/** Says `words` for as long as `waits`, and then only what stays true. */
export function whileDue(
  { ask }: Pick<Books, 'ask'>,
  waits: (due: Due) => boolean,
  words: string,
  afterwards: string,
): Outcome {
  const told = { tone: 'good', words } as const
  const now = async () => (waits(await ask('due', null)) ? told : { ...told, words: afterwards })
  return { ...told, now }
}

export const withdrawing = (books: Pick<Books, 'ask'>) =>
  whileDue(
    books,
    (due) => due.withdrawal !== null,
    'The withdrawal is not paid yet. The next release pays it out.',
    'The withdrawal has since been paid out, or called off.',
  )

export function deposit(books: Books, typed: Typed, watch: Watch): Promise<Outcome> {
  const entry = { cents: parseDollars(typed.amount), reference: typed.reference }
  if (books.summary.token) return depositTokens(books, books.summary.token, entry, watch)
  const order = { job: { deposit: { ...entry, is_whole: false } } }
  return carryOut(books.office, order, watch, DEPOSITED, { doneBefore: DEPOSITED_BEFORE })
}

async function depositTokens({ office }: Books, address: Address, entry: Entry, watch: Watch) {
  const [{ wallet, firm, reader }, amount] = [office.session, microsOf(entry.cents)]
  const [reference, colleagues] = await office.ask(
    'deposit_reference',
    [entry.cents, entry.reference],
    watch,
  )
  const token = await wallet.verifyToken({ address })
  const signal = AbortSignal.any([watch.signal ?? [], watch.stop ?? []].flat())
  // The wallet may have named another reader at the token since, for another firm.
  if (entry.reference) await letReaderOpen(office.session, { token, signal })
  const { wasDoneBefore } = await wallet.moveTokens({
    token,
    kind: 'wrap',
    to: firm,
    amount,
    reference,
    keyedBy: entry.reference ? 'firm' : 'nobody',
    reader,
    colleagues,
    signal,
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
  const [to, { withdrawal: replaces }] = [office.session.address, await ask('due', null)]
  if (replaces && !confirm('This calls off the withdrawal that is waiting. Go on?'))
    return UNCHANGED
  const order = { job: { withdraw: { ...entry, to, replaces } } }
  return carryOut(office, order, watch, withdrawing({ ask }))
}

/** The question names all that is paid, and the client pays nothing if that has changed by the time of the answer. */
export async function release({ office, ask }: Books, watch: Watch): Promise<Outcome> {
  const due = await ask('due', null)
  const { runs, withdrawal, total } = await office.ask('cost', due, watch)
  const dollars = (amount?: string | null) =>
    amount ? formatMicros(microsOf(amount)) : 'An unknown sum'
  const lines = due.runs.map(
    (it, i) =>
      `${dollars(runs[i])} in ${plural(it.payments, 'payment')} for ${describePeriod(it.period)}`,
  )
  if (due.withdrawal)
    lines.push(`${dollars(withdrawal)} in the withdrawal to ${getAddress(due.withdrawal.to)}`)
  const what = total ? dollars(total) : 'these'
  const question = [`Release ${what}? None can be taken back afterwards.`, ...lines].join('\n')
  if (lines.length > 0 && !confirm(question)) return UNCHANGED
  await office.ask('release', due, watch)
  return RELEASED
}
