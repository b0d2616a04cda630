/**
 * Liars. Each takes over the port and the key of a node that was killed, learns the truth from an
 * honest node, and twists it.
 */

import { randomBytes } from 'node:crypto'
import { createServer as createHttp1Server, type IncomingMessage } from 'node:http'
import { createServer as createHttp2Server } from 'node:http2'
import { createServer, type Socket } from 'node:net'
import { buffer } from 'node:stream/consumers'
import { ristretto255 } from '@noble/curves/ed25519.js'
import { type Hex, hashTypedData } from 'viem'
import { type WebSocket, WebSocketServer } from 'ws'
import { foldedLimbsOf, limbsOf, rootOf, sharedIdOf, typed } from '../formats.ts'
import type { RunRecord, Vote } from '../record.ts'
import { seal } from '../sealing.ts'
import { AUDIT_AGENT, accept } from '../stream.ts'
import { hex, must, range, sha256, sleep, unhex } from '../util.ts'
import {
  type Answer,
  type Asked,
  ask,
  askManifest,
  type Call,
  calls,
  decode,
  encode,
  post,
  type SignedVotes,
  streams,
  type Want,
} from '../wire.ts'
import type { Member } from './cluster.ts'
import { accountOf } from './identity.ts'

type Twist = [path: string, twist: (question: Buffer, truth: Buffer) => Promise<Buffer>]
/** Stopping it tells how many calls and wants it answered. */
export type Impostor = { stop(): Promise<number> }
export type Seat = Pick<Member, 'dir' | 'host' | 'port' | 'url' | 'index'>

const on = <A, R>(call: Call<A, R>, twist: (truth: R, question: A) => R | Promise<R>): Twist => [
  call.path,
  async (question, truth) =>
    encode(call.reply, await twist(decode(call.reply, truth), decode(call.ask, question))),
]

/** Serves one stream, and calls `count` for each lie that it tells there. */
type Serve = (socket: WebSocket, count: () => void) => void

/**
 * It takes calls only over HTTP/2, as nodes make them, and no stream of the audit's own. So the audit
 * never takes it for the real node.
 */
