/** Bad gateways: servers that stand before a real one, and change what it says. */

import { once } from 'node:events'
import { createServer } from 'node:http'
import type { AddressInfo } from 'node:net'
import { text } from 'node:stream/consumers'
import { onTestFinished } from 'vitest'

// biome-ignore lint/suspicious/noExplicitAny: an adversary is not bound by the API's types
export type Json = any

export type Exchange = { path: string; call: Json; status: number; reply: Json }

/** Changes the exchange in place. One that never returns is a gateway that hangs. */
export type Behaviour = (exchange: Exchange) => void | Promise<void>

/** Starts a front that lasts as long as the test, and returns its address. */
export async function front(upstream: string, behave: Behaviour): Promise<string> {
  const server = createServer(async (request, response) => {
    try {
      const [path, body] = [request.url ?? '', await text(request)]
      const headers = { 'content-type': 'application/json' }
      const real = await fetch(upstream + path, body ? { method: 'POST', headers, body } : {})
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
