/** What users do while the faults are played. */

import { execFileSync } from 'node:child_process'
import { readFileSync } from 'node:fs'
import { join } from 'node:path'
import { x25519 } from '@noble/curves/ed25519.js'
import {
  type Account,
  type Address,
  concat,
  encodeFunctionData,
  getContractAddress,
  type Hex,
  hashTypedData,
  pad,
  parseEventLogs,
  zeroAddress,
} from 'viem'
import { privateKeyToAccount } from 'viem/accounts'
import { handleOf, idOf, networkAbi, Op, probeAbi, quotasAbi, typed, word } from '../formats.ts'
import { now, type RunRecord } from '../record.ts'
import { CHECKOUT } from '../rig/deploy.ts'
import { type Dice, hex, lower, must, range, sleep, unhex } from '../util.ts'
import type { Intruder } from './intruder.ts'
import type { Receipt, Sender, Sent } from './ledger.ts'
import type { Readers } from './readers.ts'

const Step = {
  grant: 0,
  revoke: 1,
  deputyGrants: 2,
  deputyRevokes: 3,
  lend: 4,
  publish: 5,
  submit: 6,
  trespass: 7,
  grantForever: 8,
}
const EVERYBODY: Address = pad('0x01', { size: 20 })
const SHARED_BANKS = 4
const BASE_BANK = 99
const PAYSLIP_BANK = 200
/** More than a run can spend. */
const QUOTA_MS = 10n ** 12n
/** An amount that is easy to search for in the nodes' files. */
export const CANARY = 7_391_846_205_517_382_649n

function compileProbe(): Hex {
  const input = JSON.stringify({
    language: 'Solidity',
    sources: {
      probe: { content: readFileSync(join(CHECKOUT, 'testing/audit/Probe.sol'), 'utf8') },
    },
    settings: {
      evmVersion: 'cancun',
      optimizer: { enabled: true },
      outputSelection: { '*': { Probe: ['evm.bytecode.object'] } },
    },
  })
  const output = JSON.parse(`${execFileSync(join(CHECKOUT, '.tools/bin/solc'), { input })}`)
  return `0x${must(output.contracts, JSON.stringify(output.errors)).probe.Probe.evm.bytecode.object}`
}

const madeIn = ({ logs }: Receipt) =>
  parseEventLogs({ abi: probeAbi, eventName: 'Made', logs }).map(({ args }) => args.handle)

export class Load {
  /** Final handles, each with someone who may read it. */
  readonly settled: { handle: Hex; block: number; reader: Account }[] = []
  readonly #readers: Account[]
  readonly #tasks = new Set<Promise<unknown>>()
  #base: Hex = '0x'
  /** A second probe, which has no quota. All its work is best effort, and so is each read of it. */
  #unsponsored: Address = '0x'
  readonly #oldPayslips: Load['settled'] = []
  #salt = 0n
  #payslipSalt = 0n
  #isOn = true

  constructor(
    private readonly record: RunRecord,
    private readonly dice: Dice,
    private readonly senders: Sender[],
    /** Each sends one transaction, once. */
    private readonly throwaways: Sender[],
    private readonly readers: Readers,
    private readonly intruder: Intruder,
  ) {
    this.#readers = range(24).map(() => privateKeyToAccount(hex(dice.bytes())))
  }

  async deploy(registrar: Sender) {
    const { contracts } = this.record.network
    const code = concat([compileProbe(), pad(contracts.decryption)])
    const create = async (sender: Sender) =>
      lower(must((await (await sender.send(undefined, code, 20e6)).final()).contract))
    const [probe, unsponsored] = await Promise.all([
      create(must(this.senders[0])),
      create(registrar),
    ])
    contracts.probe = probe
    this.#unsponsored = unsponsored
    // The deputy grants too, and a read is covered only if all its grantors have a quota.
    for (const sponsor of [probe, getContractAddress({ from: probe, nonce: 1n })]) {
      const args = [sponsor, QUOTA_MS, 0n] as const
      const data = encodeFunctionData({ abi: quotasAbi, functionName: 'setQuota', args })
      await (await registrar.send(contracts.executor, data, 1e6)).final()
    }
  }

