/** Secrets that this browser keeps. Each is encrypted, under a key that the browser lets this site use and never export. */

import { type Hex, hexToBytes, toHex } from 'viem'
import type { Site } from '../site.ts'

type Sealed = { key: CryptoKey; iv: Uint8Array<ArrayBuffer>; secret: ArrayBuffer }

const [DATABASE, STORE, CIPHER] = ['veilpay', 'readers', 'AES-GCM']

/** Several networks may be served from one address, one after another. */
export const idOf = ({ network }: Site, name: string) =>
  `${network.chainId} ${network.contracts.executor} ${name}`.toLowerCase()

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

export async function read(id: string): Promise<Hex> {
  const { key, iv, secret } = await transact<Sealed>((store) => store.get(id))
  return toHex(new Uint8Array(await crypto.subtle.decrypt({ name: CIPHER, iv }, key, secret)))
}

/** Stores `fresh` unless there is one already, which another tab may just have stored. */
export async function keep(id: string, fresh: Hex): Promise<Hex> {
  const sealed = await seal(fresh)
  await transact((store) => store.add(sealed, id)).catch(() => {})
  return read(id)
}

export const idsBeginning = async (start: string) =>
  (await transact((store) => store.getAllKeys())).map(String).filter((it) => it.startsWith(start))

export const forget = (id: string) => transact((store) => store.delete(id))
