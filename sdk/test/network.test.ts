/** The SDK against real nodes, through honest gateways and through bad ones. */

import { readFileSync } from 'node:fs'
import { setTimeout } from 'node:timers/promises'
import {
  type Address,
  createClient,
  custom,
  getAbiItem,
  type Hex,
  hashTypedData,
  parseEventLogs,
  toFunctionSelector,
  zeroHash,
} from 'viem'
import { generatePrivateKey, privateKeyToAddress } from 'viem/accounts'
import { afterAll, beforeAll, describe, expect, onTestFinished, test, vi } from 'vitest'
import { wasm } from '../src/cipher/wasm.ts'
import { type Engine, inlineEngine } from '../src/engine.ts'
import { foldedLimbs, shapeOf } from '../src/handle.ts'
import {
  AccessDeniedError,
  type App,
  BadInputError,
  checkpointsAbi,
  committeesAbi,
  decryptionAbi,
  type Fault,
  type Handle,
  InvalidHandleError,
  NoContractError,
  NotPublicError,
  NotRecordedError,
  type Quota,
  QuotaNotGrantedError,
  type Stage,
  shortfallOf,
  ValueOutOfRangeError,
  type VeilActions,
  veilActions,
  WaitTimeoutError,
  WrongChainError,
} from '../src/index.ts'
import { LEFT_OVER } from '../src/job-queue.ts'
import { at } from '../src/lists.ts'
import { committeesDomain } from '../src/network.ts'
import { readId } from '../src/permit.ts'
import {
  BAD_GATEWAYS,
  type Behaviour,
  DEAD,
  eachGroup,
  front,
  gatewaysAt,
  hang,
  type Json,
  readOf,
  refuse,
  serve,
  spoil,
} from './support/fronts.ts'
import { artifact, type Localnet, startLocalnet } from './support/localnet.ts'
import { seal } from './support/sealing.ts'

const OP = { input: 0, neg: 4, mul: 5 }
const SECRET = 123_456_789n

let net: Localnet
let calculator: Address
/** Holds SECRET, for the employer only. */
let secret: Handle
/** Publicly decryptable. */
let total: Handle
let tally: Address
/** Granted to the employer for ever, whereas `secret` could be revoked. */
let salary: Handle
let salaryCents: bigint

/** A client that tries these gateways in order, and the faults that it noticed. */
function clientOf(key: Hex, urls = net.network.gateways.map(({ url }) => url)) {
  const faults: Fault[] = []
  const network = { ...net.network, gateways: gatewaysAt(net.network, urls) }
  const config = { network, firstGateway: 0, onFault: (fault: Fault) => faults.push(fault) }
  return Object.assign(net.walletOf(key).extend(veilActions(config)), { faults })
}

const owner = (urls?: string[]) => clientOf(net.sample.employer.key, urls)
const honest = () => net.network.gateways[0]?.url as string
const bad = (behaviour: Behaviour) => front(honest(), behaviour)

async function until(isSo: () => boolean) {
  while (!isSo()) await setTimeout(20, undefined, { ref: false })
}

async function deploy(name: string, ...args: unknown[]) {
  const hash = await owner().deployContract({
    ...artifact(name),
    args: [net.network.contracts.decryption, ...args],
  })
  return (await owner().waitForTransactionReceipt({ hash })).contractAddress as Address
}

/** Sends a transaction, and returns the arguments of the contract's events. */
async function send(from: Hex, name: string, address: Address, call: string, ...args: unknown[]) {
  const [client, { abi }] = [clientOf(from), artifact(name)]
  const hash = await client.writeContract({ address, abi, functionName: call, args })
  const { logs, status } = await client.waitForTransactionReceipt({ hash })
  expect(status).toBe('success')
  return parseEventLogs({ abi, logs }).map((log) => log.args as Json)
}

type Step = { op: number; a?: number; number?: number; input?: Hex }

async function calculate(steps: Step[]): Promise<Handle[]> {
  const full = steps.map((step) => ({ a: 0, b: 0, number: 0, input: '0x', ...step }))
  const events = await send(net.sample.employer.key, 'Calculator', calculator, 'run', full)
  return events.map(({ value }) => value)
}

