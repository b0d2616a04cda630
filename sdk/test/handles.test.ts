import { afterEach, expect, test, vi } from 'vitest'
import { proveHandle } from '../src/actions/handles.ts'
import type { Context } from '../src/context.ts'
import { Wait } from '../src/gateway/wait.ts'

const handle = `0x${'ab'.repeat(25)}040000000000ff` as const

afterEach(() => {
  vi.useRealTimers()
  vi.unstubAllGlobals()
})

test.for([
  [['answers', 'answers', 'silent'], 2],
  // The one that answers may be a liar, and the others only slow.
  [['answers', 'silent', 'silent'], 16],
] as const)('gateways that are %j have no proof after some seconds', async ([urls, seconds]) => {
  vi.useFakeTimers()
  vi.stubGlobal('fetch', async (url: string, { signal }: { signal: AbortSignal }) =>
    url.startsWith('answers')
      ? Response.json({
          stage: 'unknown',
          block: null,
          digest: null,
          votes: 0,
          rejected: false,
          ciphertext: null,
          proof: null,
          operators: [],
        })
      : new Promise((_, reject) => signal.addEventListener('abort', () => reject(signal.reason))),
  )
  const context = { network: { gateways: urls.map((url) => ({ url })) } } as Context
  const startedMs = performance.now()
  const ended = Wait.run({}, (wait) => proveHandle(context, { handle }, wait)).catch((error) => [
    error.name,
    Math.floor((performance.now() - startedMs) / 1000),
  ])
  for (let passed = 0; passed <= seconds * 10 + 10; passed++) await vi.advanceTimersByTimeAsync(100)
  expect(await Promise.race([ended, 'still waits'])).toEqual(['NotRecordedError', seconds])
})
