/** Bad gateways: servers that stand before a real one, and change what it says. */

import { once } from 'node:events'
import { createServer } from 'node:http'
import type { AddressInfo } from 'node:net'
import { text } from 'node:stream/consumers'
import { setTimeout } from 'node:timers/promises'
import { onTestFinished } from 'vitest'

// biome-ignore lint/suspicious/noExplicitAny: an adversary is not bound by the API's types
export type Json = any

export type Exchange = { path: string; call: Json; status: number; reply: Json }

/** Changes the exchange in place. One that never returns is a gateway that hangs. */
export type Behaviour = (exchange: Exchange) => void | Promise<void>

/**
 * Starts a front that lasts as long as the test, and returns its address. Without an `upstream`,
 * no real gateway ever hears of its calls.
 */
export async function front(upstream: string | undefined, behave: Behaviour): Promise<string> {
  const server = createServer(async (request, response) => {
    try {
      const [path, body] = [request.url ?? '', await text(request)]
      const headers = { 'content-type': 'application/json' }
      const real = upstream
        ? await fetch(upstream + path, body ? { method: 'POST', headers, body } : {})
        : Response.json({})
      const call = body && JSON.parse(body)
      const exchange = { path, call, status: real.status, reply: await real.json() }
      await behave(exchange)
      response.writeHead(exchange.status, headers).end(JSON.stringify(exchange.reply))
    } catch {
      response.destroy()
    }
  })
  await once(server.listen(0, '127.0.0.1'), 'listening')
  onTestFinished(() => {
    server.close().closeAllConnections()
  })
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`
}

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

/** Holds every call for as long as it may, and then says that all is on its way. */
const notYet =
  (stage: string): Behaviour =>
  async (exchange) => {
    await setTimeout(exchange.call.wait_ms, undefined, { ref: false })
    exchange.reply = { ...exchange.reply, stage, answers: [] }
  }

/** The ways to waste a reader's time. Each starts a front in a real gateway's place. */
export const BAD_GATEWAYS: Record<string, (upstream: string) => Promise<string>> = {
  silent: () => front(undefined, hang),
  stalling: (upstream) => front(upstream, notYet('computing')),
  lying: (upstream) =>
    front(
      upstream,
      eachGroup(({ shares }) => {
        for (const share of shares) share.sealed = spoil(share.sealed)
      }),
    ),
  'acknowledging and never submitting': () => front(undefined, notYet('not_final')),
}