beforeAll(async () => {
  net = await startLocalnet()
  calculator = await deploy('Calculator')
  const { input, handle } = await owner().encryptInput({ app: calculator, value: SECRET, limbs: 4 })
  await calculate([{ op: OP.input, number: 4, input }])
  secret = handle

  const members = net.sample.workers.slice(0, 3).map(({ key }) => key)
  tally = await deploy(
    'Tally',
    members.map((key) => net.walletOf(key).account.address),
    0n,
  )
  for (const key of members) {
    const { input } = await clientOf(key).encryptInput({ app: tally, value: 70_001n, limbs: 4 })
    await send(key, 'Tally', tally, 'contribute', input)
  }
  total = (await send(net.sample.employer.key, 'Tally', tally, 'close'))[0].sealedTotal

  const hired = privateKeyToAddress(generatePrivateKey())
  const { payroll, employer } = net.sample
  salaryCents = 412_345n
  const terms = await owner().encryptInput({ app: payroll, value: salaryCents, limbs: 4 })
  await send(employer.key, 'Payroll', payroll, 'hire', 0, 0n, [
    { worker: hired, salary: terms.input, limit: '0x' },
  ])
  salary = terms.handle
})

afterAll(() => net?.stop())

describe('with honest gateways', () => {
  test('a part of a permanent grant opens with its list, which is found if it is not given', async () => {
    const { payroll, employer, workers } = net.sample
    const [worker, colleague] = workers.map(({ key }) => clientOf(key))
    if (!worker || !colleague) throw new Error('The sample has too few workers.')
    const { input } = await owner().encryptInput({ app: payroll, value: 7n, limbs: 4 })
    const events = await send(
      employer.key,
      'Payroll',
      payroll,
      'payFromFile',
      99,
      { fingerprint: `0x${'01'.repeat(16)}`, size: 1 },
      { checkedRun: 1, period: 99, periodName: `0x${'61'.repeat(32)}`, despiteChange: false },
      [worker.account.address],
      [input],
    )
    const paidBy = await worker.getBlockNumber({ cacheTime: 0 })
    const { amounts, balance, yearToDate, bonusToDate } = events[0].payslip
    const list = [...Object.values(amounts), balance, ...Object.values(yearToDate), bonusToDate]
    const handles = [amounts.gross]

    await expect(worker.decrypt({ handles, grants: [] })).rejects.toThrow(AccessDeniedError)
    await expect(colleague.decrypt({ handles, grants: [list] })).rejects.toThrow(AccessDeniedError)
    const [shown, found] = await Promise.all([
      worker.decrypt({ handles, grants: [list] }),
      worker.decrypt({ handles }),
    ])
    expect(found).toEqual(shown)

    // Once the grant is no longer among the latest blocks, the operators say where to look.
    await expect.poll(() => worker.getBlockNumber({ cacheTime: 0 })).toBeGreaterThan(paidBy + 16n)
    expect(await worker.decrypt({ handles })).toEqual(shown)
  })

  test('operators accept inputs of every width, and one signature reads them all back', async () => {
    const client = owner()
    const cases = [1, 2, 3, 4, 5, 6, 7, 8].flatMap((limbs) =>
      [0n, 256n ** BigInt(limbs) - 1n, 0x9a3c5e7f01d2b486n % 256n ** BigInt(limbs)].map(
        (value) => ({ app: calculator, value, limbs }),
      ),
    )
    const inputs = await Promise.all(cases.map(client.encryptInput))
    const handles = await calculate(
      inputs.map(({ input, limbs }) => ({ op: OP.input, number: limbs, input })),
    )
    expect(handles).toEqual(inputs.map(({ handle }) => handle))

    const signing = vi.spyOn(client.account, 'signTypedData')
    const stages: Stage[] = []
    const values = await client.decrypt({ handles, onProgress: ({ stage }) => stages.push(stage) })
    expect(values).toEqual(cases.map(({ value }) => value))
    expect(signing).toHaveBeenCalledOnce()
    expect([stages[0], stages[1], stages.at(-1)]).toEqual(['signing', 'queued', 'opening'])
  })

  test('more handles than one request holds come back in order, repeats and negatives too', async () => {
    const factors = Array.from({ length: 40 }, (_, i) => 1600 * i + 1)
    const handles = await calculate([
      ...factors.map((number) => ({ op: OP.mul, a: 0, number })),
      { op: OP.neg, a: 0 },
    ])
    const values = [...factors.map((factor) => BigInt(factor) * SECRET), -SECRET, SECRET, SECRET]
    expect(await owner().decrypt({ handles: [...handles, secret, secret] })).toEqual(values)
  })

  test('a read that has ended does not look to the engine like one that gave up', async () => {
    const signals = new Set<AbortSignal | undefined>()
    const engine: Engine = (name, job, options) => {
      signals.add(options?.signal)
      return inlineEngine(name, job, options)
    }
    await owner()
      .extend(veilActions({ network: net.network, engine }))
      .decrypt({ handles: [secret] })
    expect([...signals].map((signal) => signal?.reason === LEFT_OVER)).toEqual([true])
  })

  // Or a gateway could tell the size of a pay from how soon its reader goes on.
  test('a private read takes the same steps whatever the amount', async () => {
    const values = [0n, 4_000n, 4_000_000n, 0xffff_ffffn]
    const steps: number[] = []
    const engine: Engine = async (name, job, options) => {
      if (name !== 'decodeLimbs') return inlineEngine(name, job, options)
      // The steps follow from how far the cipher is told to search, as the tests of crates/client show.
      const decode = vi.spyOn(wasm, 'decode')
      const result = await inlineEngine(name, job, options)
      const reaches = decode.mock.calls.flatMap(([, expected]) => [...expected])
      steps.push(Number(reaches.reduce((sum, reach) => sum + reach)))
      decode.mockRestore()
      return result
    }
    const reader = owner().extend(veilActions({ network: net.network, engine }))
    const inputs = await Promise.all(
      values.map((value) => reader.encryptInput({ app: calculator, value, limbs: 4 })),
    )
    const handles = await calculate(inputs.map(({ input }) => ({ op: OP.input, number: 4, input })))
    const read = async (i: number, how?: { expected: bigint }) =>
      expect(await reader.decrypt({ handles: [at(handles, i)], ...how })).toEqual([values[i]])

    // The first read may build a table, and the second searches all that the bound allows.
    for (const _ of [0, 1]) await read(0, { expected: 1n << 42n })
    for (const i of values.keys()) await read(i)
    expect(steps[1]).toBeGreaterThan(2)
    expect(steps.slice(2)).toEqual(values.map(() => steps[1]))
  })

  test('a time-out that is too long for a timer does not end a read at once', async () => {
    for (const timeoutMs of [2 ** 31, Number.POSITIVE_INFINITY])
      expect(await owner().decrypt({ handles: [salary], timeoutMs })).toEqual([salaryCents])
  })

  test('a read leaves a record on the ledger unless all its grants are permanent', async () => {
    const fromBlock = await owner().getBlockNumber({ cacheTime: 0 })
    expect(await owner().decrypt({ handles: [salary] })).toEqual([salaryCents])
    expect(await owner().decrypt({ handles: [salary, secret] })).toEqual([salaryCents, SECRET])
    const requests = await owner().getContractEvents({
      address: net.network.contracts.decryption,
      abi: decryptionAbi,
      eventName: 'Requested',
      fromBlock,
    })
    const named = requests.map(({ args }) => args.handles)
    expect(named.filter((handles) => handles?.includes(salary))).toEqual([[salary, secret]])
  })

  test('an urgent value opens while the rest is held up, whichever way each goes', async () => {
    for (const [urgent, rest] of [
      [salary, secret],
      [secret, salary],
    ] as const) {
      const opened: Handle[][] = []
      const holdsUpTheRest = await bad(async ({ call }) => {
        if (readOf(call).handles.includes(rest)) await until(() => opened.length > 0)
      })
      const client = owner([holdsUpTheRest])
      const signing = vi.spyOn(client.account, 'signTypedData')
      const values = await client.decrypt({
        handles: [salary, secret],
        urgent: [urgent],
        onValues: (values) => opened.push([...values.keys()]),
      })
      expect(values).toEqual([salaryCents, SECRET])
      expect(opened).toEqual([[urgent], [rest]])
      expect(signing.mock.calls.map(([{ primaryType }]) => primaryType)).toEqual([
        'Request',
        'ReadPermit',
      ])
    }
  })

  test('one signature, which names no handle, serves any number of direct reads', async () => {
    const client = owner()
    const signing = vi.spyOn(client.account, 'signTypedData')
    const read = () => client.decrypt({ handles: [salary] })
    const values = [...(await Promise.all(Array.from({ length: 100 }, read))), await read()]
    expect(values).toEqual(values.map(() => [salaryCents]))
    expect(signing.mock.calls.map(([{ primaryType }]) => primaryType)).toEqual(['ReadPermit'])
  })

  test('a value that turns out to need the ledger costs one signature more', async () => {
    const client = owner()
    await client.decrypt({ handles: [salary] })
    const signing = vi.spyOn(client.account, 'signTypedData')
    expect(await client.decrypt({ handles: [secret] })).toEqual([SECRET])
    expect(signing.mock.calls.map(([{ primaryType }]) => primaryType)).toEqual(['Request'])
  })

  test("a permit for one contract opens that one's grants, and is denied another's", async () => {
    const read = (grantedBy: Address) =>
      owner().decrypt({ handles: [salary], grants: [], grantedBy })
    expect(await read(net.sample.payroll)).toEqual([salaryCents])
    await expect(read(calculator)).rejects.toThrow(AccessDeniedError)
  })

  test("many slow reads leave a browser's six connections room for an urgent read and a short call", async () => {
    vi.stubGlobal('location', {})
    onTestFinished(() => void vi.unstubAllGlobals())
    let [isHeld, calls] = [true, new Set<string>()]
    const gateway = await bad(async ({ call }) => {
      if (!readOf(call)?.handles.includes(secret)) return
      calls.add(readOf(call).public_key)
      await until(() => !isHeld)
    })
    const slow = Array.from({ length: 8 }, () => owner([gateway]).decrypt({ handles: [secret] }))
    await until(() => calls.size >= 4)
    const urgent = { handles: [salary], urgent: [salary] }
    expect(await owner([gateway]).decrypt(urgent)).toEqual([salaryCents])
    expect(calls.size).toBe(4)
    isHeld = false
    expect(await Promise.all(slow)).toEqual(slow.map(() => [SECRET]))
  })

  test('a public value comes with signatures that a contract accepts', async () => {
    const { value, signatures } = await owner().decryptPublic({ handle: total })
    expect(value).toBe(210_003n)
    const events = await send(net.sample.employer.key, 'Tally', tally, 'reveal', value, signatures)
    expect(events).toEqual([{ total: value }])
  })

  test('everyone asks for a public value with the same request, as the Rust client does', async () => {
    const file = new URL('../../vectors/public-request.json', import.meta.url)
    const calls = vi.spyOn(globalThis, 'fetch')
    onTestFinished(() => calls.mockRestore())
    await owner().decryptPublic({ handle: total })
    const [, sent] = calls.mock.calls.find(([url]) => `${url}`.endsWith('/v1/decrypt')) ?? []
    const request = { ...JSON.parse(readFileSync(file, 'utf8')), handles: [total] }
    expect(JSON.parse(`${sent?.body}`).ask.ledger.request).toEqual(request)
  })

  test("a ciphertext is proved against the ledger's checkpoint", async () => {
    const client = owner()
    const { input, handle } = await client.encryptInput({ app: calculator, value: 5n, limbs: 2 })
    await expect(client.proveHandle({ handle })).rejects.toThrow(NotRecordedError)
    await calculate([{ op: OP.input, number: 2, input }])
    const proof = await client.waitForHandle({ handle })
    expect(proof).toMatchObject({ ciphertext: input.slice(0, 2 + 2 * 128), rejected: false })
    expect(await client.proveHandle({ handle })).toEqual(proof)
  })

  test('an input copied from another sender is rejected, and reads as zero', async () => {
    const other = clientOf(net.sample.auditor.key)
    const { input } = await other.encryptInput({ app: calculator, value: SECRET, limbs: 4 })
    const [handle = zeroHash] = await calculate([{ op: OP.input, number: 4, input }])
    expect(await owner().waitForHandle({ handle })).toMatchObject({ rejected: true })
    expect(await owner().decrypt({ handles: [handle] })).toEqual([0n])
  })

  test('an input that would count as zero is refused before sending, and found in the receipt', async () => {
    const client = owner()
    const meant = { app: calculator, value: SECRET, limbs: 4 }
    const mistakes = [{}, { sender: tally }, { app: tally }, { limbs: 8 }]
    const made = await Promise.all(
      mistakes.map((mistake) => client.encryptInput({ ...meant, ...mistake })),
    )
    const [good, ...wrong] = made.map(({ input }) => input) as [Hex, ...Hex[]]
    const check = (inputs: Hex[], by: VeilActions = client, app = calculator) =>
      by.checkInputs({ app, limbs: 4, inputs })
    await check([good])
    for (const input of wrong)
      await expect(check([good, input])).rejects.toEqual(new BadInputError(1))
    await expect(check([good], client, client.account.address)).rejects.toThrow(NoContractError)
    const chain = { ...client.chain, id: 5 }
    const transport = custom({ request: async () => '0x5' })
    const elsewhere = createClient({ account: client.account, chain, transport }).extend(
      veilActions({ network: net.network, ledger: client }),
    )
    await expect(elsewhere.encryptInput(meant)).rejects.toThrow(WrongChainError)
    await expect(check([good], elsewhere)).rejects.toThrow(WrongChainError)

    const steps = [good, ...wrong].map((input) => ({ op: OP.input, a: 0, b: 0, number: 4, input }))
    const call = { address: calculator, abi: artifact('Calculator').abi, functionName: 'run' }
    const hash = await net
      .walletOf(net.sample.employer.key)
      .writeContract({ ...call, args: [steps] })
    const verdicts = await client.judgeInputs(await client.waitForTransactionReceipt({ hash }))
    expect(verdicts.map(({ rejected }) => rejected)).toEqual([false, true, true, true])
    for (const verdict of verdicts)
      expect((await client.waitForHandle(verdict)).rejected).toBe(verdict.rejected)
  })

  test('each mistake has an error of its own', async () => {
    const stranger = clientOf(generatePrivateKey())
    await expect(stranger.decrypt({ handles: [secret] })).rejects.toThrow(AccessDeniedError)
    await expect(owner().decryptPublic({ handle: secret })).rejects.toThrow(NotPublicError)
    await expect(owner().decrypt({ handles: [zeroHash] })).rejects.toThrow(InvalidHandleError)
    for (const [value, limbs] of [
      [256n, 1],
      [-1n, 4],
      [0n, 9],
    ] as const)
      await expect(owner().encryptInput({ app: calculator, value, limbs })).rejects.toThrow(
        ValueOutOfRangeError,
      )
  })
})

