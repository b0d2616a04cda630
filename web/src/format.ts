/** Amounts, as people write and read them. No amount is ever a floating-point number. */

export const MICROS_PER_CENT = 10_000n

const grouped = new Intl.NumberFormat('en-US')

/** `1234.5` or `$1,234.50` as cents; undefined for anything else. */
export function parseCents(text: string): bigint | undefined {
  const match = /^\$?(\d+|\d{1,3}(?:,\d{3})+)(?:\.(\d{1,2}))?$/.exec(text.trim())
  if (!match?.[1]) return undefined
  return BigInt(match[1].replaceAll(',', '') + (match[2] ?? '').padEnd(2, '0'))
}

/** Micro-dollars for display, rounded to the nearest cent. */
export function formatMicros(micros: bigint): string {
  const cents = ((micros < 0n ? -micros : micros) + MICROS_PER_CENT / 2n) / MICROS_PER_CENT
  const sign = micros < 0n && cents > 0n ? '−' : ''
  return `${sign}$${grouped.format(cents / 100n)}.${String(cents % 100n).padStart(2, '0')}`
}

export const formatCents = (cents: bigint) => formatMicros(cents * MICROS_PER_CENT)

/** Micro-dollars for export, with every digit kept. */
export function exactDollars(micros: bigint): string {
  const digits = String(micros < 0n ? -micros : micros).padStart(7, '0')
  return `${micros < 0n ? '-' : ''}${digits.slice(0, -6)}.${digits.slice(-6)}`
}

export const formatCount = (count: number) => grouped.format(Math.round(count))

export const plural = (count: number, noun: string) =>
  `${formatCount(count)} ${noun}${count === 1 ? '' : 's'}`

export const shortHex = (hex: string) => `${hex.slice(0, 6)}…${hex.slice(-4)}`
