/**
 * The key that reads for a contract wallet. It is random, since such a wallet's signatures may be public, or differ
 * each time. It moves no money, and a browser that lacks it makes another, so losing it loses nothing.
 *
 * It is stored encrypted, under a key that the browser lets this site use and never export.
 */

import { type Address, type Hex, hexToBytes, type LocalAccount, toHex } from 'viem'
import { generatePrivateKey, privateKeyToAccount } from 'viem/accounts'
import type { Site } from '../site.ts'

type Sealed = { key: CryptoKey; iv: Uint8Array<ArrayBuffer>; secret: ArrayBuffer }

const [DATABASE, STORE, CIPHER] = ['veilpay', 'readers', 'AES-GCM']

/** Those of a browser that stores nothing, or of a page that is not served securely, last as long as the tab. */
const inMemory = new Map<string, Hex>()

const idOf = ({ network }: Site, wallet: Address) =>
  `${network.chainId} ${network.contracts.executor} ${wallet}`.toLowerCase()

/** Gives the result of a request once its transaction is complete. */
async function transact<T>(ask: (store: IDBObjectStore) => IDBRequest<T>): Promise<T> {
  const database = await new Promise<IDBDatabase>((resolve, reject) => {
    const opening = indexedDB.open(DATABASE)
    opening.onupgradeneeded = () => opening.result.createObjectStore(STORE)
    opening.onsuccess = () => resolve(opening.result)
    opening.onerror = () => reject(opening.error)
  })
  return new Promise<T>((resolve, reject) => {
    const transaction = database.transaction(STORE, 'readwrite')
    const request = ask(transaction.objectStore(STORE))
    transaction.oncomplete = () => resolve(request.result)
    transaction.onabort = () => reject(transaction.error)
  }).finally(() => database.close())
}

async function seal(secret: Hex): Promise<Sealed> {
  const key = await crypto.subtle.generateKey({ name: CIPHER, length: 256 }, false, [
    'encrypt',
    'decrypt',
  ])
  const iv = crypto.getRandomValues(new Uint8Array(12))
  const bytes = Uint8Array.from(hexToBytes(secret))
  return { key, iv, secret: await crypto.subtle.encrypt({ name: CIPHER, iv }, key, bytes) }
}

/** Stores `fresh` unless there is one already, which another tab may just have stored. */
async function keep(id: string, fresh: Hex): Promise<Hex> {
  const sealed = await seal(fresh)
  await transact((store) => store.add(sealed, id)).catch(() => {})
  const { key, iv, secret } = await transact<Sealed>((store) => store.get(id))
  return toHex(new Uint8Array(await crypto.subtle.decrypt({ name: CIPHER, iv }, key, secret)))
}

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
  if (!inMemory.delete(id)) await transact((store) => store.delete(id))
}