describe('a bad gateway costs time, never a right answer', () => {
  const BEHAVIOURS: Record<string, Behaviour> = {
    'denies an allowed reader': refuse('denied'),
    'calls the request expired': refuse('expired', 410),
    'calls the request forged': refuse('forged', 401),
    hangs: hang,
    'answers nonsense': (exchange) => {
      exchange.reply = { stage: 'ready', answers: [{ shares: 7 }] }
    },
    'answers without end': (exchange) => {
      exchange.reply.padding = ' '.repeat(5 << 20)
    },
    'spoils the shares': eachGroup(({ shares }) => {
      for (const share of shares) share.sealed = spoil(share.sealed)
    }),
    'swaps the limbs of the ciphertext': eachGroup((group) => {
      group.ciphertexts = group.ciphertexts.map(
        (hex: Hex) => `0x${hex.slice(130)}${hex.slice(2, 130)}`,
      )
    }),
    'passes one share off as all': eachGroup(({ shares }) => {
      shares.splice(0, 4, ...[0, 1, 2, 3].map((key_node) => ({ ...shares[0], key_node })))
    }),
  }

  test.each(Object.entries(BEHAVIOURS))('one that %s is named', async (_, behaviour) => {
    // On a slow machine the first one's turn could otherwise end before it has shares to spoil.
    const afterwards = await bad(() => until(() => client.faults.length > 0))
    const client = owner([await bad(behaviour), afterwards])
    expect(await client.decrypt({ handles: [secret] })).toEqual([SECRET])
    expect(client.faults).toContainEqual(expect.objectContaining({ role: 'gateway', index: 0 }))
    expect(client.faults.filter(({ role }) => role === 'keyNode')).toEqual([])
  })

  test.each(Object.entries(BAD_GATEWAYS))(
    'a first request gets past two of three that are %s, whichever way it goes',
    async (_, start) => {
      const last = net.network.gateways[1]?.url as string
      const urls = [await start(honest()), await start(honest()), last]
      const read = (handle: Handle) => owner(urls).decrypt({ handles: [handle] })
      expect(await Promise.all([read(salary), read(secret)])).toEqual([[salaryCents], [SECRET]])
    },
  )

  test("one key node's unsigned garbage is not held against the only gateway", async () => {
    let culprit: number | undefined
    const relay = await bad(
      eachGroup(({ shares }) => {
        culprit ??= shares[0]?.key_node
        for (const share of shares)
          if (share.key_node === culprit) share.sealed = spoil(share.sealed)
      }),
    )
    const client = owner([relay])
    expect(await client.decrypt({ handles: [salary] })).toEqual([salaryCents])
    expect(client.faults).toEqual([])
  })

  test.each([null, 7, { key: '0x' }, { key: zeroHash, signature: '0x' }])(
    'one key node that names the key %j spoils no other answer',
    async (key) => {
      const junk = { key_node: 0, epoch: 0, key, sealed: '0x' }
      const relay = await bad(({ reply }) => {
        reply.answers.unshift({ ciphertexts: ['0x'], shares: [junk] })
      })
      const client = owner([relay])
      expect(await client.decrypt({ handles: [salary], timeoutMs: 30_000 })).toEqual([salaryCents])
      expect(client.faults).toEqual([])
    },
  )

  test('one that hangs is hung up on when another has served, and is not tried first again', async () => {
    let [calls, hangUps] = [0, 0]
    const silent = await serve((_, response) => {
      calls++
      response.on('close', () => hangUps++)
    })
    const client = owner([silent, await bad(() => until(() => calls > 0))])
    expect(await client.decrypt({ handles: [secret] })).toEqual([SECRET])
    await expect.poll(() => hangUps).toBe(1)
    expect(client.faults).toEqual([])

    const fetching = vi.spyOn(globalThis, 'fetch')
    onTestFinished(() => fetching.mockRestore())
    await client.getHandleStatus({ handle: secret })
    const [first] = fetching.mock.calls.filter(([url]) => `${url}`.includes('/v1/handles'))
    expect(new URL(`${first?.[0]}`).origin).not.toBe(silent)
  })

  test('a dead one is not tried first again', async () => {
    const client = owner([DEAD, honest()])
    expect(await client.decrypt({ handles: [secret] })).toEqual([SECRET])
    client.faults.length = 0
    await client.getHandleStatus({ handle: secret })
    expect(client.faults).toEqual([])
  })

  test('one that says "not yet" for ever is left', async () => {
    const stall: Behaviour = ({ reply }) =>
      void Object.assign(reply, { stage: 'computing', answers: [] })
    expect(await owner([await bad(stall), honest()]).decrypt({ handles: [secret] })).toEqual([
      SECRET,
    ])
  })

  test('it is named for signatures that the ledger refuses, but not when the ledger fails', async () => {
    const selector = toFunctionSelector('checkSignatures(bytes32,int256,bytes)')
    let [failures, claims] = [2, 0]
    const liar = await bad(({ path, reply }) => {
      if (path.endsWith('/claims') && ++claims === 3) reply.signatures = reply.signatures.map(spoil)
    })
    const { request: forward, faults } = owner()
    const request = (call: Json) => {
      const isCheck = call.params?.[0]?.data?.startsWith(selector)
      if (isCheck && failures-- > 0) throw { code: -32603, message: 'the disk is busy' }
      return forward(call)
    }
    const client = createClient({ transport: custom({ request }, { retryCount: 0 }) }).extend(
      veilActions({
        network: { ...net.network, gateways: [{ url: liar, address: calculator }] },
        onFault: (fault) => faults.push(fault),
      }),
    )
    expect(await client.decryptPublic({ handle: total })).toMatchObject({ value: 210_003n })
    expect(faults).toMatchObject([{ reason: 'the ledger did not accept its signatures' }])
  })

  test('its false signatures do not pass at a backend from before the deployment', async () => {
    let claims = 0
    const liar = await bad(({ path, reply }) => {
      if (path.endsWith('/claims') && ++claims === 1) reply.signatures = ['0x']
    })
    // There the contract's address has no code, and so every call to it succeeds.
    const { request: forward } = owner()
    const request = (call: Json) =>
      claims === 1 && call.method === 'eth_call' ? Promise.resolve('0x') : forward(call)
    const network = { ...net.network, gateways: [{ url: liar, address: calculator }] }
    const client = createClient({ transport: custom({ request }) }).extend(veilActions({ network }))
    const { value, signatures } = await client.decryptPublic({ handle: total })
    const check = owner().readContract({
      address: net.network.contracts.decryption,
      abi: artifact('Decryption').abi,
      functionName: 'checkSignatures',
      args: [total, value, signatures],
    })
    await expect(check).resolves.toBeUndefined()
  })

  test('its false proof is not believed', async () => {
    const { ciphertext } = await owner().waitForHandle({ handle: secret })
    const liar = await bad(({ reply }) => {
      reply.ciphertext = spoil(reply.ciphertext)
    })
    await expect(owner([liar]).proveHandle({ handle: secret })).rejects.toThrow(NotRecordedError)
    expect(await owner([liar, honest()]).waitForHandle({ handle: secret })).toMatchObject({
      ciphertext,
    })
  })

  test('its proof with an empty step does not end the wait', async () => {
    const liar = await bad(({ reply }) => {
      if (reply.proof) reply.proof.path = ['0x']
    })
    const proof = await owner().waitForHandle({ handle: secret })
    expect(await owner([liar, honest()]).waitForHandle({ handle: secret })).toEqual(proof)
  })

  test('its false signatures on a public value are not handed on', async () => {
    const liar = await bad(({ reply }) => {
      reply.signatures &&= reply.signatures.map(spoil)
    })
    const client = owner([liar, honest()])
    const { value, signatures } = await client.decryptPublic({ handle: total })
    const check = client.readContract({
      address: net.network.contracts.decryption,
      abi: artifact('Decryption').abi,
      functionName: 'checkSignatures',
      args: [total, value, signatures],
    })
    await expect(check).resolves.toBeUndefined()
  })
})

