/** When an answer for block 8 may leave a key node that reads seat 1. */

import { expect, test } from 'vitest'
import { emptyRecord, type Release } from '../src/record.ts'
import { earliestReleases } from '../src/verdict/finality.ts'

/** Each survey is 50 ms after the last. For each seat it has `finalized/ceiling`, or `-` if the call failed. */
function recordOf(surveys: string[]) {
  const record = emptyRecord(1, '')
  record.network.seats = [0, 1, 2]
  for (const [turn, survey] of surveys.entries()) {
    const heights = survey.split(' ').map((seat) => {
      const [finalized = 0, ceiling = 0] = seat.split('/').map(Number)
      return seat === '-' ? null : { finalized, ceiling }
    })
    const [askedMs, block] = [50 * turn, heights[0]?.finalized]
    record.surveys.push({ askedMs, heights })
    if (block) record.finality.push({ node: 'ledger-0', askedMs, block, hash: '0x' })
  }
  return record
}

const ANSWER: Release = {
  request: '0x',
  keyNode: 1,
  epoch: 0,
  way: 'either',
  block: 8,
  digests: [],
  ms: 100,
}

test.each([
  ['its replica leads, and seat 0 lags', ['7/7 7/7 7/7', '7/8 8/8 7/8', '7/8 8/8 8/8'], 0],
  ['its replica lags', ['7/7 7/7 7/7', '8/8 7/8 8/8', '8/8 8/8 8/8'], 50],
  ['seat 0 wakes from a pause', ['7/7 7/7 7/7', '7/7 9/9 9/9'], 0],
  ['its replica was paused, and replies late', ['7/7 7/7 7/7', '7/7 9/9 7/7', '8/8 9/9 8/8'], 50],
  ['its replica is dead', ['7/7 7/7 7/7', '7/7 - 7/7', '7/7 - 7/7', '7/8 - 7/8', '8/8 - 8/8'], 150],
  ['its replica led, and died with the block logged', ['7/7 7/7 7/7', '7/8 - 7/7', '7/8 - 7/7'], 0],
  [
    'its replica led, and died with the call in hand',
    ['7/7 7/7 7/7', '7/7 - 7/7', '7/8 - 7/7'],
    50,
  ],
  ['a leader alone logs the block', ['7/7 7/7 7/7', '7/7 - -', '7/8 - -', '7/8 - -'], 150],
  [
    'all are killed, and its replica is back last',
    ['7/7 7/7 7/7', '- - -', '- - -', '7/8 - 7/8'],
    150,
  ],
])('%s', (_, surveys, earliestMs) => {
  expect(earliestReleases(recordOf(surveys))(ANSWER)).toBe(earliestMs)
})

test('an impostor is timed by its source, but only for what it sent to gateways', () => {
  const record = recordOf(['7/7 7/7 7/7', '7/8 7/8 8/8'])
  record.forged.push({ request: '0x', keyNode: 1, source: 2, ms: 40 })
  const others = [{ way: 'direct' }, { request: '0x01' }, { ms: 30 }] as const
  const answers = [ANSWER, ...others.map((change) => ({ ...ANSWER, ...change }))]
  expect(answers.map(earliestReleases(record))).toEqual([0, 50, 50, 50])
})
