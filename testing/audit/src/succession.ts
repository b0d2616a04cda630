/** Members lose their identities, and newcomers take their seats, as docs/committees.md says to. */

import { readFileSync, rmSync, writeFileSync } from 'node:fs'
import { dirname, join } from 'node:path'
import { type Act, reorg, type Stage } from './acts.ts'
import { learnEpochs } from './clients/ledger.ts'
import { KEY_NODES, OPERATORS, QUORUM, THRESHOLD } from './formats.ts'
import type { Member } from './rig/cluster.ts'
import { veilpay } from './rig/deploy.ts'
import { accountOf } from './rig/identity.ts'
import { type Dice, must, sleep, until } from './util.ts'

/** A newcomer starts in the lost member's place. Gives `OLD=NEW`. */
async function succeed({ dir, url }: Member) {
  const old = accountOf(dir).address
  rmSync(join(dir, 'identity.key'))
  await veilpay(dir, 'keygen', 'identity.key')
  const config = join(dir, 'node.toml')
  writeFileSync(config, `url = "${url}"\ndecline_backup = true\n${readFileSync(config, 'utf8')}`)
  return `${old}=${accountOf(dir).address}`
}

async function disturb(stage: Stage, dice: Dice) {
  const victim = dice.pick(stage.cluster.all('keynode'))
  await Promise.all([stage.cluster.kill([victim]), reorg(stage, dice, 1 + dice.below(3))])
  stage.cluster.restore([victim])
}

/** Returns once the network has its key. */
export async function disturbTheFirstCeremony(stage: Stage, dice: Dice) {
  const { url } = must(stage.cluster.all('ledger')[0])
  const hasKey = async () => {
    await disturb(stage, dice)
    return learnEpochs(stage.record, url)
  }
  await until('the key', hasKey, 180_000, 3000)
}

/** Returns once the newcomers' epoch is final. Until then, blocks are abandoned and key nodes are killed. */
async function replace(stage: Stage, dice: Dice, seats: Member[]) {
  const { cluster, record } = stage
  const [root, ledger] = [dirname(must(seats[0]).dir), must(cluster.all('ledger')[0]).url]
  const before = await until('the epochs', () => learnEpochs(record, ledger))
  await cluster.wipe(seats)
  const pairs = await Promise.all(seats.map(succeed))
  const newcomers = seats.map(({ dir }) => accountOf(dir).address)
  await veilpay(root, 'fund', '--network=network.toml', '--key=identity.key', ...newcomers)
  cluster.restore(seats)

  const staying = cluster.all('keynode').filter((node) => !seats.includes(node))
  const approve = ({ dir }: Member) =>
    veilpay(dir, 'committee', 'replace', ...pairs, '--network=../network.toml', '--timeout=120')
  await Promise.all([
    ...dice.sample(staying, THRESHOLD).map(approve),
    sleep(1000).then(() => reorg(stage, dice)),
  ])
  const isSeated = async () => {
    if (`${await learnEpochs(record, ledger)}` !== `${before}`) return true
    await disturb(stage, dice)
    return false
  }
  await until('the next epoch', isSeated, 180_000, 3000)
}

export const SUCCESSION: { [name: string]: Act } = {
  async 'four key nodes and six operators are replaced, and then needed'(stage, dice) {
    const { cluster, load, readers } = stage
    const oldest = must(load.settled[0])
    const bystanders: Member[] = []
    for (const [role, count] of [
      ['keynode', KEY_NODES - THRESHOLD],
      ['operator', OPERATORS - QUORUM],
    ] as const) {
      await cluster.ready()
      const order = dice.sample(cluster.all(role))
      await replace(stage, dice, order.slice(0, count))
      bystanders.push(...order.slice(-count))
    }
    await cluster.ready()
    await cluster.kill(bystanders)
    await cluster.wipe(cluster.all('keynode').filter((node) => !bystanders.includes(node)))
    cluster.restore(cluster.members.filter((member) => !bystanders.includes(member)))
    await Promise.all([sleep(10_000), readers.read(oldest.reader, [oldest.handle], 'values')])
  },
}
