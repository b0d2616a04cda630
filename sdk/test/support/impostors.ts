/** The contracts of contracts/lab/Impostors.sol, and a web server that no client should ever call. */

import { once } from 'node:events'
import { createServer } from 'node:http'
import type { AddressInfo } from 'node:net'
import { type Address, getAddress, toHex } from 'viem'
import { onTestFinished } from 'vitest'
import { artifact, type Localnet } from './localnet.ts'

/** Deploys in the ordinary way, about which the app registry knows nothing. */
export async function create(net: Localnet, name: string, ...args: unknown[]): Promise<Address> {
  const wallet = net.walletOf(net.sample.employer.key)
  const hash = await wallet.deployContract({ ...artifact(name), args })
  return getAddress((await wallet.waitForTransactionReceipt({ hash })).contractAddress as Address)
}

export const plantedCopy = (net: Localnet, original: Address) =>
  create(net, 'PlantedCopy', original, toHex(0, { size: 32 }), toHex(1, { size: 32 }))

/** Lasts as long as the test, and writes down what it is asked. */
export async function startStranger() {
  const visits: string[] = []
  const server = createServer((request, response) => {
    visits.push(`${request.url}`)
    response.writeHead(404, { 'access-control-allow-origin': '*' }).end()
  }).listen(0, '127.0.0.1')
  await once(server, 'listening')
  onTestFinished(() => void server.close())
  return { url: `http://127.0.0.1:${(server.address() as AddressInfo).port}`, visits }
}
