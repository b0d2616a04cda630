/** Which of an auditor's copies a worker is told of. */

import { zeroAddress } from 'viem'
import { expect, test } from 'vitest'
import { auditsOf } from '../src/payroll/disclosures.ts'

const at = (block: number) => ({ blockNumber: BigInt(block), logIndex: 0 })
const paid = (run: number, block: number) => ({ ...at(block), args: { run } })
const audit = (run: number, workersPaid: number, block: number) => ({
  ...at(block),
  args: { auditor: zeroAddress, run, workersPaid, figures: [] },
})

test.each([
  { name: 'a shared run', audits: [audit(2, 3, 30)], told: [/you and 2 others/] },
  { name: "somebody else's run", audits: [audit(3, 1, 30)], told: [] },
  { name: "a copy from before the worker's batch", audits: [audit(2, 1, 19)], told: [] },
  {
    name: 'treasuries around the payment',
    audits: [audit(1, 5, 30), audit(3, 5, 31)],
    told: [/treasury after run 1/, /treasury after run 3/],
  },
])('$name', ({ audits, told }) => {
  const whats = auditsOf(audits, [paid(2, 20)]).map(({ what }) => what)
  expect(whats).toEqual(told.map((words) => expect.stringMatching(words)))
})
