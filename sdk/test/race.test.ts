/** When each gateway is called, on a clock that the test turns. */

import { afterEach, beforeEach, expect, test, vi } from 'vitest'
import { GatewayError } from '../src/gateway/api.ts'
import { type Call, raceGateways } from '../src/gateway/race.ts'
import { GatewayRanking } from '../src/gateway/ranking.ts'
import { RequestRejectedError, type Stage } from '../src/index.ts'

type Reply = (call: Call) => Promise<string | undefined>

const silent: Reply = () => new Promise(() => {})
const honest: Reply = async () => 'opened'
const stalling =
  (stage: Stage): Reply =>
  (call) => {
    call.onStage(stage)
    return silent(call)
  }
/** Says that all is on its way, and hangs up. */
const curt: Reply = async ({ onStage }) => void onStage('computing')
const refusing =
  (problem?: string, retryAfterMs?: number): Reply =>
  () =>
    Promise.reject(new GatewayError('no', problem, retryAfterMs))

/** Runs a race over gateways that reply so, for `ms`. */
async function play(replies: Reply[], ms: number, finality?: Promise<void>) {
  const gateways = new GatewayRanking(Object.keys(replies), 0)
  const [calls, stages] = [replies.map(() => [] as number[][]), [] as Stage[]]
  const [startedMs, stop] = [performance.now(), new AbortController()]
  let end: unknown
  raceGateways<string>(
    { gateways },
    {
      call: (call) => {
        const index = Number(call.gateway.url)
        calls[index]?.push([performance.now() - startedMs, call.hedge])
        return (replies[index] as Reply)(call)
      },
      onStage: (stage) => stages.push(stage),
      finality,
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

beforeEach(() => {
  vi.useFakeTimers()
  vi.spyOn(Math, 'random').mockReturnValue(0)
})
afterEach(() => {
  expect(vi.getTimerCount()).toBe(0)
  vi.useRealTimers()
  vi.restoreAllMocks()
})

test('whatever two gateways say or do not say, the third has answered after 600 ms', async () => {
  const stages = ['queued', 'not_final', 'computing', 'too_few_key_nodes'] as const
  const bad = [silent, curt, refusing(), refusing('rate_limited', 1e9), ...stages.map(stalling)]
  for (const first of bad)
    for (const second of bad) {
      const { end, order } = await play([first, second, honest], 600)
      expect([end, order[0]]).toEqual(['opened', 2])
    }
})

test('until an answer can exist, a further gateway is called only in place of one that failed', async () => {
  const final = () => new Promise<void>((resolve) => setTimeout(resolve, 6000))
  const waiting = await play([silent, silent, silent], 7000, final())
  expect(waiting.calls).toEqual([[[0, 0]], [[6300, 1]], [[6600, 2]]])
  const { calls } = await play([refusing(), silent, silent], 7000, final())
  expect([calls[1], calls[2]?.[0]?.[0]]).toEqual([[[0, 0]], 6300])
})

test('a prompt answer costs one call', async () => {
  expect((await play([honest, honest, honest], 5000)).calls).toEqual([[[0, 0]], [], []])
})

test('later gateways are told of the earlier ones, whose calls stay open however long it takes', async () => {
  const { calls } = await play([silent, silent, silent], 3_600_000)
  expect(calls).toEqual([[[0, 0]], [[300, 1]], [[600, 2]]])
})

test("the next gateway takes a failed one's place at once, and that one comes back last, ever more slowly", async () => {
  const { calls, order } = await play([refusing(), silent], 6000)
  expect(calls[1]).toEqual([[0, 0]])
  expect(calls[0]).toEqual([[0, 0], ...[200, 500, 950, 1625, 2638, 4157].map((ms) => [ms, 1])])
  expect(order).toEqual([1, 0])
})

test('no gateway can make a client spin', async () => {
  for (const reply of [curt, refusing('rate_limited', 1)])
    expect((await play([reply], 999)).calls[0]?.map(([ms]) => ms)).toEqual([0, 200, 500, 950])
})

test('a gateway is obeyed when it says when to come back, but keeps a reader from no other and not for ever', async () => {
  for (const [askedMs, pauseMs] of [
    [7000, 7000],
    [1e9, 30_000],
  ] as const) {
    const { calls, stages } = await play([refusing('rate_limited', askedMs), silent], pauseMs)
    expect(calls.map((each) => each.map(([ms]) => ms))).toEqual([[0, pauseMs], [0]])
    expect(stages[0]).toBe('rate_limited')
  }
})

test('rate limits cannot put a client to sleep while one gateway asks for none', async () => {
  for (const place of [0, 1, 2]) {
    const replies = [0, 1, 2].map((i) => (i === place ? curt : refusing('rate_limited', 1e9)))
    const { calls } = await play(replies, 2000)
    expect(calls[place]?.map(([ms]) => ms)).toEqual([0, 200, 500, 950, 1625])
  }
})

test('a crowd that was sent away together comes back spread out', async () => {
  vi.mocked(Math.random).mockReturnValue(0.5)
  expect((await play([refusing('rate_limited', 4000)], 5000)).calls[0]?.[1]).toEqual([5000, 0])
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

test('of many late reads only the oldest call further gateways, for eight seconds', async () => {
  const gateways = new GatewayRanking(['a', 'b', 'c'])
  const call = vi.fn(silent)
  const reads = Array.from({ length: 100 }, () => new AbortController())
  for (const { signal } of reads)
    raceGateways({ gateways }, { call, onStage: () => {}, asRead: {}, signal }).catch(() => {})
  await vi.advanceTimersByTimeAsync(5000)
  expect(call).toHaveBeenCalledTimes(100 + 2 * 16)
  reads[0]?.abort()
  await vi.advanceTimersByTimeAsync(3000)
  expect(call).toHaveBeenCalledTimes(100 + 2 * 17)
  await vi.advanceTimersByTimeAsync(600)
  expect(call).toHaveBeenCalledTimes(300)
  for (const read of reads) read.abort()
})
