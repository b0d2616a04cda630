/** Bad gateways: servers that stand before a real one, and change what it says. */

import { once } from 'node:events'
import { createServer, type RequestListener } from 'node:http'
import type { AddressInfo } from 'node:net'
import { createInterface } from 'node:readline'
import { Readable } from 'node:stream'
import { text } from 'node:stream/consumers'
import { onTestFinished } from 'vitest'
import type { Network } from '../../src/index.ts'
import { at } from '../../src/lists.ts'

// biome-ignore lint/suspicious/noExplicitAny: an adversary is not bound by the API's types
export type Json = any

export type Exchange = { path: string; call: Json; status: number; reply: Json }

/**
 * Changes the exchange in place. It sees each line of a streamed reply as an exchange of its own. One
 * that never returns is a gateway that hangs.
 */
export type Behaviour = (exchange: Exchange) => void | Promise<void>

/**
 * Starts a front that lasts as long as the test, and returns its address. Without an `upstream`,
 * no real gateway ever hears of its calls, and each gets one line and then stays open.
 */
export const front = (upstream: string | undefined, behave: Behaviour) =>
  serve(async (request, response) => {
    const hangUp = new AbortController()
    response.on('close', () => hangUp.abort())
    try {
      const [path, body] = [request.url ?? '', await text(request)]
      const headers = { 'content-type': 'application/json' }
      const options = { signal: hangUp.signal, ...(body && { method: 'POST', headers, body }) }
      const real = upstream ? await fetch(upstream + path, options) : Response.json({})
      const call = body && JSON.parse(body)
      const input = Readable.fromWeb(real.body as never)
      for await (const line of createInterface({ input }).on('error', () => {})) {
        const exchange = { path, call, status: real.status, reply: JSON.parse(line) }
        await behave(exchange)
        if (!response.headersSent) response.writeHead(exchange.status, headers)
        response.write(`${JSON.stringify(exchange.reply)}\n`)
        if (exchange.status !== 200) return void response.end()
      }
      if (upstream) response.end()
    } catch {
      response.destroy()
    }
  })

/** Starts a server that lasts as long as the test, and returns its address. */
export async function serve(listener: RequestListener): Promise<string> {
  const server = createServer(listener)
  await once(server.listen(0, '127.0.0.1'), 'listening')
  onTestFinished(() => {
    server.close().closeAllConnections()
  })
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`
}

/** These as a network's gateways. Any that is not one of its own stands before the first, and takes its tickets. */
export const gatewaysAt = ({ gateways }: Network, urls: string[]): Network['gateways'] =>
  urls.map((url) => ({ ...(gateways.find((it) => it.url === url) ?? at(gateways, 0)), url }))

/** What a call to `/v1/decrypt` asks for first, whichever way it goes. */
export const readOf = ({ ask }: Json) => ask?.direct?.reads[0] ?? ask?.ledger.request

/** An address at which connections are refused. */
export const DEAD = 'http://127.0.0.1:2'

export const hang: Behaviour = () => new Promise(() => {})

export const refuse =
  (error: string, status = 403): Behaviour =>
  (exchange) => {
    Object.assign(exchange, { status, reply: { error, message: error } })
  }

/** Changes the last byte of some hex. */
export const spoil = (hex: string) => hex.slice(0, -2) + (hex.endsWith('00') ? '01' : '00')

export const eachGroup =
  (change: (group: Json, exchange: Exchange) => void | Promise<void>): Behaviour =>
  async (exchange) => {
    for (const group of exchange.reply.answers ?? []) await change(group, exchange)
  }

/** Says that all is on its way, and holds the call for as long as it may. */
const notYet =
  (stage: string): Behaviour =>
  (exchange) => {
    exchange.reply = { ...exchange.reply, stage, answers: [] }
  }

/** The ways to waste a reader's time. Each starts a front in a real gateway's place. */
export const BAD_GATEWAYS: Record<string, (upstream: string) => Promise<string>> = {
  silent: () => front(undefined, hang),
  stalling: (upstream) =>
    front(upstream, async (exchange) => {
      if (exchange.reply.answers?.length > 0) await hang(exchange)
      notYet('computing')(exchange)
    }),
  lying: (upstream) =>
    front(
      upstream,
      eachGroup(({ shares }) => {
        for (const share of shares) share.sealed = spoil(share.sealed)
      }),
    ),
  'acknowledging and never submitting': () => front(undefined, notYet('not_final')),
}
