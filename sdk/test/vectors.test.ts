/** The files in vectors/, which Rust and Solidity pass too. */

import { expect, test } from 'vitest'
import { GatewayError } from '../src/gateway/api.ts'
import { Hedge } from '../src/gateway/hedge.ts'
import { foldedLimbs, inputHandle, shapeOf } from '../src/handle.ts'
import type { Stage } from '../src/progress.ts'
import { read } from './support/cipher-vectors.ts'

test('handles are folded as the vectors say', () => {
  for (const { handle, folded_limbs } of read('folds')) {
    expect(foldedLimbs(shapeOf(handle), 'high')).toBe(folded_limbs)
    expect(foldedLimbs(shapeOf(handle), 'none')).toBe(1)
  }
})

test('handles have their shapes, and those of inputs are derived as the executor derives them', () => {
  const { operations, ...context } = read('handles')
  for (const { handle, limbs, bound, input } of operations) {
    expect(shapeOf(handle)).toEqual({ limbs, bound: BigInt(bound) })
    if (input) expect(inputHandle(context, input, limbs)).toBe(handle)
  }
})

type HedgeStep = {
  ms: number
  rank: number
  stage?: Stage | 'ready'
  end?: { error?: string; retry_after_ms?: number; jitter: number }
}

test.each<{ name: string; gateways: number; steps: HedgeStep[] }>(read('hedge'))(
  'the hedge: $name',
  ({ gateways, steps }) => {
    const hedge = new Hedge(gateways)
    for (const step of steps) {
      const { ms, rank, stage, end } = step
      if (stage) hedge.onStage(rank, stage)
      const error = end?.error ? new GatewayError('', end.error, end.retry_after_ms) : undefined
      if (end) hedge.onEnd(rank, error, ms, end.jitter)
      const calls: number[][] = []
      for (let call = hedge.nextCall(ms); call; call = hedge.nextCall(ms))
        calls.push([call.rank, call.open])
      const dueMs = hedge.nextDueMs()
      const due_ms = dueMs === undefined ? null : Math.round(dueMs)
      expect({ ...step, calls, due_ms, waiting: hedge.waiting() }).toEqual(step)
    }
  },
)
