/** A firm's sealed texts, opened and made without payroll's client. */

import { randomBytes } from 'node:crypto'
import { xchacha20poly1305 } from '@noble/ciphers/chacha.js'
import { type Handle, veilActions } from '@veilpay/sdk'
import {
  type Address,
  bytesToString,
  concat,
  type Hex,
  hexToBytes,
  keccak256,
  stringToBytes,
  toHex,
} from 'viem'
import { firmAbi, type Somebody } from './office.ts'
import { net } from './stage.ts'

const NONCE_BYTES = 24

export const viewOf = <T>(
  who: Somebody,
  address: Address,
  functionName: string,
  ...args: unknown[]
) => net.walletOf(who.key).readContract({ address, abi: firmAbi, functionName, args }) as Promise<T>

export async function openSecret(who: Somebody, handles: Handle[]): Promise<Hex> {
  const halves = await net
    .walletOf(who.key)
    .extend(veilActions({ network: net.network }))
    .decrypt({ handles, grants: [] })
  return concat(halves.map((it) => toHex(it, { size: 8 })))
}

const cipherOf = (secret: Hex, nonce: Uint8Array) =>
  xchacha20poly1305(keccak256(concat([secret, toHex('seal')]), 'bytes'), nonce)

export function unseal(secret: Hex, sealed: Hex): string | undefined {
  const bytes = hexToBytes(sealed)
  try {
    return bytesToString(
      cipherOf(secret, bytes.slice(0, NONCE_BYTES)).decrypt(bytes.slice(NONCE_BYTES)),
    ).trim()
  } catch {
    return undefined
  }
}

/** Edits what is sealed in a request, as either officer could. */
export async function edited(approver: Somebody, request: string, from: string, to: string) {
  const file = JSON.parse(request)
  const key = await openSecret(approver, await viewOf(approver, file.firm, 'secretOf', file.firm))
  const [text, nonce] = [`${unseal(key, file.sealed)}`, randomBytes(NONCE_BYTES)]
  if (!text.includes(from)) throw new Error(`the request has no ${from}`)
  const sealed = cipherOf(key, nonce).encrypt(stringToBytes(text.replace(from, to)))
  return JSON.stringify({ ...file, sealed: toHex(concat([nonce, sealed])) })
}
