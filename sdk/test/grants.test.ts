import { numberToHex } from 'viem'
import { expect, test } from 'vitest'
import { neededGrants } from '../src/grants.ts'
import type { Handle } from '../src/handle.ts'

const list = (...numbers: number[]) => numbers.map((n) => numberToHex(n, { size: 32 }) as Handle)

test('a request leaves out repeats, and lists that are of no use or that the ledger can guess', () => {
  const lists = [list(8, 9), list(1, 7), list(1, 7), list(2), list(1, 2, 3), list(4, 3)]
  expect(neededGrants(list(1, 2, 3), lists)).toEqual([list(1, 7), list(4, 3)])
})

test('a list that may never have been granted does not crowd out another', () => {
  expect(neededGrants(list(1), [list(1), list(1, 2), list(1, 3)])).toEqual([list(1, 2), list(1, 3)])
})

test("too many lists for one handle leave room for another handle's", () => {
  const many = Array.from({ length: 40 }, (_, i) => list(1, 10 + i))
  const kept = [...many.slice(0, 31), list(2, 3)]
  expect(neededGrants(list(1, 2), [...many, list(2, 3)])).toEqual(kept)
})
