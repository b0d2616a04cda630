/**
 * The key that reads for a contract wallet. It is random, since such a wallet's signatures may be public, or differ
 * each time. It moves no money, and a browser that lacks it makes another, so losing it loses nothing.
 */

import type { Address, Hex, LocalAccount } from 'viem'
import { generatePrivateKey, privateKeyToAccount } from 'viem/accounts'
import { forget, idOf, keep } from '../keys/store.ts'
import type { Site } from '../site.ts'

/** Those of a browser that stores nothing, or of a page that is not served securely, last as long as the tab. */
const inMemory = new Map<string, Hex>()

export async function keptReader(site: Site, wallet: Address): Promise<LocalAccount> {
  const id = idOf(site, wallet)
  const fresh = inMemory.get(id) ?? generatePrivateKey()
  const secret = await keep(id, fresh).catch(() => {
    inMemory.set(id, fresh)
    return fresh
  })
  return privateKeyToAccount(secret)
}

export async function forgetReader(site: Site, wallet: Address) {
  const id = idOf(site, wallet)
  if (!inMemory.delete(id)) await forget(id)
}
