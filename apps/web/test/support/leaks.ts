/** Looks for secrets in recorded traffic, in each form that a careless page might send them. */

import type { Hex } from 'viem'

export type Secrets = { micros: bigint[]; keys: Hex[] }

function numberForms(value: bigint): RegExp[] {
  const hex = value.toString(16)
  const bigEndian = hex.padStart(16, '0')
  const littleEndian = Buffer.from(bigEndian, 'hex').reverse().toString('hex')
  // Short forms must stand alone, since random bytes contain any few digits.
  const alone = (form: string) => new RegExp(`(?<![0-9a-z])${form}(?![0-9a-z])`)
  return [alone(`${value}`), alone(`0x0*${hex}`), new RegExp(bigEndian), new RegExp(littleEndian)]
}

function amountForms(micros: bigint): RegExp[] {
  const cents = micros / 10_000n
  const dollars = (cents / 100n).toLocaleString('en-US').replaceAll(',', ',?')
  const fraction = `${cents % 100n}`.padStart(2, '0')
  return [
    ...numberForms(micros),
    ...numberForms(cents),
    new RegExp(`(?<![\\d.])${dollars}\\.${fraction}`),
  ]
}

const keyForms = (key: Hex) => [key.slice(2), Buffer.from(key.slice(2), 'hex').toString('base64')]

export function findLeaks(sent: string, { micros, keys }: Secrets): string[] {
  const text = sent.toLowerCase()
  return [
    ...micros.filter((amount) => amountForms(amount).some((form) => form.test(text))).map(String),
    ...keys.filter((key) => keyForms(key).some((form) => text.includes(form.toLowerCase()))),
  ]
}
