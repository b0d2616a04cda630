/** What signed answers can cost a reader. The engine is scripted, so no cryptography runs. */

import { toHex } from 'viem'
import { expect, test } from 'vitest'
import { type OpenJob, shareLength } from '../src/cipher/share.ts'
import { Collector } from '../src/collector.ts'
import type { Context, Fault } from '../src/context.ts'
import type { Request } from '../src/request.ts'

const ADDRESS = toHex(1, { size: 20 })
const HANDLE = `0x${'ab'.repeat(25)}010000000000ff`
const PLAINTEXTS = [[{ point: Uint8Array.of(7), bound: 255n }]]
const LIARS = [0, 1, 2, 3]

/** One client. Each call of `read` is a new request. */
function reader() {
  const work = { batches: 0, proofs: 0 }
  const named: number[] = []
  const checkShares = ({ shares }: OpenJob) => {
    work.proofs += shares.length
    return shares.map((it) => it.keyNode).filter((it) => LIARS.includes(it))
  }
  const openShares = (job: OpenJob) => {
    work.batches++
    // A batch that fails is checked again, share by share.
    if (checkShares(job).length === 0) return { plaintexts: PLAINTEXTS }
    return { wrongKeyNodes: checkShares(job) }
  }
  const openAnswers = (answers: unknown[]) => answers.map(() => new Uint8Array(shareLength(1)))
  const jobs = { openAnswers, checkShares, openShares }
  const context = {
    network: {
      chainId: 1,
      contracts: { decryption: ADDRESS },
    },
    liars: new Set(),
    onFault: ({ index }: Fault) => named.push(index),
    epochs: { newest: { number: 0, keyNodes: Array(13).fill(ADDRESS), threshold: 9 } },
    engine: async (name: keyof typeof jobs, job: never) => jobs[name](job),
  }
  const request = {
    id: toHex(1, { size: 32 }),
    signed: { request: { handles: [HANDLE], fold: 'high' } },
  }
  const read = () => {
    Object.assign(work, { batches: 0, proofs: 0 })
    const collector = new Collector(
      context as unknown as Context,
      request as unknown as Request,
      {},
    )
    const add = (keyNodes: number[], block: number) =>
      collector.add([
        {
          ciphertexts: [toHex(0, { size: 64 })],
          shares: keyNodes.map((key_node) => ({
            key_node,
            epoch: 0,
            block,
            sealed: '0x',
            signature: '0x',
            path: null,
          })),
        },
      ])
    return { add, open: () => collector.open() }
  }
  return { read, work, named }
}

test('wrong answers that were piled up early are not all tried before the right ones', async () => {
  const { read, work, named } = reader()
  const { add, open } = read()
  for (let line = 0; line < 60; line++) await add(LIARS, line)
  await add([4, 5, 6, 7, 8, 9, 10, 11, 12], 0)
  expect(await open()).toEqual(PLAINTEXTS)
  expect(named).toEqual([...LIARS, ...LIARS])
  expect(work.batches).toBe(2)
})

test('liars that come one at a time spoil one batch, and none once they are known', async () => {
  const { read, work, named } = reader()
  const readOnce = async () => {
    const { add, open } = read()
    for (const keyNode of [4, 5, 6, 7, 8, 9, 10, 11, ...LIARS]) {
      await add([keyNode], 0)
      expect(await open()).toBeUndefined()
    }
    await add([12], 0)
    expect(await open()).toEqual(PLAINTEXTS)
    expect(named.splice(0)).toEqual(LIARS)
    return work
  }
  // A batch that fails, each of the thirteen alone, and a batch that holds.
  expect(await readOnce()).toEqual({ batches: 2, proofs: 9 + 13 + 9 })
  expect(await readOnce()).toEqual({ batches: 1, proofs: 4 + 9 })
})
