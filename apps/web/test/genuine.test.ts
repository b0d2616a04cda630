/** Which proxies count as a firm, on a network that has two registries since its upgrade. */

import { createPublicClient, custom, encodeAbiParameters, pad, stringToHex, zeroHash } from 'viem'
import { expect, test, vi } from 'vitest'
import type { Json } from '../../../sdk/test/support/fronts.ts'
import { isFirm } from '../src/payroll/genuine.ts'
import type { Site } from '../src/site.ts'

const addressOf = (byte: string) => `0x${byte.repeat(20)}` as const
const [present, founding, releases] = [addressOf('01'), addressOf('02'), addressOf('03')]
const CODE_HASH = pad('0x07')
const CODE = `0x7f${pad(releases).slice(2)}7f${stringToHex('payroll', { size: 32 }).slice(2)}`
vi.stubGlobal('PROXY_CODE_HASH', CODE_HASH)

test.each([
  { name: 'present', registry: present, firm: addressOf('11'), isGenuine: true },
  { name: 'founding', registry: founding, firm: addressOf('12'), isGenuine: false },
])(
  'a proxy from the $name registry is a firm: $isGenuine',
  async ({ registry, firm, isGenuine }) => {
    const request = async ({ method, params }: Json) => {
      if (method === 'eth_getCode') return CODE
      if (method !== 'eth_call') return { number: '0x1', hash: pad('0x01') }
      const codeHash = params[0].to === registry ? CODE_HASH : zeroHash
      return encodeAbiParameters([{ type: 'address' }, { type: 'bytes32' }], [firm, codeHash])
    }
    const network = { contracts: { appRegistry: present, releases } }
    // The SDK takes an application of either registry.
    const verifyApp = async () => ({ address: firm })
    const ledger = createPublicClient({ transport: custom({ request }) }).extend(() => ({
      verifyApp,
    }))
    expect(await isFirm({ ledger, network } as unknown as Site, firm)).toBe(isGenuine)
  },
)
