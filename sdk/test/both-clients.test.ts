/** The SDK and the command line pass one list of an endpoint's faults, and the SDK works as it is packed. */

import { execFile } from 'node:child_process'
import { once } from 'node:events'
import { cpSync, mkdirSync, readFileSync, symlinkSync, writeFileSync } from 'node:fs'
import { createServer } from 'node:http'
import { createRequire } from 'node:module'
import type { AddressInfo } from 'node:net'
import { dirname, join } from 'node:path'
import { json } from 'node:stream/consumers'
import { promisify } from 'node:util'
import { createWalletClient, keccak256 } from 'viem'
import { generatePrivateKey, privateKeyToAddress } from 'viem/accounts'
import { afterAll, beforeAll, expect, onTestFinished, test } from 'vitest'
import { getLedgerTime, ledgerTransport, type Token, veilActions } from '../src/index.ts'
import type { Json } from './support/fronts.ts'
import { inRepository, type Localnet, startLocalnet } from './support/localnet.ts'

/** The first `times` calls of each method fail. Without an error, a transaction is taken and then dropped. */
type Fault = { name: string; methods: string[]; times: number; error: object | null }

const FAULTS: Fault[] = JSON.parse(
  readFileSync(inRepository('vectors/endpoint-faults.json'), 'utf8'),
)
const key = generatePrivateKey()
let net: Localnet
let token: Token

const run = async (program: string, line: string, cwd = net.dir) =>
  (await promisify(execFile)(program, line.split(' '), { cwd })).stdout.trim()
const veilpay = async (line: string) =>
  JSON.parse(
    await run(process.env.VEILPAY_BIN ?? inRepository('target/debug/veilpay'), `${line} --json`),
  )

function clientAt(ledger = net.network.ledger) {
  const { account, chain } = net.walletOf(key)
  const client = createWalletClient({
    account,
    chain,
    transport: ledgerTransport({ ledger }),
    pollingInterval: 100,
  })
  return client.extend(veilActions({ network: net.network }))
}

const balance = () => clientAt().getTokenBalance({ token })

async function endpointWith({ methods, times, error }: Omit<Fault, 'name'>, isIdle = false) {
  const failed: string[] = []
  const answer = async ({ id, method, params }: Json) => {
    if (methods.includes(method) && failed.filter((it) => it === method).length < times) {
      failed.push(method)
      return error ? { id, error } : { id, result: keccak256(params[0]) }
    }
    const body = JSON.stringify({ jsonrpc: '2.0', id, method, params })
    const headers = { 'content-type': 'application/json' }
    const reply: Json = await (
      await fetch(net.network.ledger, { method: 'POST', headers, body })
    ).json()
    if (isIdle && method === 'eth_getBlockByNumber' && params[0] === 'latest')
      reply.result.timestamp = '0x1'
    return reply
  }
  const server = createServer((request, response) =>
    json(request)
      .then((body) => (Array.isArray(body) ? Promise.all(body.map(answer)) : answer(body)))
      .then((reply) =>
        response.setHeader('content-type', 'application/json').end(JSON.stringify(reply)),
      )
      .catch(() => response.destroy()),
  ).listen(0, '127.0.0.1')
  await once(server, 'listening')
  onTestFinished(() => server.close().closeAllConnections())
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`
}

beforeAll(async () => {
  net = await startLocalnet()
  writeFileSync(join(net.dir, 'own.key'), key, { mode: 0o600 })
  const funded = await veilpay(
    `fund ${privateKeyToAddress(key)} --dollars 100 --key funder.key --network network.toml`,
  )
  token = await clientAt().verifyToken({ address: funded.token })
})

afterAll(() => net?.stop())

test.each(FAULTS)('the SDK deposits once through an endpoint that is $name', async (fault) => {
  const [before, client] = [await balance(), clientAt(await endpointWith(fault))]
  const moved = await client.moveTokens({ token, kind: 'wrap', amount: 7n, reference: fault.name })
  expect([moved.wasDoneBefore, await balance()]).toEqual([false, before + 7n])
})

test.each(FAULTS)('a command deposits once through an endpoint that is $name', async (fault) => {
  const [before, file] = [await balance(), readFileSync(join(net.dir, 'network.toml'), 'utf8')]
  expect(file).toContain(net.network.ledger)
  writeFileSync(
    join(net.dir, 'faulty.toml'),
    file.replace(net.network.ledger, await endpointWith(fault)),
  )
  const { done_before } = await veilpay(
    `token deposit 1 --reference command-${fault.name} --key own.key --network faulty.toml`,
  )
  expect([done_before, await balance()]).toEqual([false, before + 1_000_000n])
})

test('neither client dates a signature from the newest block of an idle chain', async () => {
  const idle = await endpointWith({ methods: [], times: 0, error: null }, true)
  expect(await getLedgerTime(clientAt(idle))).toBeGreaterThan(1n)
  const file = readFileSync(join(net.dir, 'network.toml'), 'utf8')
  writeFileSync(join(net.dir, 'idle.toml'), file.replace(net.network.ledger, idle))
  const rates = '--federal 1 --state 0 --social 0 --retirement 0'
  expect(
    await veilpay(
      `payroll create --name Idle --year 2027 ${rates} --key own.key --network idle.toml`,
    ),
  ).toHaveProperty('payroll')
})

test.each(['oldest-viem', 'viem'])('the packed SDK works beside %s', async (viem) => {
  const [before, modules] = [await balance(), join(net.dir, viem, 'node_modules')]
  for (const folder of ['@veilpay/sdk', '@noble'])
    mkdirSync(join(modules, folder), { recursive: true })
  const tarball = await run('npm', `pack --silent --ignore-scripts ${inRepository('sdk')}`)
  await run('tar', `-xzf ${tarball} --strip-components 1 -C ${modules}/@veilpay/sdk`)
  symlinkSync(inRepository(`node_modules/${viem}`), join(modules, 'viem'))
  const curves = createRequire(import.meta.url).resolve('@noble/curves/ed25519.js')
  symlinkSync(dirname(curves), join(modules, '@noble/curves'))
  cpSync(inRepository('sdk/test/support/packed.mjs'), join(net.dir, viem, 'packed.mjs'))
  const printed = await run(
    'node',
    `${viem}/packed.mjs ${net.pages}/network.json ${key} ${token.address} ${viem}`,
  )
  expect(printed).toBe(`${before + 5n}`)
})
