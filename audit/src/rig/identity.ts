import { readFileSync } from 'node:fs'
import { join } from 'node:path'
import type { Hex } from 'viem'
import { privateKeyToAccount } from 'viem/accounts'

export const accountOf = (dir: string) =>
  privateKeyToAccount(readFileSync(join(dir, 'identity.key'), 'utf8').trim() as Hex)