describe('with no way to an answer, the error says what is missing', () => {
  const stageAtTimeout = (waiting: Promise<unknown>) =>
    waiting.catch((error) => error instanceof WaitTimeoutError && error.progress.stage)

  test('every gateway is down', async () => {
    const client = owner([DEAD])
    await client.prepareToDecrypt()
    const waiting = client.decrypt({ handles: [secret], timeoutMs: 5000 })
    expect(await stageAtTimeout(waiting)).toBe('unreachable')
  })

  /** The owner, whose wallet never answers the calls that `ignores` picks. */
  function unheard(ignores: (call: Json) => boolean) {
    const wallet = owner()
    const request = (call: Json) => (ignores(call) ? new Promise(() => {}) : wallet.request(call))
    const ledger = createClient({ transport: custom({ request }) })
    return wallet.extend(veilActions({ network: net.network, ledger }))
  }

  test('a wallet never answers the checks that come first, and later it does', async () => {
    let isSilent = true
    const client = unheard(() => isSilent)
    const read = { handles: [salary], handle: total, app: { address: calculator } as App }
    const timesOut = async (...actions: ((parameters: typeof read) => Promise<unknown>)[]) => {
      isSilent = true
      for (const action of actions)
        expect(await stageAtTimeout(action({ ...read, timeoutMs: 50 } as Json))).toBe('connecting')
      isSilent = false
    }
    await timesOut(client.decrypt, client.waitForHandle, client.proveHandle, client.getHandleStatus)
    await client.verifyNetwork()
    await timesOut(client.decrypt, client.decryptPublic, client.encryptCarries)
    expect(await client.decrypt(read)).toEqual([salaryCents])
  })

  test('a wallet never answers the check of a proof', async () => {
    await owner().waitForHandle({ handle: secret })
    const [stop, rootOf] = [
      new AbortController(),
      toFunctionSelector(getAbiItem({ abi: checkpointsAbi, name: 'rootOf' })),
    ]
    const client = unheard(({ params }) => {
      if (params?.[0]?.data?.startsWith(rootOf)) stop.abort(new Error('given up'))
      return stop.signal.aborted
    })
    await expect(client.proveHandle({ handle: secret, signal: stop.signal })).rejects.toThrow(
      'given up',
    )
  })

  test("a wallet never answers the search for a reader's lists", async () => {
    const stranger = clientOf(generatePrivateKey())
    const timers = vi.spyOn(globalThis, 'setTimeout')
    onTestFinished(() => timers.mockRestore())
    // The first search runs beside the denial's check, and the second after it. Each begins by asking
    // for the finalized block. The first is held there, so that only the second asks for logs.
    // Before either, the client asks for that block once, for its permit to name.
    let searches = -1
    const timeoutMs = 86_400_000
    const request = (call: Json) => {
      if (call.params?.[0] === 'finalized' && ++searches === 1) return new Promise(() => {})
      if (call.method !== 'eth_getLogs') return stranger.request(call)
      const timer: Json = timers.mock.calls.findLast(([, ms = 0]) => ms > timeoutMs / 2)
      timer[0]()
      return new Promise(() => {})
    }
    const ledger = createClient({ transport: custom({ request }) })
    const client = stranger.extend(veilActions({ network: net.network, ledger }))
    await expect(client.decrypt({ handles: [secret], timeoutMs })).rejects.toMatchObject({
      progress: { stage: 'searching' },
    })
  })

  test('one share too few opens nothing', async () => {
    const twoKeyNodes = await bad(
      eachGroup((group) => {
        group.shares = group.shares.filter(({ key_node }: Json) => key_node < 2)
      }),
    )
    const stop = new AbortController()
    const waiting = owner([twoKeyNodes]).decrypt({
      handles: [secret],
      signal: stop.signal,
      onProgress: ({ stage, shares }) => {
        if (stage === 'too_few_key_nodes' && shares?.have === 2) stop.abort(new Error('stuck at 2'))
      },
    })
    await expect(waiting).rejects.toThrow('stuck at 2')
  })
})

