/** The order in which threads take jobs, on a simulated clock. */

import { afterEach, beforeEach, expect, test, vi } from 'vitest'
import { type Engine, workerEngine } from '../src/engine.ts'
import { Wait } from '../src/gateway/wait.ts'
import type { JobOptions } from '../src/job-queue.ts'
import { times } from '../src/lists.ts'

const JOB_MS = 10

beforeEach(() => void vi.useFakeTimers())
afterEach(() => void vi.useRealTimers())

/** Threads that take a fixed time for each job, and note its argument. */
function slowEngine(threads: number) {
  const ran: unknown[] = []
  const spawn = () => {
    const worker = new EventTarget()
    const postMessage = ({ id, argument }: { id: number; argument: unknown }) => {
      ran.push(argument)
      setTimeout(() => worker.dispatchEvent(new MessageEvent('message', { data: { id } })), JOB_MS)
    }
    return Object.assign(worker, { postMessage }) as unknown as Worker
  }
  return { ran, engine: workerEngine(spawn, threads) }
}

const job = (engine: Engine, label: string, options?: JobOptions) =>
  engine('warmUp', label as never, options)

test('jobs go in order of arrival, but urgent ones first', async () => {
  const { ran, engine } = slowEngine(1)
  for (const label of ['a', 'b', 'c']) job(engine, label)
  job(engine, 'urgent', { priority: 'urgent' })
  await vi.runAllTimersAsync()
  expect(ran).toEqual(['a', 'urgent', 'b', 'c'])
})

test('a job whose caller has given up fails at once, and never runs', async () => {
  const { ran, engine } = slowEngine(1)
  const caller = new AbortController()
  job(engine, 'running')
  const waiting = job(engine, 'waiting', { signal: caller.signal })
  caller.abort('gone')
  await expect(waiting).rejects.toBe('gone')
  await expect(job(engine, 'late', { signal: caller.signal })).rejects.toBe('gone')
  await vi.runAllTimersAsync()
  expect(ran).toEqual(['running'])

  for (const label of ['a', 'b', 'c']) job(engine, label)
  await vi.runAllTimersAsync()
  expect(ran.slice(1), 'the order of arrival is back').toEqual(['a', 'b', 'c'])
})

test.each([1, 4])('at 1.4 times the capacity of %i threads, most reads open', async (threads) => {
  const { engine } = slowEngine(threads)
  const [reads, timeoutMs] = [700, 1000]
  // As the collector does it: a job for each answer, and then one to combine them.
  const read = async () => {
    const caller = new AbortController()
    const options = { signal: caller.signal }
    setTimeout(() => caller.abort(), timeoutMs)
    await Promise.all(times(9, () => job(engine, 'answer', options)))
    await job(engine, 'combine', options)
    caller.signal.throwIfAborted()
  }
  const outcomes: Promise<boolean>[] = []
  for (let i = 0; i < reads; i++) {
    const arrival = new Promise((arrive) => setTimeout(arrive, (i * 10 * JOB_MS) / threads / 1.4))
    outcomes.push(
      arrival.then(read).then(
        () => true,
        () => false,
      ),
    )
  }
  await vi.runAllTimersAsync()
  const opened = (await Promise.all(outcomes)).filter(Boolean).length
  // No order could open more than 1 / 1.4 of them, but for those that outlast the load.
  expect(opened / reads).toBeGreaterThan(0.68)
})

test('a read that is denied while one of its jobs waits does not put the oldest last', async () => {
  const { ran, engine } = slowEngine(1)
  for (const label of ['a', 'b', 'c']) job(engine, label)
  // One gateway's line has yet to be checked when the ledger bears out another's denial.
  const denied = Wait.run({}, async ({ signal }) => {
    job(engine, 'line', { signal }).catch(() => {})
    throw new Error('denied')
  })
  await expect(denied).rejects.toThrow('denied')
  await vi.runAllTimersAsync()
  expect(ran).toEqual(['a', 'b', 'c'])
})

/** Reads of one job each, as fast as one thread opens them, behind a backlog of half a time-out. */
async function timeOutsAtFullLoad(abortsAt: (read: number) => number | undefined) {
  const { engine } = slowEngine(1)
  const [backlog, timeoutMs] = [100, 200 * JOB_MS]
  const timedOut: number[] = []
  const read = (i: number) => {
    const caller = new AbortController()
    const abortMs = abortsAt(i)
    if (abortMs !== undefined) setTimeout(() => caller.abort(), abortMs)
    Wait.run({ timeoutMs, signal: caller.signal }, ({ signal }) =>
      job(engine, 'read', { signal }),
    ).catch(() => caller.signal.aborted || timedOut.push(i))
  }
  for (let i = 0; i < 600; i++) setTimeout(read, Math.max(i - backlog, 0) * JOB_MS, i)
  await vi.runAllTimersAsync()
  return timedOut
}

test('one caller who gives up at the front of a backlog costs no other read its turn', async () => {
  expect(await timeOutsAtFullLoad((i) => (i === 2 ? 1.5 * JOB_MS : undefined))).toEqual([])
})

test('callers who keep giving up at the back of a backlog cost no other read its turn', async () => {
  expect(await timeOutsAtFullLoad((i) => (i >= 100 && i % 20 === 0 ? 1 : undefined))).toEqual([])
})
