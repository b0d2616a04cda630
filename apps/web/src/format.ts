/** Amounts and addresses, as people write and read them. No amount is ever a floating-point number. */

import { isKeyless } from '@veilpay/sdk'
import { type Address, getAddress, isAddress, parseUnits } from 'viem'

export const MICROS_PER_CENT = 10_000n

const grouped = new Intl.NumberFormat('en-US')

/** `1234.5` or `$1,234.50` as cents; undefined for anything else. */
export function parseCents(text: string): bigint | undefined {
  const match = /^\$?(\d+|[1-9]\d{0,2}(?:,\d{3})+)(?:\.(\d{1,2}))?$/.exec(text.trim())
  if (!match?.[1]) return undefined
  return BigInt(match[1].replaceAll(',', '') + (match[2] ?? '').padEnd(2, '0'))
}

/** Dollars with every digit that is not zero, and at least two decimals. For exports. */
export function exactDollars(micros: bigint): string {
  const digits = String(micros < 0n ? -micros : micros).padStart(7, '0')
  const fraction = digits.slice(-6).replace(/0{1,4}$/, '')
  return `${micros < 0n ? '-' : ''}${digits.slice(0, -6)}.${fraction}`
}

/** The same digits for people, exactly as the command line shows them. */
export const formatMicros = (micros: bigint) =>
  exactDollars(micros).replace(/\d+/, (dollars) => `$${grouped.format(BigInt(dollars))}`)

export const formatCents = (cents: bigint) => formatMicros(cents * MICROS_PER_CENT)

export const hasFractionOfCent = (micros: bigint) => micros % MICROS_PER_CENT !== 0n

export const formatCount = (count: number) => grouped.format(Math.round(count))

export const plural = (count: number, noun: string) =>
  `${formatCount(count)} ${noun}${count === 1 ? '' : 's'}`

export const shortHex = (hex: string) => `${hex.slice(0, 6)}…${hex.slice(-4)}`

/** A period's name on the ledger, which can have no spaces. */
export const formatPeriod = (name: string) => name.replace('-to-', ' to ').replace(/^-+/, '')

/** Capitals are a checksum only if they are mixed with small letters. `what` names the address. */
export function parseAddress(text: string, what: string): Address {
  if (text === '') throw new Error(`Enter ${what}.`)
  if (!isAddress(text, { strict: false }))
    throw new Error(
      `That is not an address, which is 0x and then 40 digits and letters from a to f.`,
    )
  if (/[a-f]/.test(text) && /[A-F]/.test(text) && !isAddress(text))
    throw new Error(
      `The capitals of this address do not fit it, so it was probably mistyped. Copy ${what} again.`,
    )
  return getAddress(text)
}

/** An address that is to get money, or to take over. */
export function parseRecipient(text: string, what: string): Address {
  const address = parseAddress(text, what)
  if (isKeyless(address)) throw new Error(`Nobody has the key of ${address}.`)
  return address
}

export const microsOf = (dollars: string): bigint => parseUnits(dollars, 6)

/** What somebody typed, as the plain dollars that the rules take. It must be above zero. */
export function parseDollars(text: string): string {
  const cents = parseCents(text)
  if (!cents) throw new Error('Enter an amount in dollars, such as 150 or 99.50.')
  return exactDollars(cents * MICROS_PER_CENT)
}

/** The same for a token, whose balance may have fractions of a cent. `1.250` may mean thousands, and is refused. */
export function parseMicros(text: string): bigint {
  const [, cents = text, rest = ''] = /^(.*\.\d\d)(\d{1,4})$/.exec(text.trim()) ?? []
  const whole = /^\$?[1-9]\d{0,2}\.\d{3}$/.test(text.trim()) ? undefined : parseCents(cents)
  const micros = whole === undefined ? 0n : whole * MICROS_PER_CENT + BigInt(rest.padEnd(4, '0'))
  if (micros > 0n) return micros
  throw new Error(
    'Enter an amount in dollars, such as 150 or 99.50. Give a fraction of a cent four to six decimals.',
  )
}

export function parseYear(text: string): number {
  if (!/^\d{4}$/.test(text.trim())) throw new Error('Enter a year, such as 2027.')
  return Number(text)
}

export function formatDuration(seconds: number): string {
  if (seconds < 120) return plural(seconds, 'second')
  if (seconds < 7200) return plural(Math.ceil(seconds / 60), 'minute')
  return plural(Math.ceil(seconds / 3600), 'hour')
}
