/** When each gateway is called, on a clock that the test turns. */

import { afterEach, beforeEach, expect, test, vi } from 'vitest'
import { GatewayError } from '../src/gateway/api.ts'
import { type Errand, hedge } from '../src/gateway/hedge.ts'
import { GatewayRanking } from '../src/gateway/ranking.ts'
import { RequestRejectedError, type Stage } from '../src/index.ts'

type Reply = () => ReturnType<Errand<string>['step']>

const silent: Reply = () => new Promise(() => {})
const honest: Reply = async () => ({ result: 'opened' })
const stalling =
  (stage: Stage): Reply =>
  async () => ({ stage })
const refusing =
  (problem?: string, retryAfterMs?: number): Reply =>
  () =>
    Promise.reject(new GatewayError('no', problem, retryAfterMs))

/** Runs an errand over gateways that reply so, for `ms`. */
async function play(replies: Reply[], ms: number) {
  const gateways = new GatewayRanking(Object.keys(replies), 0)
  const [calls, stages] = [replies.map(() => [] as number[][]), [] as Stage[]]
  const [startedMs, stop] = [performance.now(), new AbortController()]
  let end: unknown
  hedge<string>(
    { gateways },
    {
      step: ({ url }, standby) => {
        calls[Number(url)]?.push([performance.now() - startedMs, standby()])
        return (replies[Number(url)] as Reply)()
      },
      gapMs: 50,
      onStage: (stage) => stages.push(stage),
      signal: stop.signal,
    },
  )
    .catch((error) => error)
    .then((outcome) => {
      end = outcome
    })
  await vi.advanceTimersByTimeAsync(ms)
  const played = { end, calls, stages, order: gateways.ranked() }
  stop.abort()
  return played
}

beforeEach(() => void vi.useFakeTimers())
afterEach(() => {
  expect(vi.getTimerCount()).toBe(0)
  vi.useRealTimers()
})

test('whatever two gateways say or do not say, the third has answered after 600 ms', async () => {
  const stages = ['queued', 'not_final', 'computing', 'too_few_key_nodes'] as const
  const bad = [silent, refusing(), refusing('rate_limited', 1e9), ...stages.map(stalling)]
  for (const first of bad)
    for (const second of bad) {
      const { end, order } = await play([first, second, honest], 600)
      expect([end, order[0]]).toEqual(['opened', 2])
    }
})

test('a prompt answer costs one call', async () => {
  expect((await play([honest, honest, honest], 5000)).calls).toEqual([[[0, 0]], [], []])
})

test('later gateways stand by for the earlier ones, whose calls stay open', async () => {
  const { calls } = await play([silent, silent, silent], 5000)
  expect(calls).toEqual([[[0, 0]], [[300, 1]], [[600, 2]]])
})

test("the next gateway takes a failed one's place at once, and that one comes back last, ever more slowly", async () => {
  const { calls, order } = await play([refusing(), silent], 6000)
  expect(calls[1]).toEqual([[0, 0]])
  expect(calls[0]).toEqual([[0, 0], ...[250, 750, 1750, 3750, 5750].map((ms) => [ms, 1])])
  expect(order).toEqual([1, 0])
})

test('no gateway can make a client spin, or put it to sleep', async () => {
  expect((await play([stalling('computing')], 999)).calls[0]).toHaveLength(20)
  const { calls, stages } = await play([refusing('rate_limited', 1e9)], 2000)
  expect([calls[0]?.map(([ms]) => ms), stages[0]]).toEqual([[0, 2000], 'rate_limited'])
})

test('one dead gateway does not hide the stage, but all of them do', async () => {
  const shown = async (...replies: Reply[]) => [...new Set((await play(replies, 1000)).stages)]
  expect(await shown(refusing(), stalling('computing'))).toEqual(['computing'])
  expect(await shown(refusing(), refusing())).toEqual(['unreachable'])
})

test('it takes every gateway to call a request forged', async () => {
  const forged = refusing('forged')
  expect((await play([forged, forged, silent], 9000)).end).toBeUndefined()
  expect((await play([forged, forged, forged], 0)).end).toBeInstanceOf(RequestRejectedError)
})