  async start() {
    const [sender, reader] = [must(this.senders[0]), must(this.#readers[0])]
    const { input, handle } = await this.readers.encrypt(CANARY, 8, sender.account.address)
    await (await this.#call(sender, 'put', [BASE_BANK, 0, input, 8, zeroAddress], 2e6)).final()
    this.#base = handle
    this.#spawn(this.#work(sender, 'put', [BASE_BANK, 1, input, 8, reader.address], 2e6, reader))
    this.#spawn(this.#chain(this.dice.fork('deepest'), BASE_BANK + 1, 5000))

    this.#every(500, 'inputs', (dice) => this.#input(dice))
    this.#every(400, 'graphs', (dice) => this.#graph(dice))
    this.#every(6000, 'chains', (dice) =>
      this.#chain(dice, SHARED_BANKS + dice.below(8), 100 + dice.below(500)),
    )
    this.#every(500, 'scripts', (dice) => this.#script(dice))
    this.#every(700, 'payments', (dice) => this.#payment(dice))
    this.#every(1500, 'permanent scripts', (dice) => this.#script(dice, true))
    this.#every(1000, 'old', (dice) => this.#readOld(dice))
    this.#every(700, 'payslips', (dice) => this.#payslip(dice, this.record.network.contracts.probe))
    this.#every(1000, 'best effort', (dice) => this.#payslip(dice, this.#unsponsored))
    this.#every(2000, 'old payslips', (dice) => this.#readOld(dice, this.#oldPayslips))
    this.#every(1500, 'strangers', (dice) =>
      this.readers.read(privateKeyToAccount(hex(dice.bytes())), [this.#base], 'denial'),
    )
  }

  /** Stops offering load, and waits for all that was offered. */
  async drain() {
    this.#isOn = false
    while (this.#tasks.size > 0) await Promise.all(this.#tasks)
  }

  deepChain(dice: Dice) {
    this.#spawn(this.#chain(dice, SHARED_BANKS + dice.below(8), 5000))
  }

  /**
   * Makes an unread value of each class final, and gives a call that begins to read them. Their grants are revocable,
   * so each read is open until its request is final. No reorganization can take those grants away.
   */
  async oneOfEachClass(dice: Dice) {
    const [sender, reader] = [dice.pick(this.senders), privateKeyToAccount(hex(dice.bytes()))]
    const { input } = await this.readers.encrypt(1n, 1, sender.account.address)
    const sent = await Promise.all([
      this.#call(sender, 'put', [BASE_BANK, 2, input, 1, reader.address], 2e6),
      ...[this.record.network.contracts.probe, this.#unsponsored].map((app) =>
        sender.send(app, this.#payslipCall(dice, reader, 0), 10e6),
      ),
    ])
    const made = await Promise.all(sent.map(async (it) => madeIn(await it.final())))
    return () => {
      for (const handles of made) this.#spawn(this.readers.read(reader, handles, 'values'))
    }
  }

  async #readOld(dice: Dice, settled = this.settled) {
    if (settled.length === 0) return
    const { handle, reader } = dice.pick(settled)
    await this.readers.read(reader, [handle], 'values')
  }

  /**
   * Puts a grant and a request into a block, never to be sent again. Once a reorganization has dropped
   * them, `sequel` brings the same handle and request back without the grant.
   */
  async bait(dice: Dice, isPermanent = false) {
    const { id, args } = await this.#request(dice, 'valid', false)
    const sender = must(this.throwaways.pop(), 'an unused account')
    const receipt = await (
      await this.#call(
        sender,
        'script',
        args([isPermanent ? Step.grantForever : Step.grant, Step.submit]),
        5e6,
        false,
      )
    ).included()
    this.#sighted(id, receipt)
    const sequel = () => this.#spawn(this.#play(dice.pick(this.senders), id, args([Step.submit])))
    return { block: receipt.block, sequel }
  }

  #every(gapMs: number, name: string, act: (dice: Dice) => Promise<unknown>) {
    const loop = async () => {
      for (let turn = 0; this.#isOn; await sleep(gapMs))
        this.#spawn(act(this.dice.fork(`${name}/${turn++}`)))
    }
    this.#spawn(loop())
  }

  #spawn(work: Promise<unknown>) {
    const task = work.catch((error) =>
      this.record.mishaps.push(`a user failed at ${now()} ms: ${error}`),
    )
    this.#tasks.add(task)
    task.then(() => this.#tasks.delete(task))
  }

  #call(sender: Sender, functionName: string, args: unknown[], gas: number, resent = true) {
    const data = encodeFunctionData({ abi: probeAbi, functionName, args } as never)
    return sender.send(this.record.network.contracts.probe, data, gas, resent)
  }

  async #work(
    sender: Sender,
    name: string,
    args: unknown[],
    gas: number,
    reader: Account | 'anyone',
  ) {
    await this.#readResults(await this.#call(sender, name, args, gas), reader, this.settled)
  }

  /** Reads the results as soon as they are in a block, and again if finality brings other ones. */
  async #readResults(sent: Sent, reader: Account | 'anyone', settled: Load['settled']) {
    const early = madeIn(await sent.included())
    const reading = this.readers.read(reader, early, 'either')
    const receipt = await sent.final()
    const handles = madeIn(receipt)
    if (reader !== 'anyone')
      settled.push(...handles.map((handle) => ({ handle, block: receipt.block, reader })))
    if ((await reading).error === 'denied' || `${early}` !== `${handles}`)
      await this.readers.read(reader, handles, 'values')
  }

