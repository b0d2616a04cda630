/** The key of a worker who has no wallet. The page makes it, and keeps it as safely as the device allows. */

import { type Address, getAddress, type Hex, toHex } from 'viem'
import type { Site } from '../site.ts'
import { makePasskey, random } from './passkey.ts'
import { forget, idOf, idsBeginning, keep, read } from './store.ts'
import { accountOf, SEED_BYTES } from './words.ts'

export type OwnKey = { seed: Hex; keptBy: 'passkey' | 'browser' | 'nobody' }

/** One that the browser keeps, with the firm that it was kept for. */
export type Kept = { address: Address; firm: Address; open: () => Promise<OwnKey> }

/** Each has a place of its own, so that a second worker on one phone replaces nobody's. */
const NAME = 'worker'

/** Keeps `seed`, or a new one. */
export async function keepKey(
  site: Site,
  firm: Address,
  { seed, triesPasskey }: { seed?: Hex; triesPasskey: boolean },
): Promise<OwnKey> {
  const underPasskey = triesPasskey ? await makePasskey(site, firm, seed) : undefined
  if (underPasskey) return { seed: underPasskey, keptBy: 'passkey' }
  const fresh = seed ?? toHex(random(SEED_BYTES))
  return keep(idOf(site, `${NAME} ${accountOf(fresh).address} ${firm}`), fresh).then(
    () => ({ seed: fresh, keptBy: 'browser' }),
    () => ({ seed: fresh, keptBy: 'nobody' }),
  )
}

export async function keptKeys(site: Site): Promise<Kept[]> {
  const ids = await idsBeginning(idOf(site, NAME)).catch(() => [])
  return ids.map((id) => {
    const [address, firm] = id.split(' ').slice(-2) as [Address, Address]
    const open = async (): Promise<OwnKey> => ({ seed: await read(id), keptBy: 'browser' })
    return { address: getAddress(address), firm, open }
  })
}

export async function forgetKey(site: Site, address: Address) {
  for (const id of await idsBeginning(idOf(site, `${NAME} ${address}`))) await forget(id)
}
