/** More faults, added by a second reviewer. They come after the acts, which each seed plays as it did before. */

import { appendFile, readdir, readFile, rm, writeFile } from 'node:fs/promises'
import { join } from 'node:path'
import type { Hex } from 'viem'
import { type Act, outage, reorg, type Stage, unmask } from './acts.ts'
import { now } from './record.ts'
import type { Member } from './rig/cluster.ts'
import { startLyingKeyNodes } from './rig/liar-thread.ts'
import { Relay } from './rig/relay.ts'
import { subscribe } from './stream.ts'
import { must, range, sleep, until } from './util.ts'
import { ask, batchOf, calls, streams } from './wire.ts'

/** A replica may be this far behind the leader, and so may a key node that reads it. */
const REPLICA_LAG_BLOCKS = 4
const CROSSING_PORTS = 2000
const FIRST_REPLY_MS = 120_000

/** Asks a node about the past from before it listens, and records the first reply that is no refusal. */
async function firstReply({ record }: Stage, node: Member, unknownTo: () => Promise<number>) {
  const unknown = await until(`${node.name}'s first reply`, unknownTo, FIRST_REPLY_MS, 10)
  record.firstReplies.push({ node: node.name, unknown })
}

/**
 * An operator takes a stream while it is catching up. It must push nothing until it has passed `finalized`,
 * and then every vote that it owes, on that same stream. Returns how many came too soon or never.
 */
export async function votesAmiss(node: Pick<Member, 'url' | 'get'>, add: Hex[], finalized: number) {
  const owed = new Set(add)
  let first: Promise<number> | undefined
  const stream = await subscribe(
    streams.results,
    { url: node.url, class: 'covered' },
    ({ votes }) => {
      first ??= node.get('/v1/status').then(
        // By now it may have caught up, so its present head is not enough.
        ({ head, head_at_first_push }) =>
          head >= finalized && (head_at_first_push ?? -1) >= finalized ? 0 : votes.length,
        () => votes.length,
      )
      for (const { handle } of votes) owed.delete(handle)
      if (owed.size === 0) stream.close()
    },
  )
  stream.send({ cancel: [], add: add.map((handle) => [handle]) })
  const patience = setTimeout(() => stream.close(), FIRST_REPLY_MS)
  await stream.closed
  clearTimeout(patience)
  return (await must(first, 'a vote')) + owed.size
}

/** Gives each side a network file in which the other side is behind links. Returns those links. */
async function divide({ cluster }: Stage, sides: [Member[], Member[]]) {
  const links = []
  await cluster.kill(sides.flat())
  for (const [side, near] of sides.entries()) {
    const root = join(must(near[0]).dir, '..')
    let network = await readFile(join(root, 'network.toml'), 'utf8')
    for (const { host, port } of must(sides[1 - side])) {
      links.push(new Relay({ host, port: port + CROSSING_PORTS, targetPort: port }))
      network = network.replace(`${host}:${port}`, `${host}:${port + CROSSING_PORTS}`)
    }
    await writeFile(join(root, `side-${side}.toml`), network)
    for (const file of near.map(({ dir }) => join(dir, 'node.toml')))
      await writeFile(file, `${await readFile(file)}`.replace('network.toml', `side-${side}.toml`))
  }
  cluster.restore()
  await cluster.ready()
  return links
}

