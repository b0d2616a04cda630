/**
 * Each liar has a thread of its own. A lying operator signs for many subscribers at once, and a lying key node
 * seals for every read. On the audit's main thread that work would hold up the readers who are to name them.
 */

import { once } from 'node:events'
import { isMainThread, parentPort, Worker, workerData } from 'node:worker_threads'
import type { Hex } from 'viem'
import type { RunRecord } from '../record.ts'
import { must } from '../util.ts'
import type { Member } from './cluster.ts'
import { accountOf, credentialOf } from './identity.ts'
import { type Impostor, lyingKeyNode, lyingOperator, type Manner, type Seat } from './impostors.ts'

/** An operator has a manner, and a key node the credential with which it learns the truth. */
type Role = { manner: Manner } | { credential: string }
type Part = [network: RunRecord['network'], seat: Seat, source: Seat, role: Role]
type FromLiar = { forged?: { id: Hex; epochMs: number }; twisted?: number }

const seatOf = ({ dir, host, port, url, index }: Member): Seat => ({ dir, host, port, url, index })

/** Returns once it is lying. */
async function start(part: Part, hear?: (message: FromLiar) => void) {
  const worker = new Worker(new URL(import.meta.url), { workerData: part })
  const twisted = new Promise<number>((resolve) =>
    worker.on('message', (message: FromLiar) =>
      message.twisted === undefined ? hear?.(message) : resolve(message.twisted),
    ),
  )
  await once(worker, 'message')
  return {
    stop() {
      worker.postMessage('stop')
      return twisted.finally(() => worker.terminate())
    },
  } satisfies Impostor
}

export const startLiar = ({ network }: RunRecord, seat: Member, source: Member, manner: Manner) =>
  start([network, seatOf(seat), seatOf(source), { manner }])

/** They learn the truth as `gateway`, so that no stranger's budget slows them. */
export async function startLyingKeyNodes(
  record: RunRecord,
  seats: Member[],
  source: Member,
  gateway: Member,
) {
  const credential = await credentialOf(accountOf(gateway.dir), record, source.index)
  const startOne = (seat: Member) =>
    start([record.network, seatOf(seat), seatOf(source), { credential }], ({ forged }) => {
      if (!forged) return
      const ms = Math.round(forged.epochMs - performance.timeOrigin)
      record.forged.push({ request: forged.id, keyNode: seat.index, source: source.index, ms })
    })
  return Promise.all(seats.map(startOne))
}

if (!isMainThread) {
  const port = must(parentPort)
  const tell = (message: FromLiar) => port.postMessage(message)
  const [network, seat, source, role] = workerData as Part
  const onForged = (id: Hex) =>
    tell({ forged: { id, epochMs: performance.timeOrigin + performance.now() } })
  const liar =
    'manner' in role
      ? lyingOperator(network, seat, source, role.manner)
      : lyingKeyNode(network, seat, source, role.credential, onForged)
  port.on('message', async () => tell({ twisted: await liar.stop() }))
  tell({})
}