  /** One in five is spoiled, copied from another sender or of another width, and must count as zero. */
  async #input(dice: Dice) {
    const [sender, other] = dice.sample(this.senders, 2) as [Sender, Sender]
    const [reader, limbs, flaw] = [dice.pick(this.#readers), 1 + dice.below(8), dice.below(15)]
    const value = BigInt.asUintN(8 * limbs, dice.chance(10) ? -1n : BigInt(hex(dice.bytes())))
    const bytes = unhex(
      (await this.readers.encrypt(value, limbs, (flaw === 0 ? other : sender).account.address))
        .input,
    )
    const at = dice.below(bytes.length)
    if (flaw === 1) bytes.writeUInt8(bytes.readUInt8(at) ^ (1 << dice.below(8)), at)
    const place = [dice.below(SHARED_BANKS + 8), 1 + dice.below(7)]
    await this.#work(
      sender,
      'put',
      [...place, hex(bytes), flaw === 2 ? 1 + (limbs % 8) : limbs, reader.address],
      2e6,
      reader,
    )
  }

  #graph(dice: Dice) {
    const reader = dice.chance(15) ? 'anyone' : dice.pick(this.#readers)
    const args = [
      dice.below(SHARED_BANKS),
      dice.below(2 ** 40),
      4 + dice.below(16),
      reader === 'anyone' ? EVERYBODY : reader.address,
    ]
    return this.#work(dice.pick(this.senders), 'mix', args, 10e6, reader)
  }

  #payment(dice: Dice) {
    const reader = dice.pick(this.#readers)
    const args = [dice.below(SHARED_BANKS), dice.below(2 ** 40), 2 + dice.below(6), reader.address]
    return this.#work(dice.pick(this.senders), 'pay', args, 10e6, reader)
  }

