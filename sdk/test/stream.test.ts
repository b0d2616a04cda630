/** Replies that are late, long or endless, and reads that compete for a browser's connections. */

import type { RequestListener } from 'node:http'
import type { Socket } from 'node:net'
import { setImmediate } from 'node:timers/promises'
import { afterEach, beforeEach, describe, expect, test, vi } from 'vitest'
import { type DecryptCall, Gateway } from '../src/gateway/api.ts'
import { type Call, raceGateways } from '../src/gateway/race.ts'
import { GatewayRanking } from '../src/gateway/ranking.ts'
import { ReadLimiter } from '../src/gateway/read-limiter.ts'
import { times } from '../src/lists.ts'
import { serve } from './support/fronts.ts'

const CALL = {} as DecryptCall
const never = new AbortController().signal
const line = (stage: string) => `${JSON.stringify({ stage, answers: [] })}\n`

async function stagesFrom(url: string, stages: string[] = []) {
  for await (const { stage } of new Gateway(url, never).decrypt(CALL)) stages.push(stage)
  return stages
}

describe('on a clock that the test turns', () => {
  beforeEach(() => void vi.useFakeTimers())
  afterEach(() => {
    vi.useRealTimers()
    vi.unstubAllGlobals()
  })

  test.each([
    [12_000, 0],
    [0, 12_000],
    [3_600_000, 3_600_000],
  ])('a reply that begins after %i ms and pauses for %i ms is taken', async (firstMs, laterMs) => {
    const after = (ms: number) => new Promise((resolve) => setTimeout(resolve, ms))
    const fetch = vi.fn(async (_, { signal }: { signal: AbortSignal }) => {
      await after(firstMs)
      signal.throwIfAborted()
      const start = async (body: ReadableStreamDefaultController) => {
        body.enqueue(Buffer.from(line('computing')))
        await after(laterMs)
        body.enqueue(Buffer.from(line('ready')))
        body.close()
      }
      return new Response(new ReadableStream({ start }))
    })
    vi.stubGlobal('fetch', fetch)
    const result = raceGateways(
      { gateways: new GatewayRanking(['']) },
      { call: ({ gateway }) => stagesFrom(gateway.url), onStage: () => {}, signal: never },
    )
    await vi.advanceTimersByTimeAsync(firstMs + laterMs + 1)
    expect(await result).toEqual(['computing', 'ready'])
    expect(fetch).toHaveBeenCalledOnce()
  })

  test('a claim keeps its place however long the queue at the gateway is', async () => {
    vi.stubGlobal('fetch', async (_: string, { signal }: { signal: AbortSignal }) => {
      await new Promise((resolve) => setTimeout(resolve, 100_000))
      signal.throwIfAborted()
      return Response.json({ signatures: ['0x01'] })
    })
    const reply = new Gateway('', never).claim({ handles: [], values: [] }).catch(String)
    await vi.advanceTimersByTimeAsync(100_001)
    expect(await reply).toEqual({ signatures: ['0x01'] })
  })
})

test('lines are read wherever the chunks end', async () => {
  const url = await serve(async (_, response) => {
    for (const chunk of (line('queued') + line('computing') + line('ready')).match(/.{1,50}/gs) ??
      []) {
      response.write(chunk)
      await setImmediate()
    }
    response.end()
  })
  expect(await stagesFrom(url)).toEqual(['queued', 'computing', 'ready'])
})

test.each([
  ['lines without end', line('computing'), 'too many lines', 64],
  ['one line without end', ' '.repeat(1 << 16), 'too long', 0],
])('a gateway that streams %s is hung up on', async (_, chunk, reason, taken) => {
  let isClosed = false
  const url = await serve((_, response) => {
    const pour = () => response.write(chunk, (error) => error ?? setTimeout(pour))
    response.on('close', () => {
      isClosed = true
    })
    pour()
  })
  const stages: string[] = []
  await expect(stagesFrom(url, stages)).rejects.toThrow(reason)
  expect(stages).toHaveLength(taken)
  await expect.poll(() => isClosed).toBe(true)
})

test('a refusal says when to come back, before the first line and after it', async () => {
  const refusal = JSON.stringify({ error: 'rate_limited', message: '', retry_after_ms: 7000 })
  for (const url of [
    await serve((_, response) => response.writeHead(429).end(refusal)),
    await serve((_, response) => response.writeHead(503, { 'retry-after': '7' }).end()),
    await serve((_, response) => response.end(`${line('queued')}${refusal}\n`)),
  ])
    await expect(stagesFrom(url)).rejects.toMatchObject({
      problem: 'rate_limited',
      retryAfterMs: 7000,
    })
})

test('a late read costs each gateway one call and one socket, and closes those that it gives up', async () => {
  const sockets: Socket[] = []
  const thirdServes: RequestListener = ({ socket }, response) => {
    if (sockets.push(socket) === 3) response.end(line('ready'))
    else if (sockets.length === 2) response.write(line('computing'))
  }
  const gateways = new GatewayRanking(await Promise.all(times(3, () => serve(thirdServes))))
  const call = async ({ gateway }: Call) => {
    for await (const { stage } of gateway.decrypt(CALL)) if (stage === 'ready') return stage
    return undefined
  }
  await raceGateways({ gateways }, { call, onStage: () => {}, signal: never })
  await expect.poll(() => sockets.slice(0, 2).map(({ closed }) => closed)).toEqual([true, true])
  expect(sockets).toHaveLength(3)
})

test('slow reads leave a place for an urgent one, and those that give up leave theirs', async () => {
  const limiter = new ReadLimiter(3)
  const ends = new Map<string, () => void>()
  const read = (name: string, options = {}) =>
    limiter.run(options, () => new Promise<void>((end) => ends.set(name, end)))
  const started = () => setImmediate().then(() => [...ends.keys()])

  times(2, (i) => read(`slow ${i}`))
  const stop = new AbortController()
  const abandoned = read('abandoned', { signal: stop.signal })
  read('last')
  times(2, (i) => read(`urgent ${i}`, { priority: 'urgent' }))
  stop.abort(new Error('gave up'))
  await expect(abandoned).rejects.toThrow('gave up')
  expect(await started()).toEqual(['slow 0', 'slow 1', 'urgent 0'])

  for (const name of ['slow 0', 'urgent 0', 'urgent 1']) {
    ends.get(name)?.()
    await started()
  }
  expect((await started()).slice(3)).toEqual(['urgent 1', 'last'])
})
