/** Asynchronous work on a page: what it keeps reading, and what the user starts. */

import { useEffect, useRef, useState } from 'preact/hooks'

const RETRY_MS = 5000

export type Polled<T> = { data?: T; error?: unknown; refresh: () => void }

/** Reads again `everyMs` after each read ends. A failed read keeps the last good value. */
export function usePoll<T>(read: () => Promise<T>, everyMs: number, inputs: unknown[]): Polled<T> {
  const [state, setState] = useState<{ data?: T; error?: unknown }>({})
  const [refreshes, setRefreshes] = useState(0)

  useEffect(() => {
    let timer: ReturnType<typeof setTimeout> | undefined
    let stopped = false
    const poll = async () => {
      const outcome = await read().then(
        (data) => ({ data, error: undefined }),
        (error: unknown) => ({ error }),
      )
      if (stopped) return
      setState((last) => ({ ...last, ...outcome }))
      timer = setTimeout(poll, everyMs)
    }
    void poll()
    return () => {
      stopped = true
      clearTimeout(timer)
    }
  }, [...inputs, everyMs, refreshes])

  return { ...state, refresh: () => setRefreshes((count) => count + 1) }
}

export type Work<Result, Status> = (
  report: (status: Status) => void,
  signal: AbortSignal,
) => Promise<Result>

type TaskState<Result, Status> = {
  busy: boolean
  status?: Status
  result?: Result
  error?: unknown
}

/** One piece of work at a time. Starting another, or leaving the page, aborts the last. */
export function useTask<Result, Status = never>() {
  const [state, setState] = useState<TaskState<Result, Status>>({ busy: false })
  const running = useRef<AbortController>()
  useEffect(() => () => running.current?.abort(), [])

  function reset() {
    running.current?.abort()
    setState({ busy: false })
  }

  function start(work: Work<Result, Status>) {
    running.current?.abort()
    running.current = new AbortController()
    const { signal } = running.current
    const update = (next: TaskState<Result, Status>) => signal.aborted || setState(next)
    update({ busy: true })
    work((status) => update({ busy: true, status }), signal).then(
      (result) => update({ busy: false, result }),
      (error: unknown) => update({ busy: false, error }),
    )
  }

  return { ...state, start, reset }
}

/**
 * Reads again when `inputs` change, but never twice at once, since a long job changes them every
 * second. The last result stays while `busy`, and a failure drops it and is tried again.
 */
export function useLoad<T>(
  read: (signal: AbortSignal) => Promise<T>,
  inputs: (string | number | undefined)[],
) {
  const wanted = inputs.join()
  const [state, setState] = useState<{ of?: string; result?: T; error?: unknown }>({})
  const [life] = useState(() => ({ ended: new AbortController(), isReading: false }))
  useEffect(() => () => life.ended.abort(), [])
  useEffect(() => {
    if (life.isReading || (state.of === wanted && !state.error)) return
    const load = async () => {
      life.isReading = true
      const outcome = await read(life.ended.signal).then(
        (result) => ({ result }),
        (error: unknown) => ({ error }),
      )
      life.isReading = false
      setState({ of: wanted, ...outcome })
    }
    const timer = setTimeout(load, state.of === wanted ? RETRY_MS : 0)
    return () => clearTimeout(timer)
  }, [wanted, state])
  return { result: state.result, error: state.error, busy: state.of !== wanted }
}
