import { expect, test } from 'vitest'
import { JobQueue, LEFT_OVER } from '../src/job-queue.ts'

test('a backlog of jobs costs each of them no more than a short line does', () => {
  const drain = (reads: number) => {
    const [queue, before] = [new JobQueue<null>(), process.cpuUsage()]
    const actions = Array.from({ length: reads }, () => new AbortController())
    for (const { signal } of actions) void queue.add({ signal })
    for (const action of actions) {
      queue.offer(null)
      action.abort(LEFT_OVER)
    }
    expect(queue.offer(null)).toBe(false)
    return process.cpuUsage(before).user
  }
  const inShortLines = Array.from({ length: 300 }, () => drain(100)).reduce((a, b) => a + b)
  expect(drain(30_000)).toBeLessThan(10 * inShortLines)
}, 120_000)
