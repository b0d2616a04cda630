import { erc20Abi } from 'viem'
import { bug, connect, dollars, fine, isControl, network, outcome, told } from './app.mjs'
import { readFileSync } from 'node:fs'
import { spawnSync } from 'node:child_process'
import { privateKeyToAccount } from 'viem/accounts'

const ann = connect(privateKeyToAccount(readFileSync('ann.key', 'utf8').trim()))
const token = await ann.verifyToken({ address: process.env.VEILPAY_TOKEN })
const to = (isControl ? network.contracts : network.founding).decryption
const { status, stdout, stderr } = spawnSync(process.env.VEILPAY_BIN, `token withdraw 100 --to ${to} --reference a --key ann.key`.split(' '))
console.log(`The command line: exit ${status}: ${stdout}${stderr}`)
console.log('The SDK:', told(await outcome(ann.moveTokens({ token, kind: 'unwrap', to, amount: dollars(10), reference: 'b' }))))
const lost = await ann.readContract({ address: token.asset, abi: erc20Abi, functionName: 'balanceOf', args: [to] })
if (lost) bug(`$${lost / dollars(1)} lie in a contract of the network, for ever`)
fine('both refuse')
