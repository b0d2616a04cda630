/** Following a handle to the ledger's record of its ciphertext. */

import { type Hex, zeroHash } from 'viem'
import { readContract } from 'viem/actions'
import { checkpointsAbi } from '../abi.ts'
import { getAncestorHash, getNewestBlock } from '../blocks.ts'
import { checkpointRoot } from '../checkpoint.ts'
import type { Context } from '../context.ts'
import { NotRecordedError } from '../errors.ts'
import { Gateway, GatewayError, type HandleStage, type HandleStatus } from '../gateway/api.ts'
import { HEAD_START_MS } from '../gateway/hedge.ts'
import { type Race, raceGateways } from '../gateway/race.ts'
import { sleep, type Wait, type WaitOptions } from '../gateway/wait.ts'
import { type Handle, INPUT_BOUND, shapeOf } from '../handle.ts'
import type { Stage } from '../progress.ts'

/** A gateway does not hold a call about a handle. At this pace three of them take turns evenly. */
const POLL_MS = 3 * HEAD_START_MS

/** So long are the other gateways waited for, once most have said that they have no proof. */
const STRAGGLERS_MS = 2000

export type HandleParameters = WaitOptions & { handle: Handle }

export type HandleProof = {
  /** The handle's one accepted ciphertext. */
  ciphertext: Hex
  /** A block that holds its operation. */
  blockNumber: bigint
  /** The part of that block whose checkpoint holds it: the first argument of `rootOf`. */
  batch: bigint
  /** That checkpoint, as a final block of the ledger records it. */
  root: Hex
  /** The siblings from the handle's leaf up to the root. */
  path: Hex[]
  /** For the handle of an input: its proof failed, so it counts as zero. */
  rejected: boolean
}

const WAITING_FOR: Record<HandleStage, Stage> = {
  unknown: 'queued',
  undetermined: 'queued',
  waiting: 'computing',
  queued: 'computing',
  running: 'computing',
  computed: 'computing',
  agreed: 'not_final',
  accepted: 'checkpointing',
  recorded: 'checkpointing',
}

const ask = <T>(context: Context, wait: Wait, call: Race<T>['call']) =>
  raceGateways(context, {
    call,
    signal: wait.signal,
    onStage: (stage) => wait.report({ stage }),
  })

export async function getHandleStatus(context: Context, { handle }: HandleParameters, wait: Wait) {
  shapeOf(handle)
  return ask(context, wait, ({ gateway }) => gateway.handle(handle))
}

export async function waitForHandle(context: Context, { handle }: HandleParameters, wait: Wait) {
  shapeOf(handle)
  return ask<HandleProof>(context, wait, async ({ gateway, onStage }) => {
    for (;;) {
      const status = await gateway.handle(handle)
      const proof = await wait.forLedger(() => verify(context, handle, status))
      if (proof) return proof
      onStage(WAITING_FOR[status.stage])
      await sleep(POLL_MS, gateway.signal)
    }
  })
}

export async function proveHandle(context: Context, { handle }: HandleParameters, wait: Wait) {
  shapeOf(handle)
  // One gateway's "not yet" may be a lie, so all are asked.
  const [{ gateways }, patience] = [context.network, new AbortController()]
  let withoutProof = 0
  const attempts = gateways.map(async ({ url }) => {
    const asked = new Gateway(url, AbortSignal.any([wait.signal, patience.signal]))
    const status = await asked.handle(handle)
    const proof = await wait.forLedger(() => verify(context, handle, status))
    if (proof) return proof
    if (++withoutProof > gateways.length / 2)
      sleep(STRAGGLERS_MS, wait.signal).then(
        () => patience.abort(new GatewayError('it stalled')),
        () => {},
      )
    throw new GatewayError('it has no proof yet')
  })
  const first = Promise.any(attempts).catch(({ errors }: AggregateError) => {
    throw errors.find((error) => !(error instanceof GatewayError)) ?? new NotRecordedError(handle)
  })
  return wait.until(first)
}

/** Undefined while there is no proof, or no final checkpoint to hold it against. */
async function verify(
  { ledger, network }: Context,
  handle: Handle,
  { proof, ciphertext }: HandleStatus,
): Promise<HandleProof | undefined> {
  if (!proof || !ciphertext) return undefined
  const batch = BigInt(proof.batch)
  const finalized = await getNewestBlock(ledger, 'finalized')
  if (batch / 2n > finalized.number) return undefined
  const blockHash = await getAncestorHash(ledger, finalized, batch / 2n)
  const root = await readContract(ledger, {
    address: network.contracts.checkpoints,
    abi: checkpointsAbi,
    functionName: 'rootOf',
    args: [batch, blockHash],
    blockTag: 'finalized',
  })
  if (root === zeroHash) return undefined
  if (checkpointRoot(handle, ciphertext, proof.path) !== root)
    throw new GatewayError("its proof does not lead to the ledger's checkpoint")
  // No valid input is all zeros, so this needs no gateway's word.
  const rejected = shapeOf(handle).bound === INPUT_BOUND && /^0x0+$/.test(ciphertext)
  return { ciphertext, batch, blockNumber: batch / 2n, root, path: proof.path, rejected }
}
