/** An order in words and rows, for somebody who is about to approve it and did not make it. */

import { type Address, getAddress } from 'viem'
import { formatMicros, microsOf, plural } from '../../format.ts'
import { describePeriod } from '../figures.ts'
import { LINE_LABELS, type Order, type Pay, WITHHELD } from '../types.ts'
import { describeOfficers } from './KeyCards.tsx'

type Cells = Record<string, string | number | null>
export type Description = { words: string; rows?: ({ worker: Address } & Cells)[] }

const dollars = (amount: string) => formatMicros(microsOf(amount))
const sum = (amounts: (string | null)[]) =>
  formatMicros(amounts.reduce((sum, it) => sum + microsOf(it ?? '0'), 0n))

function describePay(pays: Pay[]): string {
  const bonuses = pays.flatMap(({ amounts }) => ('bonus' in amounts ? amounts.bonus : []))
  const items = pays.flatMap(({ amounts }) => ('items' in amounts ? amounts.items : []))
  const lines = items.flatMap(({ bonus_cents: _, ...lines }) => Object.values(lines))
  return [
    bonuses.length > 0 && `Bonuses are ${sum(bonuses)}, beside any salaries.`,
    items.length > 0 && `Itemised pay takes ${sum(lines)} from the treasury.`,
  ]
    .filter(Boolean)
    .join(' ')
}

function describePayees(payees: Address[]): string {
  const each = WITHHELD.map((it, i) => `${LINE_LABELS[it]} to ${getAddress(payees[i] ?? '')}.`)
  return `Pay what is withheld like this. ${each.join(' ')}`
}

export const describeAdoption = (token: Address): string =>
  `Pay in the token ${getAddress(token)} from now on, for good. The treasury starts at zero.`

/** It throws on whatever it cannot put into words, since nobody should approve that. */
export function describe(order: Order): Description {
  if ('rates' in order) {
    const [federal, state, social, retirement] = order.rates
    const words = `Withhold ${federal}% federal tax, ${state}% state tax, ${social}% social security and ${retirement}% for retirement.`
    return { words }
  }
  if ('year' in order) return { words: `Start tax year ${order.year}.` }
  if ('close_debt' in order) return { words: `Close the debt of ${getAddress(order.close_debt)}.` }
  if ('payees' in order) return { words: describePayees(order.payees) }
  const { job } = order
  if ('adopt_token' in job) {
    const { token, payees } = job.adopt_token
    return { words: `${describeAdoption(token)} ${describePayees(payees)}` }
  }
  if ('withdraw' in job)
    return {
      words: `Take ${dollars(job.withdraw.cents)} from the treasury, for ${getAddress(job.withdraw.to)}.`,
    }
  if ('name' in job) return { words: `Rename the firm to "${job.name}".` }
  if ('deposit' in job) {
    const { cents, reference, is_whole } = job.deposit
    const what = `${is_whole ? 'Set the treasury to' : 'Deposit'} ${dollars(cents)}`
    return { words: `${what}${reference && `, with the reference "${reference}"`}.` }
  }
  if ('hire' in job) {
    const rows = job.hire.rows.map(({ worker, value }) => ({
      worker,
      name: value.name,
      salary: value.terms.salary,
      limit: value.terms.limit,
    }))
    const salaries = sum(rows.map((it) => it.salary))
    return { words: `Hire ${plural(rows.length, 'worker')}, for ${salaries} each period.`, rows }
  }
  if ('set_terms' in job) {
    const rows = job.set_terms.map(({ worker, value: { name, salary, limit } }) => ({
      worker,
      name,
      salary,
      limit,
    }))
    return { words: `Change the terms of ${plural(rows.length, 'worker')}.`, rows }
  }
  if ('dismiss' in job) {
    const rows = job.dismiss.map((worker) => ({ worker }))
    return { words: `Dismiss ${plural(rows.length, 'worker')}.`, rows }
  }
  if ('pay' in job) {
    const { period, rows } = job.pay
    return {
      words: `Pay ${plural(rows.length, 'worker')} for ${describePeriod(period)}. ${describePay(rows.map((it) => it.value))}`,
      rows: rows.map(({ worker, value: { amounts, note } }) => ({
        ...('items' in amounts ? amounts.items : amounts),
        note,
        worker,
      })),
    }
  }
  if ('reverse' in job) {
    const { period, worker, note } = job.reverse
    const words = `Take back the pay of ${getAddress(worker)} for ${describePeriod(period)}: "${note}".`
    return { words }
  }
  if ('grant_auditor' in job) {
    const { auditor, runs } = job.grant_auditor
    return { words: `Let ${getAddress(auditor)} read the totals of run ${runs.join(', ')}.` }
  }
  if ('grant_taxes' in job) {
    const { authority, year, workers } = job.grant_taxes
    const words = `Let ${getAddress(authority)} read the taxes of ${plural(workers.length, 'worker')} for ${year}.`
    return { words, rows: workers.map((worker) => ({ worker })) }
  }
  const { officers } = job
  const words = `From now on, ${describeOfficers(officers)}. The key ${getAddress(officers.reader)} reads all figures.`
  return { words }
}
