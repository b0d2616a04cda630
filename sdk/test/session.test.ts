/** What a gateway can see of a read. Its answers are stand-ins, and the vectors' shares are opened instead. */

import { readFileSync } from 'node:fs'
import { inspect } from 'node:util'
import { type Hex, hexToBytes, toHex, zeroAddress } from 'viem'
import { expect, onTestFinished, test, vi } from 'vitest'
import type { UnsealJob } from '../src/cipher/answer.ts'
import { valueOfLimbs } from '../src/cipher/carries.ts'
import { type OpenJob, shareLength } from '../src/cipher/share.ts'
import type { Context } from '../src/context.ts'
import { type Engine, inlineEngine, workerEngine } from '../src/engine.ts'
import { GatewayRanking } from '../src/gateway/ranking.ts'
import { ReadLimiter } from '../src/gateway/read-limiter.ts'
import { Wait } from '../src/gateway/wait.ts'
import { shapeOf } from '../src/handle.ts'
import type { Query } from '../src/request.ts'
import { DecryptSession } from '../src/session.ts'
import { type Json, serve } from './support/fronts.ts'

const vectors: {
  public_keys: Hex
  decryption: {
    request_id: Hex
    handles: { handle: Hex; ciphertext: Hex; folded_limbs: number; value: string }[]
    answers: { key_node: number; share: Hex }[]
  }
} = JSON.parse(readFileSync(new URL('../../vectors/cipher.json', import.meta.url), 'utf8'))

const { request_id: id, handles, answers } = vectors.decryption
const OPEN_JOB: OpenJob = {
  publicKeys: hexToBytes(vectors.public_keys),
  requestId: hexToBytes(id),
  subjects: handles.map(({ handle, ciphertext, folded_limbs }) => ({
    handle: hexToBytes(handle),
    bound: shapeOf(handle).bound,
    ciphertext: hexToBytes(ciphertext),
    foldedLimbs: folded_limbs,
  })),
  shares: answers.map(({ key_node, share }) => ({ keyNode: key_node, bytes: hexToBytes(share) })),
}
const HANDLE = `0x${'ab'.repeat(25)}010000000000ff`
const GROUP = {
  ciphertexts: [toHex(0, { size: 64 })],
  shares: answers.map(({ key_node }) => ({
    key_node,
    epoch: 0,
    key: { key: id, signature: '0x' },
    sealed: '0x',
  })),
}
const READY = `${JSON.stringify({ stage: 'ready', answers: [GROUP] })}\n`

const standIn = async (...[name, job]: Parameters<Engine>) =>
  name === 'openAnswers'
    ? (job as UnsealJob).answers.map(() => ({ share: new Uint8Array(shareLength(1)) }))
    : inlineEngine(name, (name === 'openShares' ? OPEN_JOB : job) as never)

const TIMEOUT_MS = 240_000

function read(urls: string[], parts: object) {
  const context = {
    network: {
      chainId: 1,
      contracts: { decryption: zeroAddress },
    },
    gateways: new GatewayRanking(urls),
    reads: new ReadLimiter(2),
    liars: new Set(),
    epochs: {
      newest: {
        number: 0,
        keyNodes: Array(13).fill(zeroAddress),
        threshold: 9,
        publicKeys: OPEN_JOB.publicKeys,
      },
      reach: async () => {},
    },
    ...parts,
  } as unknown as Context
  const request = {
    id,
    read: { handles: [HANDLE], fold: 'high' },
    key: { channels: new Map() },
    way: { request: {} },
  } as unknown as Query
  return Wait.run({ timeoutMs: TIMEOUT_MS }, (wait) =>
    new DecryptSession(context, wait, request, { report: () => {} }).run(),
  )
}

test('the reader hangs up on every gateway before it decodes', async () => {
  let [calls, hangUps] = [0, 0]
  const url = await serve(async (_, response) => {
    response.on('close', () => hangUps++)
    if (++calls < 2) return
    response.write(READY)
  })

  // Whichever job finds the vectors' 70,000 does not end until both gateways have seen the reader go.
  let decodings = 0
  const engine = async (...[name, job]: Parameters<Engine>) => {
    const result = await standIn(name, job)
    if (inspect(result, { depth: null }).includes(' 70000n ')) {
      decodings++
      await expect.poll(() => hangUps).toBe(2)
    }
    return result
  }
  const limbs = await read([url, url], { engine })
  expect(limbs.map(valueOfLimbs)).toEqual(handles.map(({ value }) => BigInt(value)))
  expect({ calls, decodings }).toEqual({ calls: 2, decodings: 1 })
})

test("a gateway is not called silent because the reader's own thread was busy", async () => {
  const url = await serve(async (_, response) => {
    response.write(READY)
    // As another read does, which decodes a large bound on this thread.
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 10_500)
  })
  const faults: unknown[] = []
  await read([url], { engine: standIn, onFault: (fault: unknown) => faults.push(fault) })
  expect(faults).toEqual([])
})

test('a gateway is not called silent while the ledger is asked about its refusal', async () => {
  let calls = 0
  const url = await serve(async (_, response) => {
    if (++calls > 1) return void response.write(READY)
    response.writeHead(403).end(JSON.stringify({ error: 'denied', message: '' }))
  })
  // The ledger takes a minute to fail.
  vi.useFakeTimers({ toFake: ['setInterval', 'clearInterval'] })
  onTestFinished(() => void vi.useRealTimers())
  const request = vi.fn(async () => {
    vi.advanceTimersByTime(60_000)
    throw new Error('the disk is busy')
  })
  const onFault = vi.fn()
  await read([url], { engine: standIn, ledger: { request }, onFault })
  expect(request).toHaveBeenCalled()
  expect(onFault).not.toHaveBeenCalled()
})

test("a decoding that outlasts the time-out on a page's thread still gives its values", async () => {
  const timers = vi.spyOn(globalThis, 'setTimeout')
  onTestFinished(() => timers.mockRestore())
  const spawn = () => {
    const worker = new EventTarget()
    const postMessage = async ({ id, name, argument }: Json) => {
      if (name === 'decodeLimbs') {
        const [giveUp] = timers.mock.calls.find(([, ms]) => ms === TIMEOUT_MS) as Json
        giveUp()
      }
      const result = await standIn(name, argument)
      worker.dispatchEvent(new MessageEvent('message', { data: { id, result } }))
    }
    return Object.assign(worker, { postMessage: (job: Json) => setImmediate(postMessage, job) })
  }
  const url = await serve(async (_, response) => void response.write(READY))
  const limbs = await read([url], { engine: workerEngine(spawn as never, 1) })
  expect(limbs.map(valueOfLimbs)).toEqual(handles.map(({ value }) => BigInt(value)))
})
