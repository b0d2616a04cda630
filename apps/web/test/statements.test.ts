/** What is shown adds up as shown, and is what the command line shows: both pass the same vectors. */

import { readFileSync } from 'node:fs'
import { hexToBigInt, sha256, toHex } from 'viem'
import { expect, test } from 'vitest'
import { exactDollars, formatMicros } from '../src/format.ts'
import type { Amounts } from '../src/payroll/contract.ts'
import { isShown, linesOf } from '../src/payroll/statement.ts'

const vectors = JSON.parse(
  readFileSync(new URL('../../../vectors/payroll.json', import.meta.url), 'utf8'),
)

const NAMES = ['gross', 'federal', 'state', 'social', 'retirement', 'net'] as const
const HANDLES = Object.fromEntries(NAMES.map((name, i) => [name, toHex(i)])) as Amounts

const open = (micros: (bigint | undefined)[]) =>
  linesOf(HANDLES, (handle) => micros[Number(handle)])

/** What a reader takes each line for, in micro-dollars. A line that is not there is zero. */
const asRead = (micros: bigint[]) =>
  open(micros).map((line) => {
    if (!isShown(line)) return 0n
    const [dollars = '', fraction = ''] = formatMicros(line.micros ?? 0n).split('.')
    return BigInt(dollars.replace(/[$,]/g, '') + fraction.padEnd(6, '0'))
  })

const total = (values: bigint[]) => values.reduce((sum, value) => sum + value)
const add = (a: bigint[], b: bigint[]) => b.map((value, i) => value + (a[i] ?? 0n))

test('amounts and statements are written as the vectors say', () => {
  for (const { micros, shown, exported } of vectors.amounts)
    expect([formatMicros(BigInt(micros)), exactDollars(BigInt(micros))]).toEqual([shown, exported])
  for (const { micros, exported } of vectors.statements) {
    const lines = open(NAMES.map((name) => BigInt(micros[name])))
    const written = lines.map(({ name, micros = 0n }) => [name, exactDollars(micros)])
    expect(written).toEqual(Object.entries(exported))
  }
})

// The payments of one firm serve both as one worker's year and as one run's staff.
test('lines add up to the net, and payslips to the year and the run', () => {
  let draws = 0
  const below = (bound: bigint) => hexToBigInt(sha256(toHex(draws++, { size: 4 }))) % bound
  for (let firm = 0; firm < 100; firm++) {
    const rates = [0, 1, 2, 3].map(() => below(2500n))
    let [sum, shownSum]: [bigint[], bigint[]] = [[], []]
    for (let payment = 0; payment < 20; payment++) {
      const [cents, owed] = [below(1n << 33n), below(2n) * below(1n << 32n)]
      const withheld = rates.map((rate) => cents * rate)
      const micros = [cents * 10_000n, ...withheld, (cents - owed) * 10_000n - total(withheld)]
      const [gross, ...parts] = asRead(micros)
      expect(total(parts)).toBe(gross)
      sum = add(sum, micros)
      shownSum = add(shownSum, asRead(micros))
      expect(asRead(sum)).toEqual(shownSum)
    }
  }
})

test('the net pay, opened alone, stays as it is when the other lines arrive', () => {
  for (const { micros } of vectors.statements) {
    const all = NAMES.map((name) => BigInt(micros[name]))
    const alone = open(all.map((value, i) => (NAMES[i] === 'net' ? value : undefined)))
    expect(alone.filter((line) => line.micros !== undefined)).toEqual(open(all).slice(-1))
  }
})
