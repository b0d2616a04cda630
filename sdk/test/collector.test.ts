/** What wrong answers can cost a reader. The engine is scripted, so no cryptography runs. */

import { toHex } from 'viem'
import { expect, test } from 'vitest'
import type { UnsealJob } from '../src/cipher/answer.ts'
import { type OpenJob, shareLength } from '../src/cipher/share.ts'
import { Collector } from '../src/collector.ts'
import type { Context, Fault } from '../src/context.ts'
import type { Query } from '../src/request.ts'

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
  const openAnswers = ({ answers }: UnsealJob) =>
    answers.map(({ sealed }) => ({ share: new Uint8Array(shareLength(1)).fill(sealed[0] ?? 0) }))
  const jobs = { openAnswers, checkShares, openShares, isSigned: () => true }
  const context = {
    network: {
      chainId: 1,
      contracts: { committees: ADDRESS },
    },
    liars: new Set(),
    onFault: ({ index }: Fault) => named.push(index),
    epochs: { newest: { number: 0, keyNodes: Array(13).fill(ADDRESS), threshold: 9 } },
    engine: async (name: keyof typeof jobs, job: never) => jobs[name](job),
  }
  const request = {
    id: toHex(1, { size: 32 }),
    read: { handles: [HANDLE], fold: 'high' },
    key: { channels: new Map() },
  }
  const read = () => {
    Object.assign(work, { batches: 0, proofs: 0 })
    const collector = new Collector(context as unknown as Context, request as unknown as Query, {})
    const add = (keyNodes: number[], line: number) =>
      collector.add(
        [
          {
            ciphertexts: [toHex(0, { size: 64 })],
            shares: keyNodes.map((key_node) => ({
              key_node,
              epoch: 0,
              key: { key: toHex(key_node, { size: 32 }), signature: '0x' },
              sealed: toHex(line, { size: 1 }),
            })),
          },
        ],
        0,
        () => {},
      )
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
