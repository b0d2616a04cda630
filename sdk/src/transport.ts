/** A viem transport over all of a ledger's endpoints. */

import {
  BaseError,
  createTransport,
  type EIP1193RequestFn,
  HttpRequestError,
  type HttpTransportConfig,
  http,
  RpcRequestError,
  TimeoutError,
  type Transport,
} from 'viem'
import { StaleLedgerError } from './errors.ts'
import { Limiter } from './limiter.ts'
import { ledgerUrls, type Network } from './network.ts'

/** How long an endpoint may be silent before the next is asked as well. */
const PATIENCE_MS = 2000
/** A replica that is out of touch with the others still answers, and sets this. */
const STALE_HEADER = 'ledger-stale'
/** A node whose chain has gone on from a backup sets this to a number that no other restore has. */
const RESTORED_HEADER = 'ledger-restored'
/** Endpoints that did not give their mark may only be down for a moment. */
const SILENCE_COUNTS_FOR_MS = 30_000

/** Before a stale endpoint is asked again. In an election all of them are stale for some seconds. */
const STALE_PAUSE_MS = 500
/** viem's own, for one call. */
const DEFAULT_TIMEOUT_MS = 10_000

/** viem's own 10 MiB is less than the logs that a stranger can put into one block. */
const MAX_REPLY_BYTES = 512 << 20

/** Each holds a connection. The limit is by method, so that slow searches never keep a transaction waiting. */
const MAX_CALLS_PER_METHOD = 64

/** EIP-1474: internal error, and resource unavailable. Another replica may have what this one has lost. */
const OWN_FAULT_CODES = [-32603, -32002]

const blamesTheEndpoint = (error: unknown) =>
  error instanceof RpcRequestError &&
  (OWN_FAULT_CODES.includes(error.code) || error.status === 429 || (error.status ?? 0) >= 500)

const gaveNoVerdict = (error: unknown) =>
  error instanceof HttpRequestError ||
  error instanceof TimeoutError ||
  (error instanceof BaseError && error.walk(blamesTheEndpoint) !== null)

const isStale = (error: unknown) =>
  error instanceof BaseError && error.walk((each) => each instanceof StaleLedgerError) !== null

type Request = (...call: Parameters<EIP1193RequestFn>) => Promise<unknown>

/** The calls of one method. Those that wait give up with one that has timed out, unless another was answered meanwhile. */
class CallQueue {
  readonly #limiter = new Limiter(MAX_CALLS_PER_METHOD)
  /** One for each call, since Node 20 never forgets a signal that was derived from a lasting one. */
  readonly #outages = new Set<AbortController>()
  #replies = 0

