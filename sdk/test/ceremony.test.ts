/** Four of 13 key nodes attack a refresh of the shares, while a reader that never reconnects keeps reading. */

import { execFile } from 'node:child_process'
import { promisify } from 'node:util'
import {
  concat,
  createWalletClient,
  getContract,
  type Hex,
  http,
  pad,
  size,
  slice,
  zeroHash,
} from 'viem'
import { afterAll, beforeAll, expect, test } from 'vitest'
import { committeesAbi, type Handle, ledgerChain, veilActions } from '../src/index.ts'
import { at, times } from '../src/lists.ts'
import { artifact, binary, type Localnet, startLocalnet } from './support/localnet.ts'

const VALUE = 4242n
const JUNK: Hex = `0x${'ff'.repeat(32)}`
const seats = (first: number, end: number) => times(end - first, (i) => first + i)
const [HONEST, BAD] = [seats(0, 9), seats(9, 13)]

let net: Localnet
let read: () => Promise<void>
let reading: Promise<void>
let isOver = false
const accused: number[] = []

const name = (seat: number) => `key-${`${seat}`.padStart(2, '0')}`
const ledger = () => net.walletOf(net.sample.employer.key)
const committees = (seat = 0) =>
  getContract({
    address: net.network.contracts.committees,
    abi: committeesAbi,
    client: createWalletClient({
      account: net.identityOf(name(seat)),
      chain: ledgerChain(net.network),
      transport: http(),
    }),
  })
const dealers = async () => (await committees().read.ceremonyOf([1])).dealers
const dealingKey = async (seat: number) => {
  const { address } = net.identityOf(name(seat))
  return (await committees().read.cardOf([address], { blockTag: 'finalized' }))[0]
}

async function included(...sending: Promise<Hex>[]) {
  for (const hash of await Promise.all(sending))
    expect((await ledger().waitForTransactionReceipt({ hash })).status).toBe('success')
}

function pause(paused: number[]) {
  const wakers = paused.map((seat) => net.pause(name(seat)))
  return () => wakers.map((wake) => wake())
}

function approveRefresh(approvers: number[]) {
  const command = 'committee refresh --yes --network network.toml --key'.split(' ')
  const approve = (seat: number) =>
    promisify(execFile)(binary, [...command, `${name(seat)}/identity.key`], { cwd: net.dir })
  return Promise.all(approvers.map(approve))
}

async function reach(epoch: number) {
  await expect.poll(() => committees().read.epochs({ blockTag: 'finalized' })).toEqual([0, epoch])
  await read()
}

beforeAll(async () => {
  net = await startLocalnet(
    '--operators 4 --key-nodes 13 --gateways 2 --block-ms 250 --pad-scale 0',
  )
  const client = ledger().extend(
    veilActions({
      network: net.network,
      onFault: ({ role, index }) => role === 'keyNode' && accused.push(index),
    }),
  )
  const { abi, bytecode } = artifact('Calculator')
  const args = [net.network.contracts.decryption]
  const { address } = await client.deployApp({ abi, bytecode, args })
  const { input, handle } = await client.encryptInput({ app: address, value: VALUE, limbs: 4 })
  const step = { op: 0, a: 0, b: 0, number: 4, input }
  await included(client.writeContract({ address, abi, functionName: 'run', args: [[step]] }))
  const handles: Handle[] = [handle]
  read = async () => expect(await client.decrypt({ handles })).toEqual([VALUE])
  reading = (async () => {
    while (!isOver) await read()
  })()
})

afterAll(async () => {
  isOver = true
  await reading.finally(() => net.stop())
})

test('four that register bad keys, deal junk and copies, and confirm false keys change nothing', async () => {
  const wake = pause(BAD)
  const badKeys = [await dealingKey(0), zeroHash, JUNK]
  await included(...badKeys.map((key, i) => committees(at(BAD, i)).write.register([key, ''])))
  const { read: view } = committees()
  const { publicKeys, dealers: founders } = await view.ceremonyOf([0])
  const old = await view.dealingOf([0, at(founders, 0)])
  const publicShare = (seat: number) => slice(publicKeys, 32 * (seat + 1), 32 * (seat + 2))

  // The ninth good dealing is held back, so that every bad one is judged.
  const wakeNinth = pause([8])
  await approveRefresh(HONEST)
  await expect.poll(() => view.isDealing()).toBe(true)
  const junk = [
    old,
    concat([publicShare(10), slice(old, 32)]),
    pad(publicShare(11), { dir: 'right', size: size(old) }),
  ]
  await included(...junk.map((dealing, i) => committees(at(BAD, i)).write.deal([1, dealing])))
  const firstHonest = async () => (await dealers()).find((seat) => HONEST.includes(seat))
  await expect.poll(firstHonest).toBeDefined()
  const copy = await view.dealingOf([1, Number(await firstHonest())])
  await included(committees(12).write.deal([1, copy]))

  await expect.poll(async () => (await dealers()).length).toBeGreaterThan(8)
  const anotherKey = concat([publicShare(0), slice(publicKeys, 32)])
  await expect(committees(9).write.confirm([1, anotherKey])).rejects.toThrow('AnotherKey')
  await included(...BAD.map((seat) => committees(seat).write.confirm([1, publicKeys])))

  wakeNinth()
  await reach(1)
  const next = await view.publicKeys()
  expect([next === publicKeys, slice(next, 0, 32)]).toEqual([false, slice(publicKeys, 0, 32)])
  wake()
  for (const [i, key] of badKeys.entries())
    await expect.poll(() => dealingKey(at(BAD, i))).not.toBe(key)
})

test('the key survives four that confirm and leave while four others are away', async () => {
  await approveRefresh(HONEST)
  await reach(2)
  const wake = pause(seats(0, 4))
  await approveRefresh(seats(4, 13))
  await reach(3)
  const wakeBad = pause(BAD)
  wake()
  await read()
  await approveRefresh(HONEST)
  await reach(4)
  wakeBad()
  expect(accused).toEqual([])
})
