/**
 * Each liar has a thread of its own. A lying operator signs for thirteen key nodes at once, and a lying key node
 * seals and signs for every read. On the audit's main thread that work would hold up the readers who are to name them.
 */

import { once } from 'node:events'
import { isMainThread, parentPort, Worker, workerData } from 'node:worker_threads'
import type { Hex } from 'viem'
import { ShareStream } from '../clients/share-stream.ts'
import type { RunRecord } from '../record.ts'
import { must } from '../util.ts'
import type { Asked, Want } from '../wire.ts'
import type { Member } from './cluster.ts'
import { accountOf, credentialOf } from './identity.ts'
import {
  type Impostor,
  lyingKeyNode,
  lyingOperator,
  type Manner,
  type Seat,
  type Truth,
} from './impostors.ts'

/** A key node has no manner. */
type Part = [network: RunRecord['network'], seat: Seat, source: Seat, manner?: Manner]
type Question = { turn: number; id: Hex; want: Want }
type FromLiar = { question?: Question; forged?: { id: Hex; epochMs: number }; twisted?: number }
type ToLiar = 'stop' | { turn: number; truth?: Truth }

const seatOf = ({ dir, host, port, url, index }: Member): Seat => ({ dir, host, port, url, index })

/** Returns once it is lying. */
async function start(part: Part, hear?: (message: FromLiar, worker: Worker) => void) {
  const worker = new Worker(new URL(import.meta.url), { workerData: part })
  const twisted = new Promise<number>((resolve) =>
    worker.on('message', (message: FromLiar) =>
      message.twisted === undefined ? hear?.(message, worker) : resolve(message.twisted),
    ),
  )
  await once(worker, 'message')
  return {
    stop() {
      worker.postMessage('stop' satisfies ToLiar)
      return twisted.finally(() => worker.terminate())
    },
  } satisfies Impostor
}

export const startLiar = ({ network }: RunRecord, seat: Member, source: Member, manner: Manner) =>
  start([network, seatOf(seat), seatOf(source), manner])

/** They learn the truth on one stream, and as `gateway`, so that no stranger's budget slows them. */
export async function startLyingKeyNodes(
  record: RunRecord,
  seats: Member[],
  source: Member,
  gateway: Member,
  asked: Map<Hex, Asked>,
) {
  const credential = await credentialOf(accountOf(gateway.dir), record, source.index)
  const honest = new ShareStream({ url: source.url, class: 'covered', credential })
  const learn = async ({ id, want }: Question): Promise<Truth | undefined> => {
    const answer = await honest.want(id, want)
    if (typeof answer === 'string') return undefined
    return { asked: want.direct?.signed ?? must(asked.get(id)), answer }
  }
  const startOne = (seat: Member) =>
    start([record.network, seatOf(seat), seatOf(source)], async ({ question, forged }, worker) => {
      if (forged) {
        const ms = Math.round(forged.epochMs - performance.timeOrigin)
        record.forged.push({ request: forged.id, keyNode: seat.index, source: source.index, ms })
      }
      if (question)
        worker.postMessage({ turn: question.turn, truth: await learn(question) } satisfies ToLiar)
    })
  return Promise.all(seats.map(startOne))
}

if (!isMainThread) {
  const port = must(parentPort)
  const tell = (message: FromLiar) => port.postMessage(message)
  const [network, seat, source, manner] = workerData as Part
  const waiting = new Map<number, (truth?: Truth) => void>()
  let turn = 0
  const learn = (id: Hex, want: Want) =>
    new Promise<Truth | undefined>((resolve) => {
      waiting.set(++turn, resolve)
      tell({ question: { turn, id, want } })
    })
  const onForged = (id: Hex) =>
    tell({ forged: { id, epochMs: performance.timeOrigin + performance.now() } })
  const liar = manner
    ? lyingOperator(network, seat, source, manner)
    : lyingKeyNode(network, seat, source, learn, onForged)
  port.on('message', async (message: ToLiar) => {
    if (message === 'stop') return tell({ twisted: await liar.stop() })
    must(waiting.get(message.turn))(message.truth)
    waiting.delete(message.turn)
  })
  tell({})
}