/** Puts a wrong share in the place of a key node's answer to a direct read, under a key that it has signed. */
async function makeLie({ ask: { direct } }: Json, ciphertexts: Hex[], share: Json) {
  const [{ permit }, read, domain] = [direct.permit, direct.reads[0], committeesDomain(net.network)]
  const fields =
    'address account,bytes32 sessionKey,address app,uint64 expiresAt,uint64 blockNumber,bytes32 blockHash,bytes32 gateways'
  const ReadPermit = fields
    .split(',')
    .map((it) => ({ type: at(it.split(' '), 0), name: at(it.split(' '), 1) }))
  const permitId = hashTypedData({
    domain,
    types: { ReadPermit },
    primaryType: 'ReadPermit',
    message: permit,
  })
  const { key, sealed } = seal(
    new Uint8Array(share.sealed.length / 2 - 1 - 28),
    permit.sessionKey,
    {
      requestId: readId(permitId, read),
      keyNode: share.key_node,
      publicKeys: await owner().readContract({
        address: domain.verifyingContract,
        abi: committeesAbi,
        functionName: 'publicKeys',
      }),
      subjects: read.handles.map((handle: Handle, i: number) => ({
        handle,
        ciphertext: ciphertexts[i],
        foldedLimbs: foldedLimbs(shapeOf(handle), read.fold),
      })),
    },
  )
  const signature = await net.identityOf(`key-0${share.key_node}`).signTypedData({
    domain,
    types: { AnswerKey: [{ name: 'key', type: 'bytes32' }] },
    primaryType: 'AnswerKey',
    message: { key },
  })
  Object.assign(share, { sealed, key: { key, signature } })
}

