/** A viem transport over all of a ledger's endpoints. */

import {
  createTransport,
  type EIP1193RequestFn,
  HttpRequestError,
  type HttpTransportConfig,
  http,
  TimeoutError,
  type Transport,
} from 'viem'
import { ledgerUrls, type Network } from './network.ts'

/** How long an endpoint may be silent before the next is asked as well. */
const PATIENCE_MS = 2000
/** A replica that is out of touch with the others still answers, and sets this. */
const STALE_HEADER = 'ledger-stale'

const gaveNoVerdict = (error: unknown) =>
  error instanceof HttpRequestError || error instanceof TimeoutError

/**
 * Starts at a random endpoint, which spreads the load, and stays there until it fails, falls silent or says
 * that it is stale. viem's own `fallback` would begin every call at the first, even when that one is dead.
 */
export function ledgerTransport(
  network: Pick<Network, 'ledger'>,
  config: HttpTransportConfig = {},
): Transport {
  const urls = ledgerUrls(network)
  if (urls.length === 1) return http(urls[0], config)
  let current = Math.floor(Math.random() * urls.length)
  const leave = (index: number) => {
    if (current === index) current = (index + 1) % urls.length
  }

  return (parameters) => {
    const endpoints = urls.map((url, index) =>
      http(url, {
        ...config,
        retryCount: 0,
        onFetchResponse(response) {
          if (response.headers.has(STALE_HEADER)) leave(index)
          return config.onFetchResponse?.(response)
        },
      })(parameters),
    )
    const request = (call: Parameters<EIP1193RequestFn>[0]) =>
      new Promise((resolve, reject) => {
        const first = current
        const failures: unknown[] = []
        let [asked, timer] = [0, undefined as ReturnType<typeof setTimeout> | undefined]
        const end = (settle: (outcome: unknown) => void, outcome: unknown) => {
          asked = urls.length
          clearTimeout(timer)
          settle(outcome)
        }
        const askNext = () => {
          if (asked === urls.length) return
          const isRepeat = asked > 0
          const index = (first + asked++) % urls.length
          const moveOn = () => {
            leave(index)
            askNext()
          }
          clearTimeout(timer)
          timer = setTimeout(moveOn, PATIENCE_MS)
          endpoints[index]?.request(call).then(
            (result) => end(resolve, result),
            (error) => {
              if (gaveNoVerdict(error))
                return failures.push(error) === urls.length ? end(reject, error) : moveOn()
              // An earlier endpoint may have taken the transaction, so this is no proof of a refusal.
              const isUnsure = isRepeat && call.method === 'eth_sendRawTransaction'
              end(reject, isUnsure ? new TimeoutError({ body: call, url: network.ledger }) : error)
            },
          )
        }
        askNext()
      })
    return createTransport({
      key: 'ledger',
      name: "The ledger's replicas",
      type: 'ledger',
      retryCount: config.retryCount ?? parameters.retryCount,
      request: request as EIP1193RequestFn,
    })
  }
}