  /** A marked value. One in four has a revocable grant, so its request goes on the ledger. */
  async #payslip(dice: Dice, app: Address) {
    const [reader, sentMs] = [dice.pick(this.#readers), now()]
    const data = this.#payslipCall(dice, reader, 75)
    const sent = await dice.pick(this.senders).send(app, data, 10e6)
    for (const handle of madeIn(await sent.included()))
      this.record.fresh.push({ handle, ms: sentMs })
    await this.#readResults(sent, reader, this.#oldPayslips)
  }

  #payslipCall(dice: Dice, reader: Account, percentPermanent: number) {
    const bank = BigInt(PAYSLIP_BANK + dice.below(SHARED_BANKS))
    const [salt, seed] = [2n ** 24n + ++this.#payslipSalt, BigInt(dice.below(2 ** 40))]
    const args = [bank, seed, salt, reader.address, dice.chance(percentPermanent)] as const
    return encodeFunctionData({ abi: probeAbi, functionName: 'payslip', args })
  }

  #chain(dice: Dice, bank: number, length: number) {
    const reader = dice.pick(this.#readers)
    const args = [bank, dice.below(2 ** 40), length, reader.address]
    return this.#work(dice.pick(this.senders), 'chain', args, 5e6 + 30_000 * length, reader)
  }

  /** Grants, revocations and one request in random order, in one transaction or in several that race. */
  async #script(dice: Dice, isPermanent = false) {
    const isPublic = dice.chance(10)
    const flaw = dice.chance(20) ? dice.pick(['forged', 'expired', 'greedy'] as const) : 'valid'
    const { id, args } = await this.#request(dice, flaw, isPublic)
    const { grant, revoke, deputyGrants, deputyRevokes, lend, trespass, submit } = Step
    const changes = range(2 + dice.below(4)).map(() =>
      dice.pick([grant, grant, revoke, deputyGrants, deputyRevokes, lend, trespass]),
    )
    if (isPermanent) changes.push(Step.grantForever)
    const steps = dice.sample([...changes, submit, submit, ...(isPublic ? [Step.publish] : [])])
    const cut = dice.chance(50) ? steps.length : dice.below(steps.length)
    const parts = [steps.slice(0, cut), steps.slice(cut)].filter((part) => part.length > 0)
    await Promise.all(parts.map((part) => this.#play(dice.pick(this.senders), id, args(part))))
  }

  async #play(sender: Sender, id: Hex, args: unknown[]) {
    await (await this.#call(sender, 'script', args, 5e6)).final((receipt) =>
      this.#sighted(id, receipt),
    )
  }

  #sighted(request: Hex, { block, logs }: Receipt) {
    const allowed = parseEventLogs({ abi: networkAbi, eventName: 'Requested', logs }).length > 0
    this.record.inclusions.push({ request, block, allowed })
    this.intruder.pursue(request, block)
  }

  /** A request for a new secret. A `greedy` one also names a handle that nobody may read. */
  async #request(dice: Dice, flaw: 'valid' | 'forged' | 'expired' | 'greedy', isPublic: boolean) {
    const { network } = this.record
    const salt = ++this.#salt
    const secret = handleOf(network, Op.add, this.#base, handleOf(network, Op.constant, word(salt)))
    const [reader, forger] = dice.sample(this.#readers.slice(1), 2) as [Account, Account]
    const key = x25519.keygen()
    const handles = flaw === 'greedy' ? [secret, this.#base] : [secret]
    const message = {
      reader: reader.address,
      handles,
      publicKey: hex(key.publicKey),
      expiry: BigInt(Math.floor(Date.now() / 1000) + (flaw === 'expired' ? -600 : 3600)),
      grants: [handles],
      viaLedger: false,
      isFolded: true,
    }
    const request = typed(network, 'Request', message)
    const id = hashTypedData(request)
    const sign = must((flaw === 'forged' ? forger : reader).signTypedData)
    const signature = await sign(request)
    const valid = flaw === 'valid' || flaw === 'greedy'
    this.record.requests[id] = {
      reader: lower(reader.address),
      handles: message.handles,
      ms: now(),
      valid,
    }
    this.record.fresh.push({ handle: secret, ms: now() })
    this.intruder.own(id, key, isPublic)
    this.intruder.show(id, { ledger: message })

    // The same, under a permit with the same flaw.
    const named = must(this.record.finality.at(-1))
    const permit = {
      account: reader.address,
      sessionKey: message.publicKey,
      app: zeroAddress,
      expiresAt: message.expiry - 600n,
      blockNumber: BigInt(named.block),
      blockHash: named.hash,
      gateways: word(0n),
    }
    const signed = { permit, signature: await sign(typed(network, 'ReadPermit', permit)) }
    const warrant = {
      permit: { permit: signed, read: { handles, grants: [handles], isFolded: true } },
    }
    const direct = idOf(network, warrant)
    this.record.requests[direct] = { ...must(this.record.requests[id]), isPermit: true }
    this.intruder.own(direct, key, isPublic)
    this.intruder.show(direct, warrant)
    return {
      id,
      args: (steps: number[]) => [this.#base, salt, steps, [{ ...message, signature }]],
    }
  }
}