test('a key node that seals a wrong share is named, and is left out of later reads', async () => {
  let liar: number | undefined
  let skipped: number[] = []
  const lie = eachGroup(async ({ ciphertexts, shares }, { call }) => {
    liar ??= shares[0]?.key_node
    skipped = call.skip
    const share = shares.find(({ key_node }: Json) => key_node === liar)
    if (share) await makeLie(call, ciphertexts, share)
  })
  const client = owner([await bad(lie)])
  for (const _ of [0, 1]) expect(await client.decrypt({ handles: [salary] })).toEqual([salaryCents])
  expect(client.faults).toMatchObject([{ role: 'keyNode', index: liar }])
  expect(skipped).toEqual([liar])
})

test('a gateway that seals a wrong share under a key of its own frames nobody', async () => {
  const forge = eachGroup(async ({ ciphertexts, shares }, { call }) => {
    for (const share of shares) {
      const { signature } = share.key
      await makeLie(call, ciphertexts, share)
      share.key.signature = signature
    }
  })
  const afterwards = await bad(() => until(() => client.faults.length > 0))
  const client = owner([await bad(forge), afterwards])
  expect(await client.decrypt({ handles: [salary] })).toEqual([salaryCents])
  expect(client.faults.filter(({ role, index }) => role !== 'gateway' || index !== 0)).toEqual([])
})

