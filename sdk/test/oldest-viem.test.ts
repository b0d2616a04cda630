/** The SDK on the oldest viem that it accepts. */

import { readFileSync } from 'node:fs'
import { createClient, custom, erc20Abi, zeroAddress, zeroHash } from 'viem'
import { getCode, readContract } from 'viem/actions'
import { expect, test, vi } from 'vitest'
import { readNewest } from '../src/index.ts'
import { inRepository } from './support/localnet.ts'
import './token.test.ts'

vi.mock('viem', () => import('oldest-viem'))
vi.mock('viem/accounts', () => import('oldest-viem/accounts'))
vi.mock('viem/actions', () => import('oldest-viem/actions'))
vi.mock('viem/utils', () => import('oldest-viem/utils'))

const manifestOf = (folder: string) =>
  JSON.parse(readFileSync(inRepository(`${folder}/package.json`), 'utf8'))

test('these tests run on the oldest viem that the package accepts', async () => {
  const { version } = manifestOf('node_modules/oldest-viem')
  expect(manifestOf('sdk').peerDependencies.viem).toBe(`^${version}`)
  expect(createClient).toBe((await import('oldest-viem')).createClient)
})

test('a read of the final block names that block to the ledger', async () => {
  const [blockHash, named] = [`0x${'f1'.repeat(32)}`, [] as unknown[]]
  const request = async ({ method, params }: { method: string; params: unknown[] }) => {
    if (method === 'eth_getBlockByNumber') return { number: '0x7', hash: blockHash }
    named.push(params[1])
    return zeroHash
  }
  const [ledger, address] = [createClient({ transport: custom({ request }) }), zeroAddress]
  await readNewest(ledger, 'finalized', async (at) => {
    await readContract(ledger, { address, abi: erc20Abi, functionName: 'totalSupply', ...at })
    await getCode(ledger, { address, ...at })
  })
  expect(named).toEqual([{ blockHash }, { blockHash }])
})
