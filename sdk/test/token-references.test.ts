/** A token's references are hidden on the ledger, and both clients find the same ones. */

import { execFile } from 'node:child_process'
import { readFileSync, writeFileSync } from 'node:fs'
import { join } from 'node:path'
import { promisify } from 'node:util'
import { type Address, getAddress, keccak256, stringToHex } from 'viem'
import { generatePrivateKey } from 'viem/accounts'
import { afterAll, beforeAll, expect, test } from 'vitest'
import { referenceKey } from '../src/actions/token/reference.ts'
import { type Token, tokenAbi, veilActions } from '../src/index.ts'
import { binary, inRepository, type Localnet, startLocalnet } from './support/localnet.ts'

const keys = { ann: generatePrivateKey(), cfo: generatePrivateKey() }
const DOLLAR = 1_000_000n
let net: Localnet
let token: Token

const clientOf = (name: keyof typeof keys) =>
  net.walletOf(keys[name]).extend(veilActions({ network: net.network }))

async function veilpay(line: string, name = 'ann') {
  const words = `${line} --key ${name}.key --network network.toml --json`.split(' ')
  return JSON.parse((await promisify(execFile)(binary, words, { cwd: net.dir })).stdout)
}

/** By its plain hash, or under a secret that operators have rejected, which would count as zero. */
async function isShown(reference: string) {
  const ann = clientOf('ann')
  const call = { address: token.address, abi: tokenAbi, functionName: 'movementOf' } as const
  const guesses = [keccak256(stringToHex(reference)), referenceKey([0n, 0n], reference)]
  const found = guesses.map((key) =>
    ann.readContract({ ...call, args: [ann.account.address, key] }),
  )
  return (await Promise.all(found)).some((it) => it.kind !== 0)
}

beforeAll(async () => {
  net = await startLocalnet()
  for (const [name, key] of Object.entries(keys))
    writeFileSync(join(net.dir, `${name}.key`), key, { mode: 0o600 })
  const both = `${clientOf('ann').account.address} ${clientOf('cfo').account.address}`
  const funded = await veilpay(`fund ${both} --dollars 100`, 'funder')
  token = await clientOf('ann').verifyToken({ address: funded.token })
})

afterAll(() => net?.stop())

test('a reference gives the key of the vectors', () => {
  const { references } = JSON.parse(readFileSync(inRepository('vectors/token.json'), 'utf8'))
  expect(references.length).toBeGreaterThan(0)
  for (const { halves, reference, key } of references)
    expect(referenceKey(halves.map(BigInt), reference)).toBe(key)
})

test("two first movements at once get one secret, and each client finds the other's reference", async () => {
  const wrap = { token, kind: 'wrap', amount: 10n * DOLLAR } as const
  await Promise.all([
    clientOf('ann').moveTokens({ ...wrap, reference: 'savings' }),
    veilpay('token deposit 10 --reference gift'),
  ])
  expect((await veilpay('token deposit 10 --reference savings')).done_before).toBe(true)
  expect(await clientOf('ann').moveTokens({ ...wrap, reference: 'gift' })).toEqual({
    wasDoneBefore: true,
  })
  expect(await clientOf('ann').getTokenBalance({ token })).toBe(20n * DOLLAR)
  expect([await isShown('savings'), await isShown('gift')]).toEqual([false, false])
})

test('a reference that was used with its plain hash counts as done', async () => {
  const cash = { token, kind: 'unwrap', amount: DOLLAR, reference: 'cash' } as const
  await clientOf('ann').moveTokens({ ...cash, keyedBy: 'nobody' })
  expect(await isShown('cash')).toBe(true)
  expect(await clientOf('ann').moveTokens(cash)).toEqual({ wasDoneBefore: true })
  await expect(veilpay('token withdraw 2 --reference cash')).rejects.toThrow('another amount')
})

test("a firm's deposit hides its reference, which counts for the next officer in either client", async () => {
  const rates = '--federal 0 --state 0 --social 0 --retirement 0'
  const firm: Address = (await veilpay(`payroll create --name Acme --year 2027 ${rates}`)).payroll
  const at = `--payroll ${firm}`
  await veilpay(`payroll fund 5 --reference loan ${at}`)
  const [ann, cfo] = [clientOf('ann'), clientOf('cfo')]
  const reference = `deposit at ${getAddress(firm)}: loan`
  expect(await isShown(reference)).toBe(false)

  const officers = `--employer ${cfo.account.address} ${at}`
  const consent = await veilpay(`payroll consent ${officers}`, 'cfo')
  await veilpay(`payroll officers ${officers} --consent ${consent}`)
  const deposit = { token, kind: 'wrap', to: firm, amount: 5n * DOLLAR, reference } as const
  const how = { keyedBy: 'firm', colleagues: [ann.account.address] } as const
  expect(await cfo.moveTokens({ ...deposit, ...how })).toEqual({ wasDoneBefore: true })
  expect((await veilpay(`payroll fund 5 --reference loan ${at}`, 'cfo')).when).toBe('before')
})
