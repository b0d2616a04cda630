/** The network's public keys, as the key generation contract holds them. */

import { at, chunks, ELEMENT_BYTES, Point } from './group.ts'

export type PublicKey = { point: Point; bytes: Uint8Array }

function keyAt(publicKeys: Uint8Array, position: number): PublicKey {
  const bytes = at(chunks(publicKeys, ELEMENT_BYTES), position)
  return { point: Point.fromBytes(bytes), bytes }
}

export function networkKey(publicKeys: Uint8Array): PublicKey {
  const key = keyAt(publicKeys, 0)
  if (key.point.is0()) throw new Error('the network key is the identity, which would hide nothing')
  return key
}

export const publicShare = (publicKeys: Uint8Array, keyNode: number) =>
  keyAt(publicKeys, keyNode + 1)
