/** Honest users: the SDK as it ships, with a tap on all that it says to gateways and hears back. */

import { AsyncLocalStorage } from 'node:async_hooks'
import { MessageChannel, Worker } from 'node:worker_threads'
import { ristretto255 } from '@noble/curves/ed25519.js'
import { ledgerChain, type Network, veilActions, workerEngine } from '@veilpay/sdk'
import {
  type Account,
  type Address,
  createPublicClient,
  type Hex,
  hashTypedData,
  http,
  keccak256,
} from 'viem'
import { KEY_NODES, THRESHOLD, typed } from '../formats.ts'
import { now, type Read, type RunRecord } from '../record.ts'
import { type Dice, hex, lower, must, sha256, unhex } from '../util.ts'
import type { Asked, SignedRequest } from '../wire.ts'
import { encodingOf, type Line, type Update } from './frames.ts'

/** Longer than any outage that the audit causes. A read that takes longer is a violation. */
const PATIENCE_MS = 150_000
/** One call in so many asks for no encoding, as a client of the first release does. */
const JSON_EVERY = 4

export const engineOf = (script: string) =>
  workerEngine(() => {
    const { port1, port2: port } = new MessageChannel()
    new Worker(new URL(script, import.meta.url), {
      workerData: { port },
      transferList: [port],
    })
    return port1 as never
  }, 4)

const engine = engineOf('./cipher-thread.js')

function plusOne(ciphertext: Hex) {
  const { Point } = ristretto255
  const bytes = unhex(ciphertext)
  bytes.set(Point.fromBytes(bytes.subarray(32, 64)).add(Point.BASE).toBytes(), 32)
  return hex(bytes)
}

export class Readers {
  /** What each request says, its one-time key included. All of that is public. */
  readonly asked = new Map<Hex, Asked>()
  onSigned: (request: Hex, signed: SignedRequest) => void = () => {}
  onInclusion: (request: Hex, block: number) => void = () => {}
  /** The replies of these gateways are twisted before the SDK sees them. */
  tampering?: { urls: string[]; dice: Dice }
  #otherAnswers: Update['answers'] = []
  readonly #clients
  readonly #reading = new AsyncLocalStorage<Read>()

  constructor(
    private readonly record: RunRecord,
    network: Network,
  ) {
    this.#clients = network.gateways.map((_, firstGateway) =>
      createPublicClient({ chain: ledgerChain(network), transport: http() }).extend(
        veilActions({
          network,
          engine,
          firstGateway,
          onFault: ({ role, index }) => {
            if (role !== 'keyNode') return
            record.accused.push(`keynode-${index}`)
            must(this.#reading.getStore()).accusedMs ??= now()
          },
        }),
      ),
    )
    const untapped = fetch
    let calls = 0
    globalThis.fetch = (url, options) => {
      const read = this.#reading.getStore()
      if (!read || !`${url}`.endsWith('/v1/decrypt')) return untapped(url, options)
      const headers = new Headers(options?.headers)
      if (++calls % JSON_EVERY === 0) headers.delete('accept')
      return this.#tap(read, must(options), untapped(url, { ...options, headers }))
    }
  }

  async encrypt(value: bigint, limbs: number, sender: Address) {
    const client = must(this.#clients[this.record.inputs.length % this.#clients.length])
    const made = await client.encryptInput({
      app: this.record.network.contracts.probe,
      value,
      limbs,
      sender,
    })
    this.record.inputs.push({
      hash: keccak256(made.input),
      sender: lower(sender),
      limbs,
      value: `${value}`,
    })
    this.record.fresh.push({ handle: made.handle, ms: now() })
    return made
  }

  async read(account: Account | 'anyone', handles: Hex[], expect: Read['expect']): Promise<Read> {
    const reader = account === 'anyone' ? account : lower(account.address)
    const read: Read = { reader, handles, expect, startMs: now() }
    const client = must(this.#clients[this.record.reads.push(read) % this.#clients.length])
    await this.#reading.run(read, async () => {
      try {
        if (account === 'anyone') {
          const { value, signatures } = await client.decryptPublic({
            handle: must(handles[0]),
            timeoutMs: PATIENCE_MS,
          })
          Object.assign(read, { values: [`${value}`], signatures })
        } else {
          read.values = (await client.decrypt({ handles, account, timeoutMs: PATIENCE_MS })).map(
            String,
          )
        }
      } catch (error) {
        const { name, message } = error as Error
        const isDenial = name === 'AccessDeniedError' || name === 'NotPublicError'
        read.error = isDenial ? 'denied' : `${name}: ${message.split('\n')[0]}`
      }
    })
    read.endMs = now()
    return read
  }

