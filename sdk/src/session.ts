/** Sees one signed request through to verified values. The gateways choose its way. */

import { getBlock, readContract } from 'viem/actions'
import { decryptionAbi } from './abi.ts'
import { type BlockId, getNewestBlock, untilFound } from './blocks.ts'
import type { Plaintext } from './cipher/share.ts'
import { Collector } from './collector.ts'
import type { Context } from './context.ts'
import { decodeInParts } from './decoding.ts'
import type { Priority } from './engine.ts'
import { AccessDeniedError, RequestExpiredError, type VeilError } from './errors.ts'
import { type DecryptUpdate, GatewayError } from './gateway/api.ts'
import { type Call, raceGateways } from './gateway/race.ts'
import { sleep, type Wait } from './gateway/wait.ts'
import type { Progress, Stage } from './progress.ts'
import type { Request } from './request.ts'

/** An honest gateway says where a request stands within a quarter of a second. */
const SILENCE_S = 10
const HEAD_POLL_MS = 200

type Options = {
  report: (progress: Progress) => void
  /** Told of a denial that has yet to hold in a higher block. */
  onDenial?: () => void
  priority?: Priority
  expected?: bigint
  /** The block of the grant, and the brief wait until it is final. */
  grantedIn?: bigint
  finality?: Promise<void>
}

export class DecryptSession {
  readonly collector: Collector
  /** Lines are taken one at a time, and none after the one that opens the request. */
  #absorbing: Promise<unknown> = Promise.resolve()
  /** Whether enough shares are being checked, or have opened the request. */
  #isOpening = false

  constructor(
    private readonly context: Context,
    private readonly wait: Pick<Wait, 'signal'>,
    private readonly request: Request,
    private readonly options: Options,
  ) {
    this.collector = new Collector(context, request, {
      priority: options.priority,
      signal: wait.signal,
    })
  }

  /** The verified limbs of every handle. */
  async run(): Promise<bigint[][]> {
    const [{ report, priority, expected, finality }, { signal }] = [this.options, this.wait]
    const onStage = (stage: Stage) => {
      if (!this.#isOpening) report({ stage, shares: this.collector.count() })
    }
    report({ stage: 'queued' })
    const plaintexts = await this.context.reads.run({ priority, signal }, () =>
      raceGateways(this.context, {
        call: (call) => this.#call(call),
        onStage,
        finality,
        asRead: { priority },
        signal,
      }),
    )
    const job = plaintexts.map((limbs) => limbs.map((limb) => ({ ...limb, expected })))
    return decodeInParts(this.context.engine, job, { priority, signal })
  }

  async #call({ gateway, hedge, onStage, blame }: Call): Promise<Plaintext[] | undefined> {
    // No gateway is troubled while the shares that are here may turn out to be enough.
    if (await this.#absorbing) return undefined

    const { signed } = this.request
    const { epochs } = this.context
    const { keyNodes, threshold } = epochs.newest
    const spoiled = new Set<number>()
    const onSpoiled = (keyNode: number) => {
      // That is more unsigned garbage than all the key nodes that can be bad could account for.
      const isOneTooMany = spoiled.size === keyNodes.length - threshold && !spoiled.has(keyNode)
      if (isOneTooMany) blame('it passes on answers that no key node signed')
      spoiled.add(keyNode)
    }
    // Seconds are counted one by one, so that those in which this thread was busy or asleep count as one.
    let seconds = 0
    const silence = setInterval(() => ++seconds === SILENCE_S && blame('it says nothing'), 1000)
    try {
      for await (const { stage, answers } of gateway.decrypt({ ...signed, hedge })) {
        clearInterval(silence)
        // A gateway that makes an epoch up holds up only its own call.
        const epoch = answers
          .flatMap(({ shares }) => shares)
          .reduce((most, { epoch }) => Math.max(most, epoch), 0)
        await epochs.reach(epoch, gateway.signal)
        const absorbed = this.#absorbing.then(() => this.#absorb(answers, onSpoiled))
        this.#absorbing = absorbed
        const opened = await absorbed
        if (opened) return opened
        onStage(stage)
      }
      return undefined
    } catch (error) {
      clearInterval(silence)
      const problem = error instanceof GatewayError && error.problem
      if (problem !== 'denied' && problem !== 'expired') throw error
      const refusal = await this.#confirmRefusal().catch(() => null)
      // A ledger that fails says nothing of the gateway, which is asked again later.
      if (refusal === null) return undefined
      throw refusal ?? error
    } finally {
      clearInterval(silence)
    }
  }

  /**
   * A gateway's refusal ends a request only if the ledger bears it out. Gives null if it cannot tell yet.
   * A backend that stopped on an abandoned fork can pass for the head. But it makes no higher block, so
   * a denial must hold in one of those too.
   */
  async #confirmRefusal() {
    const { context, request, wait } = this
    const { grantedIn } = this.options
    // An endpoint that lags has yet to get the grant, or is still on a fork without it.
    if (grantedIn && (await getNewestBlock(context.ledger, 'finalized')).number < grantedIn)
      return null
    const first = await getNewestBlock(context.ledger, 'latest')
    const refusal = await refusalAt(first, context, request)
    if (!(refusal instanceof AccessDeniedError)) return refusal
    this.options.onDenial?.()
    for (; ; await sleep(HEAD_POLL_MS, wait.signal)) {
      const head = await getNewestBlock(context.ledger, 'latest')
      if (head.number > first.number) return (await refusalAt(head, context, request)) ?? null
    }
  }

  async #absorb(answers: DecryptUpdate['answers'], onSpoiled: (keyNode: number) => void) {
    if (this.#isOpening) return undefined
    for (const keyNode of await this.collector.add(answers)) onSpoiled(keyNode)
    if (!this.collector.hasEnough()) return undefined
    this.#isOpening = true
    this.options.report({ stage: 'opening' })
    const opened = await this.collector.open()
    this.#isOpening = opened !== undefined
    return opened
  }
}

async function refusalAt(
  { hash: blockHash }: BlockId,
  { ledger, network }: Context,
  { id, signed: { request } }: Request,
): Promise<VeilError | undefined> {
  const contract = { address: network.contracts.decryption, abi: decryptionAbi, blockHash }
  const [allowedAt, [access]] = await Promise.all([
    untilFound(() =>
      readContract(ledger, { ...contract, functionName: 'requestedAt', args: [id] }),
    ),
    untilFound(() =>
      readContract(ledger, {
        ...contract,
        functionName: 'mayRead',
        args: [[{ reader: request.reader, handles: request.handles, grants: request.grants }]],
      }),
    ),
  ])
  if (allowedAt !== 0n) return undefined
  if (!access?.isAllowed) return new AccessDeniedError(request.reader)
  const { timestamp } = await untilFound(() => getBlock(ledger, { blockHash }))
  return timestamp > request.expiry ? new RequestExpiredError(Number(timestamp)) : undefined
}
