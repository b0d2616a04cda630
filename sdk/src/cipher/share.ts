/** From key nodes' shares to a request's values. There is no way to combine shares without verifying them. */

import { foldedBound } from '../handle.ts'
import { times } from '../lists.ts'
import type { HiddenLimb } from './decode.ts'
import { ELEMENT_BYTES, wasm } from './wasm.ts'

/** One key node's share of a whole request. */
export type Share = { keyNode: number; bytes: Uint8Array }

export type Subject = {
  handle: Uint8Array
  /** The handle's bound on each limb. */
  bound: bigint
  ciphertext: Uint8Array
  /** How many of the highest limbs are decrypted as one. */
  foldedLimbs: number
}

export type OpenJob = {
  publicKeys: Uint8Array
  requestId: Uint8Array
  subjects: Subject[]
  /** From distinct key nodes. To open the request, as many as the threshold. */
  shares: Share[]
}

/** A subject's limbs, decrypted but still in the exponent. Those that were folded come out as one. */
export type Plaintext = HiddenLimb[]

export type Opened = { plaintexts: Plaintext[] } | { wrongKeyNodes: number[] }

/** A partial decryption of each limb that is left after folding, then two commitments and a response. */
export const shareLength = (limbs: number) => (limbs + 3) * ELEMENT_BYTES

/** The key nodes whose shares are wrong. There may be any number of shares, and nothing is combined. */
export const checkShares = (job: OpenJob): number[] => [...readingOf(job).check()]

export function openShares(job: OpenJob): Opened {
  const opened = readingOf(job).open()
  const { limbs, wrong } = opened
  opened.free()
  if (wrong.length > 0) return { wrongKeyNodes: [...wrong] }

  let position = 0
  const nextPoint = () => limbs.slice(ELEMENT_BYTES * position++, ELEMENT_BYTES * position)
  const plaintexts = job.subjects.map(({ ciphertext, bound, foldedLimbs }) => {
    const unfolded = times(ciphertext.length / (2 * ELEMENT_BYTES) - foldedLimbs, () => bound)
    return [...unfolded, foldedBound(bound, foldedLimbs)].map((bound) => ({
      point: nextPoint(),
      bound,
    }))
  })
  return { plaintexts }
}

export function readingOf({ publicKeys, requestId, subjects, shares }: OpenJob) {
  const reading = new wasm.Reading(publicKeys, requestId)
  for (const { handle, ciphertext, foldedLimbs } of subjects)
    reading.subject(handle, ciphertext, foldedLimbs)
  for (const { keyNode, bytes } of shares) reading.share(keyNode, bytes)
  return reading
}
