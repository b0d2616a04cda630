import { readFileSync } from 'node:fs'
import { join } from 'node:path'
import type { Hex, LocalAccount } from 'viem'
import { privateKeyToAccount } from 'viem/accounts'
import { typed } from '../formats.ts'
import type { RunRecord } from '../record.ts'

export const accountOf = (dir: string) =>
  privateKeyToAccount(readFileSync(join(dir, 'identity.key'), 'utf8').trim() as Hex)

/** With it, the key node of this index takes its bearer for `caller`. */
export async function credentialOf(caller: LocalAccount, { network }: RunRecord, keyNode: number) {
  const expiry = BigInt(Math.floor(Date.now() / 1000) + 3600)
  const message = typed(network, 'Credential', { callee: network.keyNodes[keyNode], expiry })
  return `Veilpay-1 ${expiry}.${await caller.signTypedData(message)}`
}
