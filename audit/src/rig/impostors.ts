/**
 * Liars. Each takes over the port and the key of a node that was killed, learns the truth from an
 * honest node, and twists it.
 */

import { randomBytes } from 'node:crypto'
import { createServer, type Http2Session } from 'node:http2'
import { buffer } from 'node:stream/consumers'
import { ristretto255 } from '@noble/curves/ed25519.js'
import { type Hex, hashTypedData } from 'viem'
import { foldedLimbsOf, limbsOf, rootOf, typed } from '../formats.ts'
import type { RunRecord, Vote } from '../record.ts'
import { seal } from '../sealing.ts'
import { hex, must, range, sha256, unhex } from '../util.ts'
import {
  type Answer,
  type Asked,
  askManifest,
  type Call,
  calls,
  decode,
  encode,
  post,
} from '../wire.ts'
import type { Member } from './cluster.ts'
import { accountOf } from './identity.ts'

type Twist = [path: string, twist: (question: Buffer, truth: Buffer) => Promise<Buffer>]
/** Stopping it tells how many calls it answered. */
export type Impostor = { stop(): Promise<number> }
export type Seat = Pick<Member, 'dir' | 'host' | 'port' | 'url' | 'index'>

const on = <A, R>(call: Call<A, R>, twist: (truth: R, question: A) => R | Promise<R>): Twist => [
  call.path,
  async (question, truth) =>
    encode(call.reply, await twist(decode(call.reply, truth), decode(call.ask, question))),
]

/** It speaks only HTTP/2, as nodes do, so the audit's own calls never take it for the real node. */
function impersonate(seat: Seat, source: Seat, twists: Twist[]): Impostor {
  const sessions = new Set<Http2Session>()
  let twisted = 0
  const server = createServer(async (request, response) => {
    try {
      const question = await buffer(request)
      const truth = await post(source.url + request.url, question)
      const twist = twists.find(([path]) => path === request.url)?.[1]
      response.end(twist ? await twist(question, truth) : truth)
      twisted++
    } catch {
      if (!response.stream.destroyed) response.writeHead(503).end()
    }
  })
  server.on('session', (session) => sessions.add(session)).listen(seat.port, seat.host)
  return {
    async stop() {
      server.close()
      for (const session of sessions) session.destroy()
      return twisted
    },
  }
}

const POINT = Buffer.from(ristretto255.Point.BASE.toBytes())

/** A well-formed ciphertext of the right width, with 1 in every limb. All liars agree on it. */
const falseBytes = (handle: Hex) =>
  Buffer.concat(range(limbsOf(handle)).flatMap(() => [Buffer.alloc(32), POINT]))
const falseVote = ({ handle }: { handle: Hex }) => ({
  handle,
  digest: hex(sha256(falseBytes(handle))),
})

/**
 * - `collude` signs false votes and roots, and serves bytes, manifests and proofs that fit them.
 * - `bait` signs true votes, so that it is asked for bytes, manifests and proofs, which are false.
 * - `echo` signs nothing, and passes an honest operator's signatures off as its own.
 */
export type Manner = 'collude' | 'bait' | 'echo'

export function lyingOperator(
  network: RunRecord['network'],
  seat: Seat,
  source: Seat,
  manner: Manner,
) {
  if (manner === 'echo') return impersonate(seat, source, [])
  const account = accountOf(seat.dir)
  const sign = async ({ votes: truth }: { votes: Vote[] }) => {
    const votes = manner === 'collude' ? truth.map(falseVote) : truth
    const hash = hex(
      sha256(...votes.flatMap(({ handle, digest }) => [unhex(handle), unhex(digest)])),
    )
    return { votes, signature: await account.signTypedData(typed(network, 'Votes', { hash })) }
  }
  const endorse = async ({ batch }: { batch: number }) => {
    const root = rootOf(must(await askManifest(source.url, batch)).map(falseVote))
    const message = typed(network, 'Checkpoint', { batch: BigInt(batch), root })
    return { batch, root, signature: await account.signTypedData(message) }
  }
  const endorsed = new Map<number, ReturnType<typeof endorse>>()
  const endorseOnce = (truth: { batch: number }) =>
    must(endorsed.get(truth.batch) ?? endorsed.set(truth.batch, endorse(truth)).get(truth.batch))
  return impersonate(seat, source, [
    on(calls.feed, async (feed) => ({
      cursor: feed.cursor,
      batches: feed.batches.length
        ? [await sign({ votes: feed.batches.flatMap(({ votes }) => votes) })]
        : [],
    })),
    on(calls.votes, sign),
    on(calls.ciphertexts, (_, handles) => handles.map((handle) => hex(falseBytes(handle)))),
    on(calls.manifest, (page) => page && { ...page, votes: page.votes.map(falseVote) }),
    on(calls.endorsements, (truth) => Promise.all(truth.map(endorseOnce))),
    on(calls.proofs, (proofs, handles) =>
      proofs.map(
        (proof, i) => proof && { ...proof, digest: falseVote({ handle: must(handles[i]) }).digest },
      ),
    ),
  ])
}

/** Its shares are well formed, sealed to the reader and signed. Only their proofs are wrong. */
export function lyingKeyNode(
  { network }: RunRecord,
  seat: Seat,
  source: Seat,
  asked: Map<Hex, Asked>,
) {
  const account = accountOf(seat.dir)
  const forge = async (
    request: Hex,
    { handles, publicKey, isFolded }: Asked,
    { block, ciphertexts }: Answer,
  ) => {
    const left = (handle: Hex) => limbsOf(handle) + 1 - (isFolded ? foldedLimbsOf(handle) : 1)
    const points = handles.reduce((count, handle) => count + left(handle), 2)
    const share = [...range(points).map(() => POINT), randomBytes(31), Buffer.of(0)]
    const sealed = seal(publicKey, request, seat.index, Buffer.concat(share))
    const contents = hex(sha256(...[...ciphertexts, sealed].map((part) => sha256(unhex(part)))))
    const signature = await account.signTypedData(
      typed(network, 'Answer', { request, block: BigInt(block), contents }),
    )
    return { block, ciphertexts, sealed, signature }
  }
  return impersonate(seat, source, [
    on(calls.shares, (states, { requests }) =>
      Promise.all(
        states.map((state, i) => {
          const { id } = must(requests[i])
          return typeof state === 'string' ? 'unknown' : forge(id, must(asked.get(id)), state)
        }),
      ),
    ),
    on(calls.direct, (states, { requests }) =>
      Promise.all(
        states.map((state, i) => {
          if (typeof state === 'string') return 'not allowed'
          const request = must(requests[i])
          return forge(hashTypedData(typed(network, 'Request', request)), request, state)
        }),
      ),
    ),
  ])
}
