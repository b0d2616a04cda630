import { once } from 'node:events'
import { createServer, type ServerResponse } from 'node:http'
import type { AddressInfo } from 'node:net'
import { createPublicClient, TimeoutError } from 'viem'
import { afterEach, expect, onTestFinished, test, vi } from 'vitest'
import { untilFound } from '../src/blocks.ts'
import { StaleLedgerError } from '../src/errors.ts'
import { ledgerTransport } from '../src/transport.ts'

type Behaviour = (response: ServerResponse) => void

const reply =
  (body: object, headers = {}): Behaviour =>
  (response) =>
    response
      .writeHead(200, { 'content-type': 'application/json', ...headers })
      .end(JSON.stringify({ jsonrpc: '2.0', id: 0, ...body }))
const healthy = reply({ result: '0x7' })
const stale = reply({ result: '0x3' }, { 'ledger-stale': '1' })
const silent: Behaviour = () => {}
const broken: Behaviour = (response) => response.destroy()
const refusing = reply({ error: { code: -32000, message: 'nonce too low' } })
const failing =
  (code: number, status = 200): Behaviour =>
  (response) =>
    response
      .writeHead(status, { 'content-type': 'application/json' })
      .end(JSON.stringify({ jsonrpc: '2.0', id: 0, error: { code, message: 'cannot serve' } }))

/** A client that starts at the first of these endpoints, and how often each was called. */
async function connect(...behaviours: Behaviour[]) {
  const calls: number[] = []
  const urls = behaviours.map(async (behave, index) => {
    const server = createServer((_, response) => {
      calls.push(index)
      behave(response)
    }).listen(0, '127.0.0.1')
    onTestFinished(() => server.close().closeAllConnections())
    await once(server, 'listening')
    return `http://127.0.0.1:${(server.address() as AddressInfo).port}`
  })
  const ledger = (await Promise.all(urls)).join()
  vi.spyOn(Math, 'random').mockReturnValueOnce(0)
  const transport = ledgerTransport({ ledger }, { retryCount: 0 })
  return { client: createPublicClient({ transport, cacheTime: 0 }), calls }
}

afterEach(() => vi.restoreAllMocks())

test.each<[string, Behaviour]>([
  ['broken', broken],
  ['not ready', (response) => response.writeHead(503).end()],
  ['silent', silent],
  ['stale', stale],
  ['damaged', failing(-32603)],
  ['without the resource', failing(-32002)],
  ['overloaded, and says so in JSON', failing(-32005, 429)],
  ['not ready, and says so in JSON', failing(-32000, 503)],
])('an endpoint that is %s is called once, and then left', async (_, behaviour) => {
  const { client, calls } = await connect(behaviour, healthy)
  for (let call = 0; call < 3; call++) expect(await client.getBlockNumber()).toBe(7n)
  expect(calls.filter((index) => index === 0)).toHaveLength(1)
})

test.each([
  { others: 'no other', rest: [] },
  { others: 'a stale and a broken one', rest: [stale, broken] },
  { others: 'a silent one', rest: [silent] },
])('an election is waited for, at an endpoint with $others beside it', async ({ rest }) => {
  const replies = [stale, stale, healthy]
  const { client } = await connect((response) => replies.shift()?.(response), ...rest)
  expect(await client.getBlockNumber()).toBe(7n)
})

test('an endpoint that stays stale gives an error, and neither its figures nor its refusals', async () => {
  const reverting = reply({ error: { code: 3, message: 'reverted' } }, { 'ledger-stale': '1' })
  const ask = async (behaviour: Behaviour) =>
    expect((await connect(behaviour)).client.getBlockNumber()).rejects.toThrow(StaleLedgerError)
  await Promise.all([stale, reverting].map(ask))
})

test('a transaction that a stale endpoint took is not sent again', async () => {
  const { client, calls } = await connect(stale, healthy)
  await client.request({ method: 'eth_sendRawTransaction', params: ['0x00'] })
  expect(calls).toEqual([0])
})

