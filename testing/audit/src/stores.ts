/** Faults of the operators' packs and the ledger's snapshots. They come last, when there is much history. */

import { open, readdir, readFile, rm, stat } from 'node:fs/promises'
import { join } from 'node:path'
import { type Act, reorg } from './acts.ts'
import type { Member } from './rig/cluster.ts'
import { type Dice, range, sleep, until } from './util.ts'

const PAGE_BYTES = 4096

/** How often a node has logged this, in all its lives. */
const logged = async ({ dir }: Member, text: string) =>
  (await readFile(join(dir, 'node.log'), 'utf8')).split(text).length - 1

/** Overwrites a few pages of each file at this path of a node's data folder. */
async function rot({ dir }: Member, part: string, dice: Dice) {
  const path = join(dir, 'data', part)
  const names = (await stat(path)).isDirectory() ? await readdir(path) : ['']
  for (const name of names) {
    const file = await open(join(path, name), 'r+')
    const { size } = await file.stat()
    for (const at of range(3).map(() => dice.below(size + 1)))
      await file.write(Buffer.alloc(Math.min(PAGE_BYTES, size - at), dice.below(2)), 0, null, at)
    await file.close()
  }
}

export const STORES: { [name: string]: Act } = {
  async "operators' files rot, while six other operators are down"(stage, dice) {
    const { cluster, load, readers } = stage
    await cluster.ready()
    const operators = dice.sample(cluster.all('operator'))
    const [down, running, stopped] = [0, 6, 12].map((at) => operators.slice(at, at + 6)) as [
      Member[],
      Member[],
      Member[],
    ]
    const isComplete = async (node: Member) => (await node.get('/v1/status')).stage === 'complete'
    await Promise.all(operators.map((node) => until(node.name, () => isComplete(node))))
    await cluster.kill(down)
    cluster.note('rot', running)
    for (const node of running) await rot(node, 'values/segments', dice)
    await cluster.kill(stopped, 'rot')
    const parts = ['values/segments', 'values/catalog', 'values/index', 'values/loose']
    for (const [i, node] of stopped.entries())
      if (i < parts.length) for (const part of parts.slice(i)) await rot(node, part, dice)
      else
        await rm(join(node.dir, 'data', i % 2 ? 'values/segments' : 'store'), { recursive: true })
    // Fresh key nodes must fetch old values, and their proofs, from those packs.
    const keyNodes = cluster.all('keynode')
    await cluster.wipe(keyNodes)
    cluster.restore([...stopped, ...keyNodes])
    const old = dice.sample(load.settled, 20)
    await Promise.all([
      reorg(stage, dice, 6),
      ...old.map(({ reader, handle }) => readers.read(reader, [handle], 'values')),
    ])
    await until('a repair', async () =>
      (await Promise.all(stopped.map((node) => logged(node, 'a pack is repaired')))).some(Boolean),
    )
  },

  async 'each replica in turn is filled from a snapshot, and killed meanwhile'(stage, dice) {
    const { cluster } = stage
    const ledgers = cluster.all('ledger', 'replica')
    for (const node of ledgers.length > 1 ? dice.sample(ledgers) : []) {
      await cluster.ready(ledgers)
      await reorg(stage, dice, 6)
      await cluster.wipe([node])
      const before = await logged(node, 'copying a snapshot')
      cluster.restore([node])
      const hasBegun = async () => (await logged(node, 'copying a snapshot')) > before
      await until('a snapshot', hasBegun, 60_000, 10)
      await sleep(dice.below(200))
      await cluster.kill([node, dice.pick(ledgers)])
      cluster.restore()
    }
    await cluster.ready(ledgers)
  },
}
