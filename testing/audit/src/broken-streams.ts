/** The last act, which leaves the others as each seed played them. Reads of all three classes are open throughout. */

import { readFile, writeFile } from 'node:fs/promises'
import { join } from 'node:path'
import { type Act, reorg, type Stage } from './acts.ts'
import { now } from './record.ts'
import { Relay } from './rig/relay.ts'
import { must, range, sleep } from './util.ts'

const LINK_PORTS = 3000
const BREAKS = 6
/** Longer than nodes bear a silent stream, so that they end it themselves. */
const LONG_CUT_MS = 17_000

/** Restarts the gateways with a link before each key node. Returns those links. */
async function interpose({ cluster }: Stage) {
  const gateways = cluster.all('gateway')
  await cluster.kill(gateways)
  const root = join(must(gateways[0]).dir, '..')
  let network = await readFile(join(root, 'network.toml'), 'utf8')
  const links = cluster.all('keynode').map(({ host, port }) => {
    network = network.replace(`${host}:${port}`, `${host}:${port + LINK_PORTS}`)
    return new Relay({ host, port: port + LINK_PORTS, targetPort: port })
  })
  await writeFile(join(root, 'linked.toml'), network)
  for (const file of gateways.map(({ dir }) => join(dir, 'node.toml')))
    await writeFile(
      file,
      `${await readFile(file)}`.replace(/^network = .*/m, 'network = "../linked.toml"'),
    )
  cluster.restore()
  await cluster.ready()
  return links
}

export const BROKEN_STREAMS: { [name: string]: Act } = {
  async "the gateways' streams are cut and killed under reads of every class"(stage, dice) {
    const { cluster, record, load } = stage
    // The load's own reads are of blocks that are not final, and a reorganization may rightly end them all in denial.
    const [links, readings] = await Promise.all([
      interpose(stage),
      Promise.all(range(BREAKS).map((i) => load.oneOfEachClass(dice.fork(`values/${i}`)))),
    ])
    const [gateways, keyNodes] = [cluster.all('gateway'), cluster.all('keynode')]
    const cut = async (count: number, forMs: number) => {
      const chosen = dice.sample(links, count)
      for (const link of chosen) link.cut()
      await sleep(forMs)
      for (const link of chosen) link.heal()
    }
    const breaks = {
      'all streams lose a second of bytes, and are reset': () => cut(links.length, 1000),
      'five key nodes fall silent on their streams': () => cut(5, LONG_CUT_MS),
      'all streams are cut during a reorganization': () =>
        Promise.all([cut(links.length, 4000), reorg(stage, dice, 6)]),
      'all gateways are killed': () => cluster.kill(gateways),
      'all gateways are killed while they hold eight answers': () =>
        Promise.all([cut(5, 5000), sleep(4000).then(() => cluster.kill(gateways))]),
      'all key nodes are killed': () => cluster.kill(keyNodes),
    }
    for (const [what, play] of dice.sample(Object.entries(breaks))) {
      await sleep(2000 + dice.below(500))
      must(readings.pop())()
      await sleep(1000)
      record.breaks.push({ what, ms: now() })
      await play()
      cluster.restore()
      await cluster.ready()
    }
  },
}
