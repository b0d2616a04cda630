/** Where the heavy cryptography runs: on the caller's thread, or on Web Workers. */

import { isSigned, openAnswers } from './cipher/answer.ts'
import { decodeLimbs, searchPart } from './cipher/decode.ts'
import { encryptBatch, encryptInput, verifyBatch, verifyInput } from './cipher/input.ts'
import { checkShares, openShares } from './cipher/share.ts'
import { warmUp } from './cipher/warm-up.ts'
import { loadCipher } from './cipher/wasm.ts'
import { type JobOptions, JobQueue } from './job-queue.ts'

/** Pure functions whose arguments and results can be copied between threads. */
const JOBS = {
  encryptInput,
  verifyInput,
  encryptBatch,
  verifyBatch,
  openAnswers,
  isSigned,
  checkShares,
  openShares,
  decodeLimbs,
  searchPart,
  warmUp,
}

type Jobs = typeof JOBS

export type { Priority } from './job-queue.ts'

export type Engine = <Name extends keyof Jobs>(
  name: Name,
  argument: Parameters<Jobs[Name]>[0],
  options?: JobOptions,
) => Promise<ReturnType<Jobs[Name]>>

const runJob: Engine = async (name, argument) => {
  await loadCipher()
  return JOBS[name](argument as never) as never
}

export const inlineEngine: Engine = async (name, argument, options) => {
  options?.signal?.throwIfAborted()
  return runJob(name, argument)
}

type Question = { id: number; name: keyof Jobs; argument: never }
type Reply = { id: number; result?: never; error?: Error }

type Port = {
  postMessage(message: unknown): void
  addEventListener(type: 'message', listener: (event: MessageEvent) => void): void
}

/** Call this with `self` in a worker's script. */
export function serveEngine(port: Port) {
  port.addEventListener('message', ({ data: { id, name, argument } }: MessageEvent<Question>) => {
    runJob(name, argument).then(
      (result) => port.postMessage({ id, result }),
      (error: unknown) => port.postMessage({ id, error }),
    )
  })
}

export const MAX_DEFAULT_THREADS = 4

class Thread {
  readonly waiting = new Map<number, (reply: Reply) => void>()
  #nextId = 0
  #failure?: Error

  constructor(private readonly worker: Worker) {
    worker.addEventListener('message', ({ data }: MessageEvent<Reply>) => this.#settle(data))
    worker.addEventListener('error', () => {
      this.#failure = new Error('The cryptography worker failed to load. Reload the page.')
      for (const id of this.waiting.keys()) this.#settle({ id, error: this.#failure })
    })
  }

  run(name: keyof Jobs, argument: unknown): Promise<never> {
    if (this.#failure) return Promise.reject(this.#failure)
    const id = this.#nextId++
    this.worker.postMessage({ id, name, argument })
    return new Promise((resolve, reject) =>
      this.waiting.set(id, ({ result, error }) =>
        error ? reject(error) : resolve(result as never),
      ),
    )
  }

  #settle(reply: Reply) {
    this.waiting.get(reply.id)?.(reply)
    this.waiting.delete(reply.id)
  }
}

/** Spreads jobs over workers that run {@link serveEngine}. One starts only when all are busy. */
export function workerEngine(
  spawn: () => Worker,
  maxThreads = Math.min(navigator.hardwareConcurrency, MAX_DEFAULT_THREADS),
): Engine {
  const idle: Thread[] = []
  const queue = new JobQueue<Thread>()
  let started = 0

  const release = (thread: Thread) => {
    if (!queue.offer(thread)) idle.push(thread)
  }
  return async (name, argument, options = {}) => {
    options.signal?.throwIfAborted()
    if (idle.length === 0 && started < maxThreads) {
      idle.push(new Thread(spawn()))
      started++
    }
    const turn = queue.add(options)
    const free = idle.pop()
    if (free) release(free)
    const thread = await turn
    try {
      return await thread.run(name, argument)
    } finally {
      release(thread)
    }
  }
}
