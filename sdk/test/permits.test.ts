/** When a reader signs, and how its reads share calls. No cryptography of shares runs here. */

import { json } from 'node:stream/consumers'
import { createClient, custom, toHex, zeroAddress } from 'viem'
import { generatePrivateKey, privateKeyToAccount } from 'viem/accounts'
import { parseAccount } from 'viem/utils'
import { expect, onTestFinished, test, vi } from 'vitest'
import { Gateway, type Read } from '../src/gateway/api.ts'
import { Outbox, type Terms } from '../src/gateway/outbox.ts'
import { type Network, RequestRejectedError } from '../src/index.ts'
import { times } from '../src/lists.ts'
import { directQuery, issueTickets, Permits, readId } from '../src/permit.ts'
import { confirmRefusal, OutdatedPermit } from '../src/refusal.ts'
import { read as vector } from './support/cipher-vectors.ts'
import { type Json, serve } from './support/fronts.ts'

const NETWORK = {
  chainId: 1,
  contracts: { committees: zeroAddress },
  gateways: [],
} as unknown as Network
const TERMS = { ticket: { secret: '0x' }, skip: [], hedge: 0 } as unknown as Terms
const finalBlock = async () => ({ number: 7n, hash: toHex(7, { size: 32 }) })
const someone = () => privateKeyToAccount(generatePrivateKey())
const readOf = (number: number): Read => ({ handles: [toHex(number)], grants: [], fold: 'high' })

test('tickets and the ids of reads are those of the vectors', () => {
  const { seed, gateways, tickets, commitment, permit, reads } = vector('sessions')
  expect(issueTickets(seed, gateways)).toEqual({ tickets, commitment })
  for (const { read, id } of reads) expect(readId(permit, read)).toBe(id)
})

test('a permit serves its account and app for fifty minutes, and none is kept that was refused', async () => {
  vi.useFakeTimers({ toFake: ['Date'] })
  onTestFinished(() => void vi.useRealTimers())
  const [permits, reader] = [new Permits({} as never, NETWORK, finalBlock), someone()]
  const permit = permits.sign(reader)
  expect((await permit).signed.permit.expiresAt).toBe(permits.now() + 55 * 60)
  expect([permits.held(someone()), permits.held(reader, reader.address)]).toEqual([
    undefined,
    undefined,
  ])
  vi.advanceTimersByTime(49 * 60_000)
  expect(permits.held(reader)).toBe(permit)
  vi.advanceTimersByTime(2 * 60_000)
  expect(permits.held(reader)).toBeUndefined()

  vi.spyOn(reader, 'signTypedData').mockRejectedValue(new Error('declined'))
  await expect(permits.sign(reader)).rejects.toThrow('declined')
  expect(permits.held(reader)).toBeUndefined()
})

test('a permit is dropped once the ledger shows that the block which it names is too old, or gone', async () => {
  const named = await finalBlock()
  const newest = { number: '0x8', hash: toHex(8, { size: 32 }) }
  for (const [hash, laterS, isOutdated] of [
    [named.hash, 7199, false],
    [named.hash, 7200, true],
    [toHex(1, { size: 32 }), 0, true],
  ] as const) {
    const request = async ({ method, params: [block] }: Json) => {
      if (method === 'ledger_getFinalizedHash') return hash
      if (block === 'latest') throw new Error('asked about the grant')
      return { ...newest, timestamp: toHex(block === named.hash ? 0 : laterS) }
    }
    const ledger = createClient({ transport: custom({ request }, { retryCount: 0 }) })
    const [permits, reader] = [new Permits(ledger, NETWORK, finalBlock), someone()]
    const query = directQuery(await permits.sign(reader), readOf(1))
    const refusal = await confirmRefusal({ ledger, permits } as never, query, {
      problem: 'expired',
      signal: new AbortController().signal,
    }).catch(() => {})
    expect([refusal instanceof OutdatedPermit, !permits.held(reader)]).toEqual([
      isOutdated,
      isOutdated,
    ])
  }
})

test('a wallet that signs with another account gets no permit', async () => {
  const request = ({ params }: Json) => someone().signTypedData(JSON.parse(params[1]))
  const permits = new Permits(createClient({ transport: custom({ request }) }), NETWORK, finalBlock)
  await expect(permits.sign(parseAccount(someone().address))).rejects.toThrow(RequestRejectedError)
})

test('many reads share calls, each has its own outcome, and a call ends with its last read', async () => {
  const sizes: number[] = []
  let open = 0
  const url = await serve(async (request, response) => {
    const { reads } = ((await json(request)) as Json).ask.direct
    sizes.push(reads.length)
    open++
    response.on('close', () => open--)
    for (const [read, { handles }] of [...reads.entries()].reverse()) {
      const answers = [{ ciphertexts: [toHex(Number(handles[0]), { size: 2 })], shares: [] }]
      const line =
        handles[0] % 50 === 20 ? { error: 'denied', message: '' } : { stage: 'ready', answers }
      response.write(`${JSON.stringify({ read, ...line })}\n`)
    }
  })
  const [outbox, gateway] = [new Outbox(), new Gateway(url, new AbortController().signal)]
  const outcome = async (number: number) => {
    for await (const { answers } of outbox.decrypt(gateway, TERMS, readOf(number)))
      return Number(answers[0]?.ciphertexts[0])
    return undefined
  }
  const outcomes = await Promise.all(times(300, (i) => outcome(i).catch(({ problem }) => problem)))
  expect(outcomes).toEqual(times(300, (i) => (i % 50 === 20 ? 'denied' : i)))
  expect(sizes.sort((a, b) => a - b)).toEqual([...times(8, () => 1), 36, 64, 64, 64, 64])
  await expect.poll(() => open).toBe(0)
})

test('an urgent value has a call of its own, however many reads are open', async () => {
  const sizes: number[] = []
  const url = await serve(async (request, response) => {
    sizes.push(((await json(request)) as Json).ask.direct.reads.length)
    response.end()
  })
  const [outbox, gateway] = [new Outbox(), new Gateway(url, new AbortController().signal)]
  await Promise.all(times(20, (i) => outbox.decrypt(gateway, TERMS, readOf(i), 'urgent').next()))
  expect(sizes).toEqual(times(20, () => 1))
})

test('a call that fails ends each of its reads', async () => {
  const url = await serve((_, response) => response.writeHead(503, { 'retry-after': '7' }).end())
  const [outbox, gateway] = [new Outbox(), new Gateway(url, new AbortController().signal)]
  const failure = (i: number) =>
    outbox
      .decrypt(gateway, TERMS, readOf(i))
      .next()
      .catch(({ retryAfterMs }) => retryAfterMs)
  expect(await Promise.all(times(20, failure))).toEqual(times(20, () => 7000))
})
