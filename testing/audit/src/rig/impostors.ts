/**
 * Liars. Each takes over the port and the key of a node that was killed, learns the truth from an
 * honest node, and twists it.
 */

import { randomBytes } from 'node:crypto'
import { createServer as createHttp1Server, type IncomingMessage } from 'node:http'
import { createServer as createHttp2Server } from 'node:http2'
import { createServer, type Socket } from 'node:net'
import { buffer } from 'node:stream/consumers'
import { ristretto255, x25519 } from '@noble/curves/ed25519.js'
import type { Hex } from 'viem'
import { type WebSocket, WebSocketServer } from 'ws'
import { foldedLimbsOf, idOf, limbsOf, listVote, readingOf, rootOf, typed } from '../formats.ts'
import type { RunRecord, Vote } from '../record.ts'
import { seal } from '../sealing.ts'
import { AUDIT_AGENT, accept } from '../stream.ts'
import { hex, must, range, sha256, sleep, unhex } from '../util.ts'
import {
  ask,
  askedOf,
  askManifest,
  type Call,
  calls,
  decode,
  encode,
  post,
  type SignedVotes,
  streams,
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
function impersonate(
  seat: Seat,
  source: Seat,
  twists: Twist[],
  serve: Serve,
  credential?: string,
): Impostor {
  const sockets = new Set<Socket>()
  let twisted = 0
  const forCalls = createHttp2Server(async (request, response) => {
    try {
      const question = await buffer(request)
      const truth = await post(source.url + request.url, question, credential)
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
  sign: (truth: SignedVotes, lists: Hex[][]) => Promise<SignedVotes>,
): Serve {
  const subscribers = new Set<{ owed: Map<Hex, Hex[]>; push: (votes: SignedVotes) => void }>()
  const round = async () => {
    const lists = [...new Map([...subscribers].flatMap(({ owed }) => [...owed])).values()]
    if (lists.length === 0) return
    const truth = await ask(source.url, calls.votes, [...new Set(lists.flat())].slice(-MAX_ASK))
    const signed = await sign(truth, lists)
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
      stream.send(votes)
      count()
    }
    const subscriber = { owed: new Map<Hex, Hex[]>(), push }
    subscribers.add(subscriber)
    stream.closed.then(() => subscribers.delete(subscriber))
    stream.onMessage = ({ add }) => {
      for (const list of add) subscriber.owed.set(listVote(list, []).handle, list)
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
    const echo = pushResults(source, async (truth) => truth)
    return impersonate(seat, source, [], echo)
  }
  const account = accountOf(seat.dir)
  const sign = async (
    { votes: truth }: { votes: Vote[] },
    lists = truth.map(({ handle }) => [handle]),
  ) => {
    const told = manner === 'collude' ? truth.map(falseVote) : truth
    const digests = new Map(told.map(({ handle, digest }) => [handle, digest]))
    const votes = lists
      .filter((list) => list.every((handle) => digests.has(handle)))
      .map((list) =>
        listVote(
          list,
          list.map((handle) => must(digests.get(handle))),
        ),
      )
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
    on(calls.votes, (truth) => sign(truth)),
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
  return impersonate(seat, source, twists, pushResults(source, sign))
}

/**
 * It says that one read in four is not allowed, and answers the others. Its shares are well formed, and are sealed
 * to the reader under a key that it has signed. Only their proofs are wrong.
 */
export function lyingKeyNode(
  network: RunRecord['network'],
  seat: Seat,
  source: Seat,
  credential: string,
  onForged: (id: Hex) => void,
) {
  const own = x25519.keygen()
  const signing = accountOf(seat.dir).signTypedData(
    typed(network, 'AnswerKey', { key: hex(own.publicKey) }),
  )
  const twist = on(calls.shares, async (truth, { asks }) => {
    const answers = truth.answers.map((answer, i) => {
      const { warrant, ciphertexts } = must(asks[i])
      const [id, asked] = [idOf(network, warrant), askedOf(warrant)]
      if (!answer.ok || BigInt(id) % 4n === 0n) return { refused: 'NotAllowed' as const }
      const left = (handle: Hex) =>
        limbsOf(handle) + 1 - (asked.isFolded ? foldedLimbsOf(handle) : 1)
      const points = asked.handles.reduce((count, handle) => count + left(handle), 2)
      const share = Buffer.concat([
        ...range(points).map(() => POINT),
        randomBytes(31),
        Buffer.of(0),
      ])
      const reading = readingOf(must(network.publicKeys[truth.epoch]), id, asked, ciphertexts)
      onForged(id)
      return { ok: hex(seal(own, unhex(asked.publicKey), reading, seat.index, share)) }
    })
    return { ...truth, key: { key: hex(own.publicKey), signature: await signing }, answers }
  })
  return impersonate(seat, source, [twist], (socket) => socket.close(), credential)
}
