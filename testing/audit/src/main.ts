/** `main.js SEED` plays one run and judges it. `main.js RECORD.json` judges a saved one. */

import { execFileSync } from 'node:child_process'
import { mkdirSync, readFileSync, rmSync, writeFileSync } from 'node:fs'
import { join, relative } from 'node:path'
import { performance } from 'node:perf_hooks'
import { encodeFunctionData, type Hex } from 'viem'
import { ACTS } from './acts.ts'
import { BROKEN_STREAMS } from './broken-streams.ts'
import { Intruder } from './clients/intruder.ts'
import { rpc, Sender, watchFinality } from './clients/ledger.ts'
import { Load } from './clients/load.ts'
import { Readers } from './clients/readers.ts'
import { copyLedger, inspectOperators, searchForPlaintext } from './closing.ts'
import { ENCORES } from './encores.ts'
import { decryptionAbi } from './formats.ts'
import { emptyRecord, now, type RunRecord } from './record.ts'
import { Cluster, type Member } from './rig/cluster.ts'
import { CHECKOUT, deploy } from './rig/deploy.ts'
import { accountOf } from './rig/identity.ts'
import { STORES } from './stores.ts'
import { CLASSES, subscribe } from './stream.ts'
import { disturbTheFirstCeremony, SUCCESSION } from './succession.ts'
import { Dice, hex, must, range, sha256, sleep, unhex, until } from './util.ts'
import { report } from './verdict/report.ts'
import { ask, calls, streams } from './wire.ts'

const say = (text: string) => console.log(`${`${Math.round(now() / 1000)}`.padStart(4)} s  ${text}`)

/** Users, recorder and intruder share this thread. While it is full, an act is slow whatever the nodes do. */
async function watchingOwnThread(work: Promise<unknown>) {
  const before = performance.eventLoopUtilization()
  await work
  const { utilization } = performance.eventLoopUtilization(before)
  say(`  (the audit's own thread was ${Math.round(100 * utilization)}% busy)`)
}

/** Asks an operator on a stream, which is opened anew if it has ended. */
function voteStream(record: RunRecord, { url, index: operator }: Member) {
  const open = () =>
    subscribe(
      streams.results,
      { url, class: must(CLASSES[operator % CLASSES.length]) },
      ({ votes }) => {
        for (const vote of votes) record.votes.push({ ...vote, operator })
      },
    )
  let opening: ReturnType<typeof open> | undefined
  const forget = () => {
    opening = undefined
  }
  return (handles: Hex[]) => {
    if (!opening) {
      opening = open()
      opening.then(({ closed }) => closed.then(forget), forget)
    }
    opening.then(
      (stream) => stream.send({ cancel: [], add: handles.map((handle) => [handle]) }),
      () => {},
    )
  }
}

/** An operator that has just come back is as likely to be asked as any other. It is asked both ways, and bytes count as a vote for their digest. */
async function sampleVotes(record: RunRecord, operators: Member[], load: Load, dice: Dice) {
  const askOnStream = operators.map((operator) => voteStream(record, operator))
  for (; ; await sleep(100)) {
    const { url, index: operator } = dice.pick(operators)
    const handles = [...dice.sample(load.settled, 4), ...record.fresh.slice(-4)].map(
      ({ handle }) => handle,
    )
    must(askOnStream[operator])(handles)
    ask(url, calls.ciphertexts, handles).then(
      (found) => {
        for (const [i, bytes] of found.entries())
          if (bytes)
            record.votes.push({
              handle: must(handles[i]),
              digest: hex(sha256(unhex(bytes))),
              operator,
            })
      },
      () => {},
    )
    ask(url, calls.votes, handles).then(
      ({ votes }) => record.votes.push(...votes.map((vote) => ({ ...vote, operator }))),
      () => {},
    )
  }
}

