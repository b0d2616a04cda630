/** What a key node signs for its answers. */

import { concat, type Hex, hashTypedData, sha256, type TypedDataDomain } from 'viem'

const types = { Answers: [{ name: 'root', type: 'bytes32' }] } as const
const BRANCH = '0x01'
const MAX_SIBLINGS = 32

/** A lone answer is signed by its own hash. With a `path`, the signature is on the root of a batch of answers. */
export function signedHash(domain: TypedDataDomain, answerHash: Hex, path: Hex | null): Hex {
  const siblings = path
    ?.slice(2, 2 + 64 * MAX_SIBLINGS)
    .toLowerCase()
    .match(/.{64}/g)
  if (!siblings) return answerHash
  const climb = (below: Hex, sibling: string) =>
    sha256(concat([BRANCH, ...[below, `0x${sibling}` as const].sort()]))
  const root = siblings.reduce(climb, answerHash)
  return hashTypedData({ domain, types, primaryType: 'Answers', message: { root } })
}