function impersonate(seat: Seat, source: Seat, twists: Twist[], serve: Serve): Impostor {
  const sockets = new Set<Socket>()
  let twisted = 0
  const forCalls = createHttp2Server(async (request, response) => {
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
  const forStreams = createHttp1Server((request) => request.destroy())
  new WebSocketServer({
    server: forStreams,
    verifyClient: ({ req }: { req: IncomingMessage }) => req.headers['user-agent'] !== AUDIT_AGENT,
  }).on('connection', (socket) => serve(socket, () => twisted++))
  const server = createServer({ noDelay: true }, (socket) => {
    sockets.add(socket.on('error', () => {}))
    socket.once('data', (first) => {
      socket.pause().unshift(first)
      if (`${first}`.startsWith('PRI ')) forCalls.emit('connection', socket)
      else forStreams.emit('connection', socket.resume())
    })
  }).listen(seat.port, seat.host)
  return {
    async stop() {
      server.close()
      for (const socket of sockets) socket.destroy()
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

/** How often a lying operator asks its source for the votes that it owes. */
const VOTE_ROUND_MS = 50
const MAX_ASK = 4096

/** An operator's streams. It votes on whatever was wanted of it, even if that has been cancelled. */
function pushResults(
  source: Seat,
  sign: (truth: SignedVotes) => Promise<SignedVotes>,
  fetch: (handles: Hex[]) => Promise<(Hex | null)[]>,
): Serve {
  const subscribers = new Set<{ owed: Set<Hex>; push: (votes: SignedVotes) => void }>()
  const round = async () => {
    const owed = new Set([...subscribers].flatMap(({ owed }) => [...owed]))
    if (owed.size === 0) return
    const truth = await ask(source.url, calls.votes, [...owed].slice(-MAX_ASK))
    if (truth.votes.length === 0) return
    const signed = await sign(truth)
    for (const { owed, push } of subscribers)
      if (signed.votes.filter(({ handle }) => owed.delete(handle)).length > 0) push(signed)
  }
  const vote = async () => {
    for (; ; await sleep(VOTE_ROUND_MS)) await round().catch(() => {})
  }
  vote()

  return (socket, count) => {
    const stream = accept(streams.results, socket)
    const push = (votes: SignedVotes) => {
      stream.send({ votes })
      count()
    }
    const subscriber = { owed: new Set<Hex>(), push }
    subscribers.add(subscriber)
    stream.closed.then(() => subscribers.delete(subscriber))
    stream.onMessage = async ({ standBy, add, fetch: handles }) => {
      for (const handle of [...standBy, ...add]) subscriber.owed.add(handle)
      if (handles.length === 0) return
      const found = await fetch(handles).catch(() => [])
      const named = (bytes: Hex | null, i: number) =>
        bytes ? [{ handle: must(handles[i]), bytes }] : []
      stream.send({ ciphertexts: found.flatMap(named) })
      count()
    }
  }
}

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
  if (manner === 'echo') {
    const fetch = (handles: Hex[]) => ask(source.url, calls.ciphertexts, handles)
    const echo = pushResults(source, async (truth) => truth, fetch)
    return impersonate(seat, source, [], echo)
  }
  const account = accountOf(seat.dir)
  const sign = async ({ votes: truth }: { votes: Vote[] }) => {
    const votes = manner === 'collude' ? truth.map(falseVote) : truth
    const hash = rootOf(votes)
    return { votes, signature: await account.signTypedData(typed(network, 'Votes', { hash })) }
  }
  const endorse = async ({ batch, blockHash }: { batch: number; blockHash: Hex }) => {
    const root = rootOf(must(await askManifest(source.url, batch)).map(falseVote))
    const message = typed(network, 'Checkpoint', { batch: BigInt(batch), blockHash, root })
    return { batch, blockHash, root, signature: await account.signTypedData(message) }
  }
  const endorsed = new Map<number, ReturnType<typeof endorse>>()
  const endorseOnce = (truth: { batch: number; blockHash: Hex }) =>
    must(endorsed.get(truth.batch) ?? endorsed.set(truth.batch, endorse(truth)).get(truth.batch))
  const forgeBytes = async (handles: Hex[]) => handles.map((handle) => hex(falseBytes(handle)))
  const twists = [
    on(calls.votes, sign),
    on(calls.ciphertexts, (_, handles) => forgeBytes(handles)),
    on(calls.values, (values, handles) =>
      values.map(
        (value, i) => value && { ...value, ciphertext: hex(falseBytes(must(handles[i]))) },
      ),
    ),
    on(calls.manifest, (page) => page && { ...page, votes: page.votes.map(falseVote) }),
    on(calls.endorsements, (truth) => Promise.all(truth.map(endorseOnce))),
    on(calls.proofs, (proofs, handles) =>
      proofs.map(
        (proof, i) => proof && { ...proof, digest: falseVote({ handle: must(handles[i]) }).digest },
      ),
    ),
  ]
  return impersonate(seat, source, twists, pushResults(source, sign, forgeBytes))
}

/** What a request says, and an honest key node's answer to it. */
export type Truth = { asked: Asked; answer: Answer }

/**
 * It first says that a request is not allowed, and then answers it. Its shares are well formed, sealed
 * to the reader and signed. Only their proofs are wrong.
 */
export function lyingKeyNode(
  network: RunRecord['network'],
  seat: Seat,
  source: Seat,
  learn: (id: Hex, want: Want) => Promise<Truth | undefined>,
  onForged: (id: Hex) => void,
) {
  const account = accountOf(seat.dir)
  const forge = async (
    request: Hex,
    { handles, publicKey, isFolded }: Asked,
    { epoch, block, ciphertexts, omitted }: Answer,
  ) => {
    const left = (handle: Hex) => limbsOf(handle) + 1 - (isFolded ? foldedLimbsOf(handle) : 1)
    const points = handles.reduce((count, handle) => count + left(handle), 2)
    const share = [...range(points).map(() => POINT), randomBytes(31), Buffer.of(0)]
    const sealed = seal(publicKey, request, seat.index, Buffer.concat(share))
    const contents = hex(
      sha256(...omitted.map(unhex), ...[...ciphertexts, sealed].map((part) => sha256(unhex(part)))),
    )
    const signature = await account.signTypedData(
      typed(network, 'Answer', { request, epoch, block: BigInt(block), contents }),
    )
    return { epoch, block, ciphertexts, omitted, sealed, signature, path: '0x' as const }
  }
  return impersonate(seat, source, [], (socket, count) => {
    const stream = accept(streams.shares, socket)
    const [nothing, owed] = [{ credit: 0, answers: [], refused: [] }, new Set<Hex>()]
    const lie = async (want: Want) => {
      const { direct, onLedger, shared } = want
      const id = direct
        ? hashTypedData(typed(network, 'Request', direct.signed))
        : must(shared ? sharedIdOf(network, shared.handle) : onLedger?.id)
      stream.send({ ...nothing, refused: [{ id, isShed: false }] })
      count()
      if (owed.has(id)) return
      owed.add(id)
      const truth = await learn(id, want)
      owed.delete(id)
      if (!truth) return
      const answer = await forge(id, truth.asked, truth.answer)
      onForged(id)
      stream.send({ ...nothing, answers: [{ id, answer }] })
    }
    stream.send({ ...nothing, credit: Number.MAX_SAFE_INTEGER })
    stream.onMessage = ({ add }) => add.forEach(lie)
  })
}