test('a refusal counts only from the first endpoint that was sent the transaction', async () => {
  const send = async (...behaviours: Behaviour[]) =>
    (await connect(...behaviours)).client.request({
      method: 'eth_sendRawTransaction',
      params: ['0x00'],
    })
  await expect(send(refusing, healthy)).rejects.toThrow('nonce too low')
  await expect(send(broken, refusing)).rejects.toThrow(TimeoutError)
})

test("a reply is taken beyond viem's bound, which a stranger's logs can pass in one block", async () => {
  const logs = [{ data: `0x${'00'.repeat(6 << 20)}` }]
  const { client } = await connect(reply({ result: logs }))
  expect(await client.request({ method: 'eth_getLogs', params: [{}] })).toHaveLength(1)
})

test('a call fails when every endpoint has', async () => {
  const { client, calls } = await connect(broken, broken, broken)
  await expect(client.getBlockNumber()).rejects.toThrow('HTTP request failed')
  expect(calls).toEqual([0, 1, 2])
})

test.each([
  { code: -32000, message: 'unknown block' },
  { code: -32000, message: 'block range extends beyond current head block' },
  { code: -32602, message: 'BlockOutOfRangeError: block height is 0 but requested was 8' },
])('a read is repeated when a backend says "$message"', async (error) => {
  const replies = [reply({ error }), reply({ result: [] })]
  const { client } = await connect((response) => replies.shift()?.(response))
  expect(await untilFound(() => client.getLogs())).toEqual([])
})

test('an internal error is given once every endpoint has had one, and a revert at once', async () => {
  const damaged = await connect(failing(-32603), failing(-32603))
  await expect(damaged.client.getBlockNumber()).rejects.toThrow('cannot serve')
  expect(damaged.calls).toEqual([0, 1])
  const reverting = await connect(failing(3), healthy)
  await expect(reverting.client.getBlockNumber()).rejects.toThrow('cannot serve')
  expect(reverting.calls).toEqual([0])
})

test('a transaction that met an internal error is not called refused by the next endpoint', async () => {
  const { client } = await connect(failing(-32603), refusing)
  const sent = client.request({ method: 'eth_sendRawTransaction', params: ['0x00'] })
  await expect(sent).rejects.toThrow(TimeoutError)
})

test('a burst of calls shares a few connections', async () => {
  const sockets = new Set<unknown>()
  const { client } = await connect((response) => {
    sockets.add(response.socket)
    setTimeout(healthy, 20, response)
  })
  await Promise.all(Array.from({ length: 600 }, () => client.request({ method: 'eth_chainId' })))
  expect(sockets.size).toBeLessThan(200)
})

test('calls that are never answered hold up no other method, and give up together', async () => {
  let behave = silent
  const { client, calls } = await connect((response) => behave(response))
  const stuck = Promise.allSettled(
    Array.from({ length: 600 }, () => client.request({ method: 'eth_gasPrice' })),
  )
  await vi.waitFor(() => expect(calls.length).toBeGreaterThanOrEqual(64), 5000)
  behave = healthy
  expect(await client.getChainId()).toBe(7)
  expect((await stuck).every(({ status }) => status === 'rejected')).toBe(true)
  expect(calls.length).toBeLessThan(200)
}, 30_000)

test('an endpoint that was restored is believed only if most that answer were', async () => {
  const restored = reply({ result: '0x9' }, { 'ledger-restored': '1800000000000000' })
  const height = async (...behaviours: Behaviour[]) =>
    (await connect(...behaviours)).client.getBlockNumber()
  expect(await height(restored, healthy, healthy)).toBe(7n)
  expect(await height(restored, broken, healthy)).toBe(7n)
  expect(await height(restored, restored, healthy)).toBe(9n)
  expect(await height(restored, broken, broken)).toBe(9n)
})

test('an endpoint that gives no mark is not asked for it at every call', async () => {
  const restored = reply({ result: '0x9' }, { 'ledger-restored': '1800000000000000' })
  const { client, calls } = await connect(restored, broken)
  for (let call = 0; call < 3; call++) expect(await client.getBlockNumber()).toBe(9n)
  expect(calls).toEqual([0, 1, 0, 0])
})