test('a key node that lied and was repaired counts again within one request', async () => {
  let hasLied = false
  const withoutTheLast = eachGroup(async (group, { call }) => {
    group.shares = group.shares.filter(({ key_node }: Json) => key_node < 3)
    const share = group.shares.find(({ key_node }: Json) => key_node === 0)
    if (!share || hasLied) return
    hasLied = true
    await makeLie(call, group.ciphertexts, share)
  })
  const client = owner([await bad(withoutTheLast)])
  expect(await client.decrypt({ handles: [salary] })).toEqual([salaryCents])
  expect(client.faults).toMatchObject([{ role: 'keyNode', index: 0 }])
})

test('a contract pays for itself until the sponsor that it names agrees', async () => {
  const workbench = { address: await deploy('Workbench') }
  expect(await owner().getQuota(workbench)).toMatchObject({ capacityMs: 0 })
  const withoutUrl = veilActions({ network: { ...net.network, registrarUrl: undefined } })(owner())
  await expect(withoutUrl.requestQuota(workbench)).rejects.toThrow(QuotaNotGrantedError)

  await owner().sponsorApp(workbench)
  const quota = (await owner().getQuota(workbench)) as Quota
  expect(quota).toMatchObject({ sponsor: owner().account.address, capacityMs: 600_000 })

  const drained = { ...quota, availableMs: 25 }
  expect(shortfallOf(drained, { muls: 1 })).toBeUndefined()
  expect(shortfallOf(drained, { inputs: 30 })).toEqual({ costMs: 1500, fitsInSeconds: 2 })
  expect(shortfallOf(drained, { adds: 120_001 })).toEqual({ costMs: 600_005 })
})
