// packed.mjs NETWORK KEY TOKEN REFERENCE: deposits 5 units with the installed package, and prints the balance.

import { ledgerChain, ledgerTransport, parseNetwork, veilActions } from '@veilpay/sdk'
import { createWalletClient } from 'viem'
import { privateKeyToAccount } from 'viem/accounts'

const [url, key, address, reference] = process.argv.slice(2)
const network = parseNetwork(await (await fetch(url)).json())
const client = createWalletClient({
  account: privateKeyToAccount(key),
  chain: ledgerChain(network),
  transport: ledgerTransport(network),
}).extend(veilActions({ network }))
const token = await client.verifyToken({ address })
await client.moveTokens({ token, kind: 'wrap', amount: 5n, reference })
console.log(`${await client.getTokenBalance({ token })}`)
