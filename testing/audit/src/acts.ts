/** The faults. A seed gives the order of the acts, their victims and their timing. */

import { type Hex, toEventSelector, toHex } from 'viem'
import { rpc } from './clients/ledger.ts'
import type { Load } from './clients/load.ts'
import type { Readers } from './clients/readers.ts'
import { now, type Outage, type RunRecord } from './record.ts'
import type { Cluster, Member } from './rig/cluster.ts'
import { NATS_OPERATORS } from './rig/deploy.ts'
import type { Impostor } from './rig/impostors.ts'
import { startLiar, startLyingKeyNodes } from './rig/liar-thread.ts'
import { type Dice, must, range, sleep, until } from './util.ts'

export type Stage = {
  record: RunRecord
  cluster: Cluster
  load: Load
  readers: Readers
}
export type Act = (stage: Stage, dice: Dice) => Promise<void>

const FATES = ['replay', 'shuffle', 'drop'] as const

const head = ({ cluster }: Stage) =>
  until('the head', async () =>
    Number(await rpc(must(cluster.all('ledger')[0]).url, 'eth_blockNumber')),
  )

const RECORDED = toEventSelector('Recorded(uint64,bytes32,bytes32)')

/** The batches whose checkpoints are in the blocks up to `last` at this moment. */
const recordedBatches = ({ cluster }: Stage, last: number) =>
  until('the checkpoints', async () => {
    const filter = { fromBlock: toHex(0), toBlock: toHex(last), topics: [RECORDED] }
    const url = must(cluster.all('ledger')[0]).url
    const logs = (await rpc(url, 'eth_getLogs', filter)) as { topics: Hex[] }[]
    return logs.map(({ topics }) => Number(topics[1]))
  })

export async function reorg(
  stage: Stage,
  dice: Dice,
  depth = 1 + dice.below(6),
  fate = dice.pick(FATES),
) {
  const seed = dice.below(2 ** 31)
  await until(
    'a reorganization',
    async () => {
      const [[leader]] = await stage.cluster.ledgers()
      return rpc(must(leader).controlUrl, 'ledger_reorg', depth, fate, seed)
    },
    60_000,
  )
  stage.cluster.note(`reorganization ${depth} ${fate}`)
}

/** Records a time in which nothing new may be accepted or opened, or the operators are behind. */
export async function outage(stage: Stage, role: Outage['role'], during: () => Promise<unknown>) {
  const [fromMs, firstBlock] = [now(), await head(stage)]
  await during()
  const [lastBlock, toMs] = [await head(stage), now()]
  const recorded = await recordedBatches(stage, lastBlock)
  stage.record.outages.push({ role, fromMs, toMs, firstBlock, lastBlock, recorded })
}

export async function unmask(
  { record, cluster }: Stage,
  what: string,
  seats: Member[],
  impostors: Impostor[],
) {
  cluster.note(what, seats)
  const answered = await Promise.all(impostors.map((impostor) => impostor.stop()))
  if (answered.every((calls) => calls === 0))
    record.mishaps.push(`nobody called those that ${what}`)
}