  async #tap(read: Read, { body: sent, signal }: RequestInit, pending: Promise<Response>) {
    const { signature, ...call } = JSON.parse(`${sent}`)
    const { reader, handles, public_key: publicKey, expiry, grants, via, fold } = call.request
    const [viaLedger, isFolded] = [via === 'ledger', fold === 'high']
    const message = {
      reader,
      handles,
      publicKey,
      expiry: BigInt(expiry),
      grants,
      viaLedger,
      isFolded,
    }
    // A read that was denied for want of its lists is signed again, and has another id from then on.
    const request = hashTypedData(typed(this.record.network, 'Request', message))
    read.request = request
    this.record.requests[request] ??= { reader: lower(reader), handles, ms: now(), valid: true }
    this.asked.set(request, message)
    this.onSigned(request, { ...message, signature })

    const response = await pending
    if (!response.ok) return response
    const encoding = encodingOf(response)
    const lines = encoding.read(must(response.body), signal ?? undefined)
    const handed = new Set<number>()
    const pass = (truth: Line) => {
      const line = this.#hear(request, response.url, truth)
      const shares =
        line === truth && 'answers' in truth ? truth.answers.flatMap(({ shares }) => shares) : []
      for (const { key_node } of shares) handed.add(key_node)
      if (handed.size >= THRESHOLD) read.enoughMs ??= now()
      return line
    }
    const first = await lines.next()
    const opening = first.done ? undefined : pass(first.value)
    if (opening && 'error' in opening) {
      await lines.return()
      return Response.json(opening, { status: 403 })
    }
    // Lines are recorded as they come, however slowly the SDK reads them.
    const body = new ReadableStream({
      async start(body) {
        const send = (line: Line) => body.enqueue(encoding.write(line))
        if (opening) send(opening)
        for await (const truth of lines) send(pass(truth))
        body.close()
      },
    })
    return new Response(body, response)
  }

  /** Records one line, and returns what the SDK is to see in its place. */
  #hear(request: Hex, url: string, truth: Line): Line {
    if ('error' in truth) return truth
    const { answers, block } = truth
    if (block) this.onInclusion(request, block)
    for (const { ciphertexts, shares } of answers) {
      const digests = ciphertexts.map((bytes) => hex(sha256(unhex(bytes))))
      for (const { key_node: keyNode, block, epoch } of shares)
        this.record.releases.push({
          request,
          keyNode,
          way: 'either',
          block,
          epoch,
          digests,
          ms: now(),
        })
    }
    const isTwisted = this.tampering?.urls.some((gateway) => url.startsWith(gateway))
    const line = isTwisted ? this.#twist(structuredClone(truth)) : truth
    if (answers.length > 0) this.#otherAnswers = answers
    return line
  }

  /** A false denial, a stall, another request's answers, a shifted value, or shares under other names. */
  #twist(truth: Update): Line {
    const lie = must(this.tampering).dice.below(5)
    if (lie < 3 || truth.answers.length > 0) this.record.tamperedReplies++
    if (lie === 0) return { error: 'denied', message: 'no' }
    if (lie === 1) return { ...truth, stage: 'computing', answers: [] }
    if (lie === 2) return { ...truth, stage: 'ready', answers: this.#otherAnswers }
    for (const group of truth.answers)
      if (lie === 3) group.ciphertexts = group.ciphertexts.map(plusOne)
      else for (const share of group.shares) share.key_node = (share.key_node + 1) % KEY_NODES
    return truth
  }
}
