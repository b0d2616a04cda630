/** The SDK on a network that the first release made, before and after its key nodes change. */

import { execFile, execFileSync } from 'node:child_process'
import { mkdtempSync, readFileSync, rmSync } from 'node:fs'
import { tmpdir } from 'node:os'
import { join } from 'node:path'
import { promisify } from 'node:util'
import { type Hex, parseAbi, zeroHash } from 'viem'
import { afterAll, beforeAll, expect, test } from 'vitest'
import { type Handle, veilActions } from '../src/index.ts'
import { inRepository, type Localnet, startLocalnet } from './support/localnet.ts'

const FROZEN = inRepository('testing/frozen/b170554/three-ledgers')
const { apps } = JSON.parse(readFileSync(`${FROZEN}.json`, 'utf8'))
const abi = parseAbi([
  'function balanceOf(address) view returns (bytes32)',
  'function sealedTotal() view returns (bytes32)',
  'function contribute(bytes)',
  'function close()',
  'function reveal(int256, bytes)',
])
const dir = mkdtempSync(join(tmpdir(), 'veilpay-'))
let net: Localnet

const clientOf = (name: string, network = net.network) =>
  net
    .walletOf(readFileSync(join(dir, `${name}.key`), 'utf8').trim() as Hex)
    .extend(veilActions({ network }))

beforeAll(async () => {
  execFileSync('tar', ['-xf', `${FROZEN}.tar.xz`, '--exclude', 'clock'], { cwd: dir })
  net = await startLocalnet('--pad-scale 0', join(dir, '.veilpay'))
})

afterAll(async () => {
  await net?.stop()
  rmSync(dir, { recursive: true })
})

test('a file with another seed is refused', async () => {
  const founding = net.network.founding && { ...net.network.founding, seed: zeroHash }
  const input = clientOf('di', { ...net.network, founding }).encryptInput({
    app: apps.open.address,
    value: 1n,
    limbs: 4,
  })
  await expect(input).rejects.toThrow('`seed`')
})

test('a client that never reconnects uses old apps, also after the shares were refreshed', async () => {
  const [ann, di] = [clientOf('ann'), clientOf('di')]
  const savings: Handle = await ann.readContract({
    address: apps.jar.address,
    abi,
    functionName: 'balanceOf',
    args: [ann.account.address],
  })
  expect(await ann.decrypt({ handles: [savings] })).toEqual([BigInt(apps.jar.sum)])
  expect((await ann.waitForHandle({ handle: savings })).rejected).toBe(false)

  const tally = { address: apps.open.address, abi }
  const bytecode: Hex = `0x${readFileSync(inRepository('contracts/released/b170554/Tally.bin'), 'utf8')}`
  const app = await di.verifyApp({ address: tally.address, bytecode })
  const { input } = await di.encryptInput({ app: app.address, value: 9n, limbs: 4 })
  const landed = async (hash: Hex) =>
    expect((await di.waitForTransactionReceipt({ hash })).status).toBe('success')
  await landed(await di.writeContract({ ...tally, functionName: 'contribute', args: [input] }))
  await landed(await di.writeContract({ ...tally, functionName: 'close' }))

  const binary = process.env.VEILPAY_BIN ?? inRepository('target/debug/veilpay')
  const committee = async (line: string) =>
    JSON.parse(
      (await promisify(execFile)(binary, `committee ${line} --json`.split(' '), { cwd: dir }))
        .stdout,
    )
  await Promise.all(
    [0, 1, 2].map((seat) => committee(`refresh --key .veilpay/key-0${seat}/identity.key`)),
  )
  await expect
    .poll(async () => (await committee('show')).key_nodes.epoch, {
      timeout: 240_000,
      interval: 500,
    })
    .toBe(1)

  const [again, { value, signatures }] = await Promise.all([
    ann.decrypt({ handles: [savings] }),
    di.decryptPublic({
      handle: await di.readContract({ ...tally, functionName: 'sealedTotal' }),
      app,
    }),
  ])
  expect([...again, value]).toEqual([BigInt(apps.jar.sum), BigInt(apps.open.sum + 9)])
  await landed(
    await di.writeContract({ ...tally, functionName: 'reveal', args: [value, signatures] }),
  )
})
