/** Sees one signed request through to verified values. The gateways choose its way. */

import { getBlock, readContract } from 'viem/actions'
import { decryptionAbi } from './abi.ts'
import { untilFound } from './blocks.ts'
import { Collector, type Source } from './collector.ts'
import type { Context } from './context.ts'
import type { Priority } from './engine.ts'
import { AccessDeniedError, RequestExpiredError, type VeilError } from './errors.ts'
import { type DecryptReply, type Gateway, GatewayError, type SignedRequest } from './gateway/api.ts'
import { hedge } from './gateway/hedge.ts'
import type { Wait } from './gateway/wait.ts'
import type { Progress, Stage } from './progress.ts'
import type { Request } from './request.ts'

/** With one-second blocks, a request that waits for finality takes a single call. */
const LONGEST_POLL_MS = 9000
const SHORTEST_POLL_MS = 100
const CALL_GAP_MS = 50

type Options = { report: (progress: Progress) => void; priority?: Priority }

/** `seen` is the last stage that the gateway gave. */
type Link = Source & { seen: DecryptReply['stage'] }

type Outcome = { result: bigint[][] } | { stage: Stage }

export class DecryptSession {
  readonly collector: Collector
  readonly #links = new Map<Gateway, Link>()
  /** Replies are taken one at a time, and none after the one that opens the request. */
  #absorbing: Promise<bigint[][] | undefined> = Promise.resolve(undefined)
  #isOpening = false

  constructor(
    private readonly context: Context,
    private readonly wait: Wait,
    private readonly request: Request,
    private readonly options: Options,
  ) {
    this.collector = new Collector(context, request, {
      priority: options.priority,
      signal: wait.signal,
    })
  }

  /** The verified limbs of every handle. */
  run(): Promise<bigint[][]> {
    this.options.report({ stage: 'queued' })
    return hedge(this.context, {
      step: (gateway, standby) => this.#step(gateway, standby),
      gapMs: CALL_GAP_MS,
      signal: this.wait.signal,
      onStage: (stage) => {
        if (!this.#isOpening) this.options.report({ stage, shares: this.collector.count() })
      },
    })
  }

  async #step(gateway: Gateway, standby: () => number): Promise<Outcome> {
    // No gateway is troubled while the shares that are here may turn out to be enough.
    const opened = await this.#absorbing
    if (opened) return { result: opened }

    const link = this.#linkOf(gateway)
    const { have, need } = this.collector.wanted()
    // Whoever leaves key nodes out must hear soon if the rest are too few.
    const wantsNews = this.wait.isWatched || link.spoiled.size > 0
    // Polls shorten towards the deadline, so that a recent stage can name the error.
    const waitMs = Math.min(Math.max(this.wait.leftMs / 2, SHORTEST_POLL_MS), LONGEST_POLL_MS)
    let reply: DecryptReply
    try {
      reply = await gateway.decrypt({
        ...this.request.signed,
        standby: standby(),
        have: [...new Set([...have, ...link.spoiled])],
        need,
        seen: wantsNews ? link.seen : undefined,
        wait_ms: Math.round(waitMs),
      })
    } catch (error) {
      const { id, signed } = this.request
      throw (await confirmRefusal(this.context, id, signed, error).catch(() => undefined)) ?? error
    }

    this.#absorbing = this.#absorbing.then((opened) => opened ?? this.#absorb(reply, link))
    const result = await this.#absorbing
    if (result) return { result }
    const isTampering = this.collector.isTampering(link)
    if (isTampering || reply.stage === 'too_few_key_nodes') link.spoiled.clear()
    if (isTampering) throw new GatewayError('it passes on answers that no key node signed')
    link.seen = reply.stage
    return { stage: reply.stage === 'ready' ? 'too_few_key_nodes' : reply.stage }
  }

  #linkOf(gateway: Gateway): Link {
    const link: Link = this.#links.get(gateway) ?? {
      spoiled: new Set(),
      seen: 'queued',
      onLiar: (keyNode) => gateway.report({ id: this.request.id, key_nodes: [keyNode] }),
    }
    this.#links.set(gateway, link)
    return link
  }

  async #absorb({ answers }: DecryptReply, source: Source): Promise<bigint[][] | undefined> {
    for (const group of answers) await this.collector.add(group, source)
    if (!this.collector.hasEnough()) return undefined
    this.#isOpening = true
    this.options.report({ stage: 'opening' })
    const opened = await this.collector.open()
    this.#isOpening = opened !== undefined
    return opened
  }
}

/** A gateway's refusal ends a request only if the ledger bears it out. */
async function confirmRefusal(
  { ledger, network }: Context,
  id: Request['id'],
  { request }: SignedRequest,
  error: unknown,
): Promise<VeilError | undefined> {
  const problem = error instanceof GatewayError && error.problem
  if (problem !== 'denied' && problem !== 'expired') return undefined

  const { hash: blockHash, timestamp } = await getBlock(ledger)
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
  return timestamp > request.expiry ? new RequestExpiredError() : undefined
}