export const ENCORES: { [name: string]: Act } = {
  async 'nodes with old and empty disks are asked before they have caught up'(stage, dice) {
    const { cluster, record, load } = stage
    await cluster.ready()
    const [source, ...operators] = dice.sample(cluster.all('operator'), 7) as [Member, ...Member[]]
    const keyNodes = dice.sample(cluster.all('keynode'), 4)
    const victims = [...operators, ...keyNodes]
    const rewound = victims.filter((_, i) => i % 2 === 0)
    await cluster.photograph(rewound)
    const photographed = must(record.finality.at(-1)).block + 6
    const recorded = await until('newer checkpoints', async () => {
      const { recorded_through } = await source.get('/v1/status')
      return recorded_through > photographed + 8 && recorded_through
    })
    await reorg(stage, dice, 6)
    await cluster.rewind(rewound)
    await cluster.wipe(victims.filter((victim) => !rewound.includes(victim)))

    const old = load.settled.filter(({ block }) => block <= recorded)
    const handles = [...new Set([...old.slice(0, 20), ...old.slice(-100)].map((it) => it.handle))]
    const finalized = must(record.finality.at(-1)).block - REPLICA_LAG_BLOCKS
    const requests = record.inclusions.filter(({ block }) => block <= finalized).slice(-20)
    cluster.restore(victims)
    // These cannot catch up for the first seconds, whatever their disks say.
    cluster.cut([...operators.slice(0, 2), ...keyNodes.slice(0, 2)])
    await Promise.all([
      ...operators.map((node) =>
        firstReply(stage, node, async () => {
          const { votes } = await ask(node.url, calls.votes, handles)
          return handles.length - votes.length
        }),
      ),
      ...operators.map((node) =>
        firstReply(stage, node, () => votesAmiss(node, handles, finalized)),
      ),
      // A key node refuses every batch until it has caught up, an empty one too.
      ...keyNodes.map((node) =>
        firstReply(stage, node, async () => {
          const empty = batchOf({ class: 'covered', block: 0 }, [])
          const shares = await ask(node.url, calls.shares, empty)
          return requests.filter(({ block }) => block > shares.finalized).length
        }),
      ),
      sleep(4000).then(() => cluster.restore(victims)),
    ])
  },

  async 'a partition leaves neither side a quorum'(stage, dice) {
    const { cluster } = stage
    const minority = [
      ...dice.sample(cluster.all('operator'), 7),
      ...dice.sample(cluster.all('keynode'), 4),
      dice.pick(cluster.all('gateway')),
    ]
    const majority = cluster
      .all('operator', 'keynode', 'gateway')
      .filter((node) => !minority.includes(node))
    const links = await divide(stage, [majority, minority])
    await sleep(2000)
    cluster.note('partition', minority)
    for (const link of links) link.cut()
    for (const node of minority) node.isAcross = true
    try {
      await sleep(500)
      // The majority has 9 key nodes and 13 operators, so one vote too few is all that stops it.
      await outage(stage, 'operators', async () => {
        await sleep(6000)
        await reorg(stage, dice, 6, 'shuffle')
        await sleep(8000)
      })
    } finally {
      for (const link of links) link.heal()
      for (const node of minority) node.isAcross = false
    }
    await sleep(4000)
  },

  async 'the ledger is paused, torn, and left with one true copy'(stage, dice) {
    const { cluster } = stage
    const ledgers = cluster.all('ledger', 'replica')
    await cluster.ready(ledgers)
    cluster.pause((await cluster.ledgers())[0])
    await sleep(4000)
    cluster.restore()
    await sleep(2000)

    await cluster.kill(ledgers, 'tear')
    for (const data of ledgers.map(({ dir }) => join(dir, 'data'))) {
      const later = (await readdir(data)).filter((name) => /^blocks\.\d+\.log$/.test(name))
      const torn = (await readFile(join(data, 'blocks.log'))).subarray(0, 24)
      await appendFile(join(data, later.sort().at(-1) ?? 'blocks.log'), torn)
      await rm(join(data, 'index'), { recursive: true })
    }
    cluster.restore()
    await cluster.ready(ledgers)
    if (ledgers.length === 1) return

    // Whatever the leader calls final meanwhile is lost, unless a follower really has it.
    await sleep(2000)
    const [first, paused] = await cluster.ledgers()
    cluster.pause(paused)
    await sleep(5000)
    await cluster.wipe(first)
    await cluster.kill(paused)
    cluster.restore()
    await cluster.ready(ledgers)

    // The follower that is behind comes back first.
    const [leader, others] = await cluster.ledgers()
    const followers = dice.sample(others)
    await cluster.kill(followers.slice(0, 1))
    await sleep(5000)
    await cluster.wipe(leader)
    await cluster.kill(followers.slice(1))
    cluster.restore([...leader, ...followers.slice(0, 1)])
    await sleep(5000)
  },

  async 'four lying key nodes and two lying gateways'(stage, dice) {
    const { cluster, record, readers } = stage
    await cluster.ready()
    const [source, ...others] = dice.sample(cluster.all('keynode'), 6) as [Member, ...Member[]]
    const [seats, ninth] = [others.slice(0, 4), others.slice(4)]
    const gateways = dice.sample(cluster.all('gateway'), 2)
    record.liars.push(...seats.map(({ name }) => name))
    await cluster.kill(seats)
    const gateway = must(cluster.all('gateway')[2])
    const liars = await startLyingKeyNodes(record, seats, source, gateway)
    cluster.note('tamper', gateways)
    readers.tampering = { urls: gateways.map(({ url }) => url), dice: dice.fork('lies') }
    await sleep(7000)
    await reorg(stage, dice, 6).finally(async () => {
      await sleep(7000)
      // Liars are slower than honest nodes, so their shares reach readers mostly when nine cannot be had without.
      const fromMs = now()
      cluster.pause(ninth)
      await sleep(6000)
      record.liarsNeeded.push({ fromMs, toMs: now() })
      readers.tampering = undefined
      await unmask(stage, 'forge shares', seats, liars)
    })
  },

  async 'a backlog of deep chains, with six operators down'(stage, dice) {
    const { cluster, load } = stage
    await cluster.ready()
    await cluster.kill(dice.sample(cluster.all('operator'), 6))
    await outage(stage, 'backlog', async () => {
      for (const i of range(4)) load.deepChain(dice.fork(`chain/${i}`))
      await sleep(2000)
      await reorg(stage, dice, 6, 'shuffle')
      await sleep(14_000)
    })
  },
}
