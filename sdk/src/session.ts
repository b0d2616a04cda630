/** Sees one read through to verified values. */

import { beyondBound } from './cipher/decode.ts'
import type { Plaintext } from './cipher/share.ts'
import { Collector } from './collector.ts'
import type { Context } from './context.ts'
import { decodeInParts } from './decoding.ts'
import type { Priority } from './engine.ts'
import { CheckFailedError } from './errors.ts'
import { type DecryptUpdate, GatewayError } from './gateway/api.ts'
import { type Asked, Asking } from './gateway/asking.ts'
import { type Call, raceGateways } from './gateway/race.ts'
import type { Wait } from './gateway/wait.ts'
import { at } from './lists.ts'
import type { Progress, Stage } from './progress.ts'
import { confirmRefusal } from './refusal.ts'
import type { Query } from './request.ts'

/** An honest gateway says where a request stands within a quarter of a second. */
const SILENCE_S = 10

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
  /** By the gateway's place in the network file. */
  readonly #asking = new Map<number, Asking>()

  constructor(
    private readonly context: Context,
    private readonly wait: Pick<Wait, 'signal'>,
    private readonly query: Query,
    private readonly options: Options,
  ) {
    this.collector = new Collector(context, query, {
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
    return decodeInParts(this.context.engine, job, { priority, signal }).catch((error) => {
      // Only a check can lie beyond its bound. Of a worker thread's error, only the message arrives.
      throw error?.message === beyondBound().message ? new CheckFailedError() : error
    })
  }

  async #call(call: Call): Promise<Plaintext[] | undefined> {
    // No gateway is troubled while the shares that are here may turn out to be enough.
    if (await this.#absorbing) return undefined

    const asking = this.#asking.get(call.index) ?? new Asking()
    this.#asking.set(call.index, asking)
    asking.beginRound(this.context.liars, this.collector.heldFrom(call.index))
    for (;;) {
      const asked = asking.nextCall(this.context.epochs.newest.keyNodes.length)
      if (!asked) {
        call.park()
        return void call.onStage('too_few_key_nodes')
      }
      const outcome = await this.#ask(call, asking, asked).finally(() => asking.onEnd(asked))
      if (outcome !== 'ask the rest') return outcome
    }
  }

  #lines({ gateway, index, hedge }: Call, skip: number[]) {
    const { way, read } = this.query
    if ('request' in way) return gateway.decrypt({ ask: { ledger: way.request }, skip, hedge })
    const { outbox, signed: permit, tickets } = way.permit
    const terms = { permit, ticket: at(tickets, index), skip, hedge }
    return outbox.decrypt(gateway, terms, read, this.options.priority)
  }

  async #ask(call: Call, asking: Asking, asked: Asked) {
    const [{ gateway, index, onStage, blame }, { epochs }] = [call, this.context]
    const { keyNodes, threshold } = epochs.newest
    let [hasBrought, isParked] = [false, false]
    const spoiled = new Set<number>()
    const onSpoiled = (keyNode: number) => {
      // That is more garbage than all the key nodes that can be bad could account for.
      const isOneTooMany = spoiled.size === keyNodes.length - threshold && !spoiled.has(keyNode)
      if (isOneTooMany) blame('it passes on answers that no key node sealed')
      spoiled.add(keyNode)
    }
    // Seconds are counted one by one, so that those in which this thread was busy or asleep count as one.
    let seconds = 0
    const silence = setInterval(() => ++seconds === SILENCE_S && blame('it says nothing'), 1000)
    try {
      for await (const { stage, answers } of this.#lines(call, asked.skip)) {
        clearInterval(silence)
        // A gateway that makes an epoch up holds up only its own call.
        const shares = answers.flatMap(({ shares }) => shares)
        const epoch = shares.reduce((most, { epoch }) => Math.max(most, epoch), 0)
        await epochs.reach(epoch, gateway.signal)
        const absorbed = this.#absorbing.then(() => this.#absorb(answers, index, onSpoiled))
        this.#absorbing = absorbed
        const opened = await absorbed
        if (opened) return opened
        hasBrought =
          asking.onShares(
            asked,
            shares.map(({ key_node }) => key_node),
          ) || hasBrought
        // Those that it waits for may be down, so those that it skipped must have another chance.
        isParked ||= stage === 'too_few_key_nodes' && asked.skip.length > 0
        if (isParked) call.park()
        onStage(stage)
        if (stage === 'ready') break
      }
      return hasBrought && !isParked ? 'ask the rest' : undefined
    } catch (error) {
      clearInterval(silence)
      const problem = error instanceof GatewayError && error.problem
      if (problem !== 'denied' && problem !== 'expired') throw error
      const refusal = await confirmRefusal(this.context, this.query, {
        ...this.options,
        problem,
        signal: this.wait.signal,
      }).catch(() => null)
      // A ledger that fails says nothing of the gateway, which is asked again later.
      if (refusal === null) return undefined
      throw refusal ?? error
    } finally {
      clearInterval(silence)
    }
  }

  async #absorb(
    answers: DecryptUpdate['answers'],
    carrier: number,
    onSpoiled: (keyNode: number) => void,
  ) {
    if (this.#isOpening) return undefined
    await this.collector.add(answers, carrier, onSpoiled)
    if (!this.collector.hasEnough()) return undefined
    this.#isOpening = true
    this.options.report({ stage: 'opening' })
    const opened = await this.collector.open()
    this.#isOpening = opened !== undefined
    return opened
  }
}
