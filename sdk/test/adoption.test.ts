import {
  createPublicClient,
  custom,
  decodeFunctionData,
  encodeFunctionResult,
  type Hex,
  pad,
  toHex,
} from 'viem'
import { expect, test, vi } from 'vitest'
import { committeesAbi } from '../src/abi.ts'
import { UnverifiedNetworkError } from '../src/errors.ts'
import type { Network } from '../src/network.ts'
import { checkAdoption } from '../src/platform.ts'

vi.mock('../src/blocks.ts', () => ({
  readLasting: (_ledger: unknown, blockTag: string, read: (at: object) => unknown) =>
    read({ blockTag }),
}))

const address = (number: number) => toHex(number, { size: 20 })
const network = {
  contracts: { committees: address(9) },
  keyThreshold: 3,
  keyNodes: [1, 2, 3, 4].map((seat) => ({ address: address(seat) })),
} as Network

function ledgerWith(registered: number) {
  const request = async ({ params: [{ data }] }: { params: [{ data: Hex }] }) => {
    const [abi, call] = [committeesAbi, decodeFunctionData({ abi: committeesAbi, data })]
    if (call.functionName !== 'cardOf')
      return encodeFunctionResult({ abi, functionName: 'epochs', result: [0, 0] })
    const key = pad(Number(call.args[0]) <= registered ? '0x01' : '0x00')
    return encodeFunctionResult({ abi, functionName: 'cardOf', result: [key, ''] })
  }
  return createPublicClient({ transport: custom({ request }) })
}

test('an upgrade counts only once more founders have registered with it than may be bad', async () => {
  await expect(checkAdoption(ledgerWith(1), network)).rejects.toThrow(UnverifiedNetworkError)
  await expect(checkAdoption(ledgerWith(2), network)).resolves.toBeUndefined()
})
