/** Where the heavy cryptography runs: on the caller's thread, or on Web Workers. */

import { openAnswer } from './cipher/answer.ts'
import { encryptInput, verifyInput } from './cipher/input.ts'
import { openShares } from './cipher/share.ts'
import { warmUp } from './cipher/warm-up.ts'

/** Pure functions whose arguments and results can be copied between threads. */
const JOBS = { encryptInput, verifyInput, openAnswer, openShares, warmUp }

type Jobs = typeof JOBS

/** An urgent job goes ahead of those that have not begun. */
export type Priority = 'urgent'

export type Engine = <Name extends keyof Jobs>(
  name: Name,
  argument: Parameters<Jobs[Name]>[0],
  priority?: Priority,
) => Promise<ReturnType<Jobs[Name]>>

export const inlineEngine: Engine = async (name, argument) => JOBS[name](argument as never) as never

type Question = { id: number; name: keyof Jobs; argument: never }
type Reply = { id: number; result?: never; error?: Error }

type Port = {
  postMessage(message: unknown): void
  addEventListener(type: 'message', listener: (event: MessageEvent) => void): void
}

/** Call this with `self` in a worker's script. */
export function serveEngine(port: Port) {
  port.addEventListener('message', ({ data: { id, name, argument } }: MessageEvent<Question>) => {
    inlineEngine(name, argument).then(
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
  const queue: ((thread: Thread) => void)[] = []
  let started = 0

  const acquire = async (priority?: Priority) => {
    if (idle.length === 0 && started < maxThreads) {
      idle.push(new Thread(spawn()))
      started++
    }
    return idle.pop() ?? new Promise<Thread>((take) => queue[priority ? 'unshift' : 'push'](take))
  }
  const release = (thread: Thread) => {
    const next = queue.shift()
    if (next) next(thread)
    else idle.push(thread)
  }
  return async (name, argument, priority) => {
    const thread = await acquire(priority)
    try {
      return await thread.run(name, argument)
    } finally {
      release(thread)
    }
  }
}