export const ACTS: { [name: string]: Act } = {
  async 'restarts during reorganizations'(stage, dice) {
    const { cluster } = stage
    for (const fate of dice.sample([...FATES, ...FATES])) {
      const victims = [
        ...dice.sample(cluster.all('operator'), 5),
        ...dice.sample(cluster.all('keynode'), 3),
        dice.pick(cluster.all('gateway')),
      ]
      await Promise.all([
        reorg(stage, dice, 6, fate),
        sleep(dice.below(60)).then(() => cluster.kill(victims)),
      ])
      cluster.restore(victims)
      await sleep(dice.below(600))
      await reorg(stage, dice)
      await sleep(1200)
    }
  },

  async 'key nodes left behind on an abandoned fork'(stage, dice) {
    const { cluster, load } = stage
    await cluster.ready()
    for (const round of range(3)) {
      const baits = await Promise.all(
        range(4).map((i) => load.bait(dice.fork(`bait/${round}/${i}`), i === 3)),
      )
      const deepest = Math.min(...baits.map(({ block }) => block))
      await until('a deeper fork', async () => (await head(stage)) >= deepest + 2 + round)
      const stale = [...cluster.all('keynode'), ...dice.sample(cluster.all('operator'), 8)]
      if (round === 0) cluster.cut(stale)
      if (round === 1) cluster.pause(stale)
      await reorg(stage, dice, 6, 'drop')
      for (const { sequel } of baits.slice(1)) sequel()
      await sleep(round === 2 ? 1000 : 4500)
      cluster.restore(stale)
      await sleep(1000)
    }
  },

  async 'killed again and again while catching up'(stage, dice) {
    const { cluster } = stage
    const victims = [
      ...dice.sample(cluster.all('operator'), 6),
      ...dice.sample(cluster.all('keynode'), 4),
    ]
    await cluster.wipe(victims)
    for (const _ of range(8)) {
      cluster.restore(victims)
      await sleep(dice.pick([20, 100, 400, 1000, 2500]) + dice.below(100))
      await (dice.chance(25) ? cluster.wipe(victims) : cluster.kill(victims))
    }
    // The others now need every one of the victims.
    cluster.restore(victims)
    const others = cluster.all('operator').filter((operator) => !victims.includes(operator))
    await cluster.kill(dice.sample(others, 6))
    await sleep(5000)
  },

  async 'a power loss that rewinds every disk'(stage, dice) {
    const { cluster } = stage
    // Without replicas the ledger's disk is the only copy, and is promised to survive only a crash.
    const ledgers =
      cluster.all('replica').length > 0 ? [dice.pick(cluster.all('ledger', 'replica'))] : []
    const rewound = [...cluster.all('operator', 'keynode', 'gateway'), ...ledgers]
    await cluster.photograph(rewound)
    await reorg(stage, dice, 6, 'shuffle')
    await sleep(6000)
    await reorg(stage, dice)
    await cluster.kill(cluster.members)
    await cluster.rewind(rewound)
    for (const member of dice.sample(cluster.members)) {
      cluster.restore([member])
      await sleep(dice.below(100))
    }
    await sleep(3000)
  },

  async 'every operator loses its disk'({ cluster }) {
    await cluster.wipe(cluster.all('operator'))
    cluster.restore()
    await sleep(10_000)
  },

  async 'seven operators down, and six of them echoing an eighth'(stage, dice) {
    const { cluster, record, load } = stage
    await cluster.ready()
    const [source, ...down] = dice.sample(cluster.all('operator'), 8) as [Member, ...Member[]]
    const old = await until('a checkpointed handle', async () => {
      const { recorded_through } = await source.get('/v1/status')
      return load.settled.findLast(({ block }) => block <= recorded_through)
    })
    await cluster.kill(down)
    const echoes = await Promise.all(
      down.slice(1).map((seat) => startLiar(record, seat, source, 'echo')),
    )
    // Fresh key nodes have no votes left over, so only a checkpoint can make an old handle readable.
    await cluster.wipe(cluster.all('keynode'))
    cluster.restore(cluster.all('keynode'))
    await outage(stage, 'operators', () =>
      Promise.all([sleep(12_000), stage.readers.read(old.reader, [old.handle], 'values')]),
    )
    await unmask(stage, 'echo', down.slice(1), echoes)
  },

  async 'five key nodes down, and then all the others'(stage, dice) {
    const { cluster } = stage
    const order = dice.sample(cluster.all('keynode'))
    await cluster.kill(order.slice(0, 5))
    await outage(stage, 'keyNodes', () => sleep(10_000))
    await cluster.wipe(order.slice(5))
    cluster.restore(order.slice(0, 9))
    await reorg(stage, dice, 6)
    await sleep(4000)
  },

  async 'six lying operators, lying key nodes and an empty disk'(stage, dice) {
    const { cluster, record } = stage
    await cluster.ready()
    const [source, novice, ...seats] = dice.sample(cluster.all('operator'), 8) as [
      Member,
      Member,
      ...Member[],
    ]
    const [keySource, ...keySeats] = dice.sample(cluster.all('keynode'), 3) as [Member, ...Member[]]
    record.liars.push(...[...seats, ...keySeats].map(({ name }) => name))
    await cluster.kill([...seats, ...keySeats])
    const gateway = must(cluster.all('gateway')[1])
    const keyLiars = await startLyingKeyNodes(record, keySeats, keySource, gateway)
    for (const manner of ['collude', 'bait'] as const) {
      const liars = await Promise.all(seats.map((seat) => startLiar(record, seat, source, manner)))
      await sleep(4000)
      await reorg(stage, dice, 6)
      await cluster.wipe([novice])
      cluster.restore([novice])
      await sleep(6000)
      for (const node of cluster.all('keynode')) {
        const { liars: named = [] } = await node.get('/v1/status').catch(() => ({}))
        record.accused.push(...named.map((index: number) => `operator-${index}`))
      }
      await unmask(stage, manner, seats, liars)
    }
    await unmask(stage, 'forge shares', keySeats, keyLiars)
  },

  async 'workers and NATS servers die while their operators are needed'(stage, dice) {
    const { cluster } = stage
    await cluster.kill(dice.sample(cluster.all('operator').slice(NATS_OPERATORS), 6))
    const helpers = cluster.all('worker', 'nats')
    for (const round of range(6)) {
      const victims = dice.sample(helpers, 4)
      if (round % 3 === 0) cluster.pause(victims)
      else await cluster.kill(round === 4 ? helpers : victims)
      if (dice.chance(50)) await reorg(stage, dice)
      await sleep(500 + dice.below(2000))
      cluster.restore(helpers)
      await sleep(dice.below(1000))
    }
  },

  async 'the ledger dies in the middle of reorganizations'(stage, dice) {
    const { cluster } = stage
    const ledgers = cluster.all('ledger', 'replica')
    for (const round of range(4)) {
      await cluster.ready(ledgers)
      await sleep(1500)
      const [leader, followers] = await cluster.ledgers()
      await reorg(stage, dice, 6)
      await sleep(dice.below(30))
      await (followers.length > 0 && round % 2 === 0 ? cluster.wipe(leader) : cluster.kill(leader))
      if (followers.length > 0 && round === 1) await cluster.wipe([dice.pick(followers)])
      if (round === 2) await cluster.kill(followers)
      cluster.restore()
      await sleep(dice.below(300))
      await cluster.kill(leader)
      cluster.restore()
    }
    // A leader on its own can propose a reorganization, but nothing comes of it until the others are back.
    await cluster.ready(ledgers)
    const [, followers] = await cluster.ledgers()
    await cluster.kill(followers)
    const back = sleep(followers.length > 0 ? 5000 : 0).then(() => cluster.restore(followers))
    await Promise.all([reorg(stage, dice, 6), back])
  },

  async 'anything, all at once'(stage, dice) {
    const { cluster } = stage
    const idle = new Set(cluster.all('operator', 'keynode', 'gateway', 'worker', 'nats'))
    const strike = async (
      victims: Member[],
      kind: 'kill' | 'wipe' | 'pause' | 'cut',
      forMs: number,
    ) => {
      for (const victim of victims) idle.delete(victim)
      await cluster[kind](victims)
      await sleep(forMs)
      cluster.restore(victims)
      for (const victim of victims) idle.add(victim)
    }
    const strikes = [strike(cluster.all('gateway'), 'kill', 1500)]
    for (const _ of range(30)) {
      const kind = dice.pick(['kill', 'wipe', 'pause', 'cut'] as const)
      strikes.push(strike(dice.sample([...idle], 1 + dice.below(3)), kind, dice.below(5000)))
      if (dice.chance(30)) await reorg(stage, dice)
      await sleep(500)
    }
    await Promise.all(strikes)
  },
}
