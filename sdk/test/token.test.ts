/** The confidential token, on a real network. */

import { setTimeout as sleep } from 'node:timers/promises'
import { type Address, erc20Abi, zeroAddress } from 'viem'
import { afterAll, beforeAll, expect, test } from 'vitest'
import { TokenRefusedError, UnverifiedAppError, veilActions } from '../src/index.ts'
import { at } from '../src/lists.ts'
import { artifact, type Localnet, type Person, startLocalnet } from './support/localnet.ts'

let net: Localnet

beforeAll(async () => {
  net = await startLocalnet()
})

afterAll(() => net?.stop())

const clientOf = ({ key }: Person) =>
  net.walletOf(key).extend(veilActions({ network: net.network }))

test('money is wrapped, sent and unwrapped, once for each reference', async () => {
  const { network, sample } = net
  const [ann, bo] = [clientOf(sample.employer), clientOf(at(sample.workers, 0))]
  const args = [network.contracts.decryption, ann.account.address]
  const { address: asset } = await ann.deployApp({ ...artifact('TestDollar'), args })
  const created = await ann.createToken({ asset })
  const token = await bo.verifyToken(created)
  expect(token.asset).toBe(asset)
  for (const address of [asset, sample.payroll])
    await expect(bo.verifyToken({ address })).rejects.toThrow(UnverifiedAppError)

  const to: Address = bo.account.address
  const rent = { token, kind: 'transfer', to, amount: 250_000_001n, reference: 'rent' } as const
  for (const wasDoneBefore of [false, true]) {
    const wrap = { token, kind: 'wrap', amount: 1_000_000_000n, reference: 'first' } as const
    expect(await ann.moveTokens(wrap)).toEqual({ wasDoneBefore })
    expect(await ann.moveTokens(rent)).toEqual({ wasDoneBefore })
  }
  for (const wrong of [
    { amount: 1n },
    { to: zeroAddress },
    { reference: 'more', amount: 750_000_000n },
  ])
    await expect(ann.moveTokens({ ...rent, ...wrong })).rejects.toThrow(TokenRefusedError)
  for (const kind of ['wrap', 'transfer', 'unwrap'] as const)
    for (const to of [net.sample.payroll, token.asset, `0x${'dead'.padStart(40, '0')}`] as const)
      await expect(ann.moveTokens({ ...rent, kind, to })).rejects.toThrow('would be lost')
  const mistyped = '0x7E5F4552091A69125d5DfCb7b8C2659029395Bde'
  await expect(ann.moveTokens({ ...rent, to: mistyped, reference: 'slip' })).rejects.toThrow(
    /checksum/,
  )
  await bo.moveTokens({ token, kind: 'unwrap', amount: 100_000_000n, reference: 'cash' })

  expect(await ann.getTokenBalance({ token })).toBe(749_999_999n)
  expect(await bo.getTokenBalance({ token })).toBe(150_000_001n)
  const plain = { address: asset, abi: erc20Abi, functionName: 'balanceOf', args: [to] } as const
  expect(await bo.readContract(plain)).toBe(100_000_000n)
})

test('spends of one owner that overtake each other all go through', async () => {
  const di = clientOf(at(net.sample.workers, 1))
  const args = [net.network.contracts.decryption, di.account.address]
  const { address: asset } = await di.deployApp({ ...artifact('TestDollar'), args })
  const token = await di.createToken({ asset })
  await di.moveTokens({ token, kind: 'wrap', amount: 100n, reference: 'first' })
  await di.moveTokens({ token, kind: 'unwrap', amount: 1n, reference: 'second' })
  // They keep coming before the last one's check can be signed.
  const unwrap = async (turn: number) => {
    await sleep(1_000 * turn)
    await di.moveTokens({ token, kind: 'unwrap', amount: 10n, reference: `${turn}` })
  }
  await Promise.all([0, 1, 2].map(unwrap))
  expect(await di.getTokenBalance({ token })).toBe(69n)
  // These two also take one nonce.
  const atOnce = (reference: string) =>
    di.moveTokens({ token, kind: 'unwrap', amount: 10n, reference })
  await Promise.all(['a', 'b'].map(atOnce))
  expect(await di.getTokenBalance({ token })).toBe(49n)
})