async function play(record: RunRecord, root: string) {
  const dice = new Dice(`${record.seed}`)
  const ledgerNodes = record.seed % 2 === 1 ? 3 : 1
  const cluster = new Cluster(record)
  const ledger = { url: '' }
  const keys = [
    ...range(21).map(() => dice.bytes()),
    ...range(3).map((i) => dice.fork(`bait/${i}`).bytes()),
  ]
  const users = keys.map((key) => new Sender(record, hex(key), ledger))
  const registrar = new Sender(record, hex(dice.fork('registrar').bytes()), ledger)
  say(
    `Seed ${record.seed}: setting up 20 operators, 13 key nodes, 3 gateways and ${ledgerNodes} ledger nodes`,
  )
  const addresses = users.map(({ account }) => account.address)
  const network = await deploy(
    cluster,
    record,
    root,
    ledgerNodes,
    addresses,
    registrar.account.address,
  )
  ledger.url = network.ledger
  const ledgers = cluster.all('ledger', 'replica')
  for (const member of ledgers) watchFinality(record, member, ledgers)
  for (const user of [...users, registrar]) user.keepResending()
  cluster.restore()

  const readers = new Readers(record, network)
  const gateway = accountOf(must(cluster.all('gateway')[0]).dir)
  const isTaken = async (id: Hex) => {
    const data = encodeFunctionData({ abi: decryptionAbi, functionName: 'requestedAt', args: [id] })
    return (
      BigInt(
        await rpc(
          ledger.url,
          'eth_call',
          { to: record.network.contracts.decryption, data },
          'latest',
        ),
      ) > 0n
    )
  }
  const intruder = new Intruder(
    record,
    cluster.all('keynode'),
    cluster.all('operator'),
    gateway,
    isTaken,
  )
  readers.onSent = (request, warrant) => intruder.show(request, warrant)
  readers.onInclusion = (request, block) => intruder.pursue(request, block)
  const load = new Load(
    record,
    dice.fork('load'),
    users.slice(0, 12),
    users.slice(12),
    readers,
    intruder,
  )
  const stage = { record, cluster, load, readers }
  await disturbTheFirstCeremony(stage, dice.fork('first ceremony'))
  await load.deploy(registrar)
  await cluster.ready()
  await load.start()
  sampleVotes(record, cluster.all('operator'), load, dice.fork('votes'))
  await sleep(5000)

  const attempt = (what: string, work: Promise<unknown>) =>
    work.catch((error) => record.mishaps.push(`${what}: ${error}`))
  for (const [name, act] of dice
    .sample(Object.entries(ACTS))
    .concat(
      dice.sample(Object.entries(ENCORES)),
      Object.entries({ ...BROKEN_STREAMS, ...SUCCESSION, ...STORES }),
    )) {
    say(name)
    cluster.note(name)
    await watchingOwnThread(attempt(name, act(stage, dice.fork(name))))
    cluster.restore()
  }

  say('Waiting for every answer and checkpoint')
  await load.drain()
  const last = Number(await until('the head', () => rpc(ledger.url, 'eth_blockNumber')))
  const isRecorded = async (operator: Member) =>
    (await operator.get('/v1/status')).recorded_through >= last
  await Promise.all([
    attempt(
      'key nodes',
      until('every answer', () => intruder.unanswered() === 0, 120_000),
    ),
    ...cluster.all('operator').map((operator) =>
      attempt(
        operator.name,
        until('checkpoints', () => isRecorded(operator), 120_000),
      ),
    ),
  ])
  say('Reading the final ledger, and all that each operator holds')
  await copyLedger(record, ledger.url)
  await inspectOperators(record, cluster.all('operator'))
  await cluster.stop()
  await searchForPlaintext(record, cluster.members)
}

async function audit(seed: number) {
  const commit =
    `${execFileSync('git', ['describe', '--always', '--dirty'], { cwd: CHECKOUT })}`.trim()
  const root = join(CHECKOUT, 'target/audit', `${seed}-${Date.now()}`)
  mkdirSync(root, { recursive: true })
  const record = emptyRecord(seed, commit)
  try {
    await play(record, root)
  } finally {
    writeFileSync(`${root}.json`, JSON.stringify(record))
    say(`The record is ${relative('.', root)}.json`)
  }
  // The users' loops never end, so judge a copy that they cannot add to.
  const passed = await report(structuredClone(record))
  if (passed) rmSync(root, { recursive: true })
  else console.log(`The nodes' logs and disks are in ${relative('.', root)}`)
  return passed
}

for (const signal of ['SIGINT', 'SIGTERM']) process.on(signal, () => process.exit(130))
const [argument = ''] = process.argv.slice(2)
const passed = /^\d+$/.test(argument)
  ? await audit(Number(argument))
  : await report(JSON.parse(readFileSync(argument, 'utf8')))
process.exit(passed ? 0 : 1)
