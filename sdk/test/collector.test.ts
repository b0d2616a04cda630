/** What signed answers can cost a reader. The engine is scripted, so no cryptography runs. */

import { toHex } from 'viem'
import { expect, test } from 'vitest'
import { type OpenJob, shareLength } from '../src/cipher/share.ts'
import { Collector } from '../src/collector.ts'
import type { Context } from '../src/context.ts'
import type { Request } from '../src/request.ts'

const ADDRESS = toHex(1, { size: 20 })
const HANDLE = `0x${'ab'.repeat(25)}010000000000ff`
const PLAINTEXTS = [[{ point: Uint8Array.of(7), bound: 255n }]]
const LIARS = [0, 1, 2, 3]

test('wrong answers that were piled up early are not all tried before the right ones', async () => {
  let tries = 0
  const openShares = ({ shares }: OpenJob) => {
    tries++
    const wrongKeyNodes = shares.map((it) => it.keyNode).filter((it) => LIARS.includes(it))
    return wrongKeyNodes.length > 0 ? { wrongKeyNodes } : { plaintexts: PLAINTEXTS }
  }
  const context = {
    network: {
      chainId: 1,
      contracts: { decryption: ADDRESS },
      keyNodes: Array(13).fill({ address: ADDRESS }),
      keyThreshold: 9,
    },
    publicKeys: async () => new Uint8Array(),
    engine: async (name: string, job: OpenJob) =>
      name === 'openShares' ? openShares(job) : new Uint8Array(shareLength(1)),
  }
  const request = {
    id: toHex(1, { size: 32 }),
    signed: { request: { handles: [HANDLE], fold: 'high' } },
  }
  const collector = new Collector(context as unknown as Context, request as unknown as Request, {})
  const add = (keyNodes: number[], block: number) =>
    collector.add([
      {
        ciphertexts: [toHex(0, { size: 64 })],
        shares: keyNodes.map((key_node) => ({ key_node, block, sealed: '0x', signature: '0x' })),
      },
    ])

  for (let line = 0; line < 60; line++) await add(LIARS, line)
  await add([4, 5, 6, 7, 8, 9, 10, 11, 12], 0)
  expect(await collector.open()).toEqual(PLAINTEXTS)
  expect(tries).toBe(3)
})
