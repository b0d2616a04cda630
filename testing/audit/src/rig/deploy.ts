/** Sets up the full network by hand, in the steps of docs/deploying.md. */

import { execFile } from 'node:child_process'
import { randomInt, randomUUID } from 'node:crypto'
import { writeFileSync } from 'node:fs'
import { join } from 'node:path'
import { fileURLToPath } from 'node:url'
import { promisify } from 'node:util'
import { parseNetwork } from '@veilpay/sdk'
import type { Address } from 'viem'
import { KEY_NODES, OPERATORS, QUORUM, THRESHOLD } from '../formats.ts'
import type { RunRecord } from '../record.ts'
import { lower, must, range } from '../util.ts'
import { type Cluster, Member, type Role } from './cluster.ts'
import { accountOf } from './identity.ts'
import { Relay } from './relay.ts'

export const CHECKOUT = fileURLToPath(new URL('../../../..', import.meta.url))
const VEILPAY = process.env.VEILPAY_BIN ?? join(CHECKOUT, 'target/release/veilpay')
const CHAIN_ID = 1729
const BLOCK_MS = 500
const FIRST_PORT = 11_000
const CONTROL_PORT = FIRST_PORT - 1
/** The first operators have a NATS server and two workers each. */
export const NATS_OPERATORS = 3

export const veilpay = async (cwd: string, ...args: string[]) =>
  (await promisify(execFile)(VEILPAY, args, { cwd })).stdout

const table = (fields: object) =>
  Object.entries(fields)
    .map(([key, value]) => `${key} = ${JSON.stringify(value)}\n`)
    .join('')

export async function deploy(
  cluster: Cluster,
  record: RunRecord,
  root: string,
  ledgerNodes: number,
  users: Address[],
  registrar: Address,
) {
  // An address of its own keeps ports free while their nodes are down.
  const host = `127.${randomInt(1, 255)}.${randomInt(1, 255)}.${randomInt(1, 255)}`
  let port = FIRST_PORT
  const add = (role: Role, count: number) => {
    const members = range(count).map((index) => new Member(role, index, root, host, port++))
    cluster.members.push(...members)
    return members
  }
  const ledgers = [...add('ledger', 1), ...add('replica', ledgerNodes - 1)]
  const committees = {
    operators: add('operator', OPERATORS),
    key_nodes: add('keynode', KEY_NODES),
    gateways: add('gateway', 3),
  }
  const [servers, workers] = [add('nats', NATS_OPERATORS), add('worker', 2 * NATS_OPERATORS)]
  const natsUrl = (index: number) => `nats://${host}:${must(servers[index]).port}`
  const run = (...args: string[]) => veilpay(root, ...args)
  const keygen = async (dir: string) =>
    JSON.parse(await run('keygen', join(dir, 'identity.key'), '--decline-backup', '--json'))

  const firstSeat = must(ledgers[0])
  const funded = [(await keygen(root)).address, registrar, ...users].join()
  writeFileSync(join(root, 'ledger-secret'), randomUUID())
  for (const [seat, ledger] of ledgers.entries()) {
    const control = `${host}:${CONTROL_PORT - seat}`
    ledger.controlUrl = `http://${control}`
    const peers = [
      `--replicas=${ledgers.map(({ url }) => url)}`,
      `--seat=${seat}`,
      '--secret-file=../ledger-secret',
    ]
    const genesis = [`--chain-id=${CHAIN_ID}`, `--block-ms=${BLOCK_MS}`, `--fund=${funded}`]
    ledger.command = [
      VEILPAY,
      'ledger',
      '--data=data',
      '--witness-beside=../witness',
      '--segment-mb=1',
      `--listen=${host}:${ledger.port}`,
      ...genesis,
      `--control=${control}`,
      ...(ledgers.length > 1 ? peers : []),
    ]
  }
  cluster.restore(ledgers)
  await cluster.ready(ledgers)

  const sealingKeys = new Map<string, string>()
  let committee = table({
    operator_quorum: QUORUM,
    key_threshold: THRESHOLD,
    registrar,
    change_delay_s: 1,
  })
  for (const [name, members] of Object.entries(committees))
    for (const { dir, url, role } of members) {
      const { address, sealing_key } = await keygen(dir)
      sealingKeys.set(dir, sealing_key)
      committee += `[[${name}]]\n${table({ address, url, ...(role === 'keynode' && { sealing_key }) })}`
    }
  writeFileSync(join(root, 'committee.toml'), committee)
  const funder = '--key=identity.key'
  const deployed = await run(
    'deploy',
    '--committee=committee.toml',
    `--ledger=${firstSeat.url}`,
    funder,
    '--json',
  )
  await run('fund', '--network=network.toml', funder)

  for (const node of Object.values(committees).flat()) {
    const endpoint =
      node.role === 'keynode' ? must(ledgers[node.index % ledgers.length]) : firstSeat
    if (node.role === 'keynode') record.network.seats.push(ledgers.indexOf(endpoint))
    node.readsOtherSeat = endpoint !== firstSeat
    node.link = new Relay({ host, port: node.port + 1000, targetPort: endpoint.port })
    let config = table({
      network: '../network.toml',
      identity: 'identity.key',
      data: 'data',
      listen: `${host}:${node.port}`,
      ledger: `http://${host}:${node.port + 1000}`,
      io_threads: 2,
    })
    if (node.role === 'operator') config += `[operator]\n${table({ mode: 'wait', slots: 32 })}`
    if (node.role === 'operator' && node.index < NATS_OPERATORS)
      config += `[operator.nats]\n${table({ url: natsUrl(node.index) })}`
    writeFileSync(join(node.dir, 'node.toml'), config)
    node.command = [VEILPAY, node.role, '--config=node.toml']
  }
  for (const server of servers)
    server.command = [join(CHECKOUT, '.tools/bin/nats-server'), '-a', host, '-p', `${server.port}`]
  for (const worker of workers)
    worker.command = [
      VEILPAY,
      'worker',
      `--nats=${natsUrl(worker.index % NATS_OPERATORS)}`,
      '--threads=16',
    ]

  const entries = (members: Member[]) =>
    members.map(({ dir, url }) => ({
      address: lower(accountOf(dir).address),
      url,
      sealing_key: sealingKeys.get(dir),
    }))
  const network = parseNetwork({
    chain_id: CHAIN_ID,
    ledger: firstSeat.url,
    deployed_at: 0,
    operator_quorum: QUORUM,
    key_threshold: THRESHOLD,
    registrar: JSON.parse(deployed).registrar,
    contracts: JSON.parse(deployed).contracts,
    ...Object.fromEntries(
      Object.entries(committees).map(([name, members]) => [name, entries(members)]),
    ),
  })
  record.network.chainId = CHAIN_ID
  record.network.operators = network.operators.map(({ address }) => lower(address))
  record.network.keyNodes = network.keyNodes.map(({ address }) => lower(address))
  for (const name of ['committees', 'executor', 'decryption', 'checkpoints'] as const)
    record.network.contracts[name] = lower(network.contracts[name])
  return network
}
