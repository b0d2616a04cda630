// Puts the guide's jar and two tallies on a network, with the released SDK, and prints their addresses.
// first_release.py runs it in a folder that has the keys, network.json and the compiled contracts.

import { readFileSync } from 'node:fs'
import { ledgerChain, ledgerTransport, parseNetwork, veilActions } from '@veilpay/sdk'
import { createWalletClient, publicActions } from 'viem'
import { privateKeyToAccount } from 'viem/accounts'

const json = (file) => JSON.parse(readFileSync(file))
const network = parseNetwork(json('network.json'))
const { deposits, pledges } = JSON.parse(process.argv[2])

function connect(name) {
  const account = privateKeyToAccount(readFileSync(`${name}.key`, 'utf8').trim())
  return createWalletClient({ account, chain: ledgerChain(network), transport: ledgerTransport(network), pollingInterval: 100 })
    .extend(publicActions)
    .extend(veilActions({ network }))
}

async function deploy(name, ...args) {
  const { abi, bytecode } = json(`out/${name}.sol/${name}.json`)
  const app = await connect('boss').deployApp({ abi, bytecode: bytecode.object, args: [network.contracts.decryption, ...args] })
  return { address: app.address, abi }
}

async function send(client, app, functionName, ...args) {
  const hash = await client.writeContract({ ...app, functionName, args })
  if ((await client.waitForTransactionReceipt({ hash })).status !== 'success') throw new Error(`${functionName} reverted`)
}

async function sendEach(app, functionName, amounts) {
  for (const [name, value] of amounts) {
    const client = connect(name)
    const { input } = await client.encryptInput({ app: app.address, value: BigInt(value), limbs: 4 })
    await send(client, app, functionName, input)
  }
}

const [boss, members] = [connect('boss'), pledges.map(([name]) => connect(name).account.address)]
const jar = await deploy('Jar')
await sendEach(jar, 'deposit', deposits)

const revealed = await deploy('Tally', members, 0n)
await sendEach(revealed, 'contribute', pledges)
await send(boss, revealed, 'close')
const { value, signatures } = await boss.decryptPublic({ handle: await boss.readContract({ ...revealed, functionName: 'sealedTotal' }) })
await send(boss, revealed, 'reveal', value, signatures)

const open = await deploy('Tally', members, 2n ** 63n)
await sendEach(open, 'contribute', pledges.slice(0, -1))

console.log(JSON.stringify({ jar: jar.address, revealed: revealed.address, open: open.address }))