  run(call: () => Promise<unknown>, caller?: AbortSignal): Promise<unknown> {
    const outage = new AbortController()
    this.#outages.add(outage)
    const signal = AbortSignal.any([outage.signal, ...(caller ? [caller] : [])])
    const outcome = this.#limiter.run({ priority: 'urgent', signal }, async () => {
      const before = this.#replies
      try {
        const result = await call()
        this.#replies++
        return result
      } catch (error) {
        if ((error instanceof TimeoutError || isStale(error)) && this.#replies === before)
          for (const each of this.#outages) each.abort(error)
        throw error
      }
    })
    return outcome.finally(() => this.#outages.delete(outage))
  }
}

/**
 * Starts at a random endpoint, which spreads the load, and stays there until it fails, falls silent or says
 * that it is stale. viem's own `fallback` would begin every call at the first, even when that one is dead.
 *
 * Nothing is read from a stale reply. If no other comes within `timeout`, the call throws a
 * {@link StaleLedgerError}.
 */
export function ledgerTransport(
  network: Pick<Network, 'ledger'>,
  config: HttpTransportConfig = {},
): Transport {
  const urls = ledgerUrls(network)
  const queues = new Map<string, CallQueue>()
  let current = Math.floor(Math.random() * urls.length)
  let believed = { mark: null as string | null, untilMs: Number.POSITIVE_INFINITY }
  const leave = (index: number) => {
    if (current === index) current = (index + 1) % urls.length
  }

  return (parameters) => {
    const timeoutMs = parameters.timeout ?? config.timeout ?? DEFAULT_TIMEOUT_MS
    const markAt = async (url: string) => {
      let mark: string | null = null
      const onFetchResponse = (response: Response) => {
        mark = response.headers.get(RESTORED_HEADER)
      }
      const endpoint = http(url, { ...config, retryCount: 0, onFetchResponse })
      await endpoint({ ...parameters, timeout: PATIENCE_MS }).request({ method: 'eth_chainId' })
      return mark
    }
    // One replica that is restored and started alone has a chain of its own, on which everything seems to work.
    const checkMark = async (index: number, mark: string | null) => {
      const asked = await Promise.allSettled(urls.filter((_, at) => at !== index).map(markAt))
      const marks = [mark, ...asked.flatMap((it) => (it.status === 'fulfilled' ? [it.value] : []))]
      const agreeing = marks.filter((it) => it === mark).length
      if (2 * agreeing > marks.length) {
        const forMs = 2 * agreeing > urls.length ? Number.POSITIVE_INFINITY : SILENCE_COUNTS_FOR_MS
        believed = { mark, untilMs: performance.now() + forMs }
      } else
        throw new Error(
          'an endpoint differs from the others on whether the ledger was restored from a backup',
        )
    }
    const connect = (takesStale: boolean) =>
      urls.map((url, index) =>
        http(url, {
          maxResponseBodySize: MAX_REPLY_BYTES,
          ...config,
          retryCount: 0,
          async onFetchResponse(response) {
            await config.onFetchResponse?.(response)
            const mark = response.headers.get(RESTORED_HEADER)
            const isKnown = mark === believed.mark && performance.now() < believed.untilMs
            if (response.ok && !isKnown) await checkMark(index, mark)
            if (!response.headers.has(STALE_HEADER)) return
            leave(index)
            if (takesStale) return
            await response.body?.cancel()
            throw new StaleLedgerError()
          },
        })(parameters),
      )
    // Whether a replica took a transaction is true however far behind it is.
    const [readers, senders] = [connect(false), connect(true)]

    const askInTurn: Request = (call, options) =>
      new Promise((resolve, reject) => {
        const isSend = call.method === 'eth_sendRawTransaction'
        const [first, deadlineMs] = [current, performance.now() + timeoutMs]
        const failures: unknown[] = []
        let [asked, isOver, timer] = [
          0,
          false,
          undefined as ReturnType<typeof setTimeout> | undefined,
        ]
        const end = (settle: (outcome: unknown) => void, outcome: unknown) => {
          isOver = true
          clearTimeout(timer)
          settle(outcome)
        }
        const moveOn = (index: number) => {
          leave(index)
          askNext()
        }
        const askNext = () => {
          if (isOver || asked === urls.length) return
          const index = (first + asked++) % urls.length
          clearTimeout(timer)
          timer = setTimeout(moveOn, PATIENCE_MS, index)
          ask(index)
        }
        const ask = (index: number) => {
          if (isOver) return
          const endpoint = (isSend ? senders : readers)[index]
          endpoint?.request(call, { signal: options?.signal }).then(
            (result) => {
              if (!isSend && !isOver) current = index
              end(resolve, result)
            },
            (error) => onError(index, error),
          )
        }
        const onError = (index: number, error: unknown) => {
          if (!isStale(error) && !gaveNoVerdict(error)) {
            // An earlier endpoint may have taken the transaction, so this is no proof of a refusal.
            const isUnsure = isSend && index !== first
            const outcome = isUnsure ? new TimeoutError({ body: call, url: network.ledger }) : error
            return end(reject, outcome)
          }
          if (isStale(error) && performance.now() < deadlineMs)
            setTimeout(ask, STALE_PAUSE_MS, index)
          else if (failures.push(error) === urls.length)
            return end(reject, failures.some(isStale) ? new StaleLedgerError() : error)
          moveOn(index)
        }
        askNext()
      })
    const request: Request = (call, options) => {
      const queue = queues.get(call.method) ?? new CallQueue()
      queues.set(call.method, queue)
      return queue.run(() => askInTurn(call, options), options?.signal)
    }
    return createTransport({
      key: 'ledger',
      name: "The ledger's replicas",
      type: 'ledger',
      retryCount: config.retryCount ?? parameters.retryCount,
      request: request as EIP1193RequestFn,
    })
  }
}
