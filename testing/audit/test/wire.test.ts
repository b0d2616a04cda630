/** The audit's own codec, against the bytes that the Rust tests hold the real messages to. */

import { readFileSync } from 'node:fs'
import { stringToHex } from 'viem'
import { expect, test } from 'vitest'
import { encodingOf } from '../src/clients/frames.ts'
import { type Codec, calls, encode, streams } from '../src/wire.ts'

type Vector = { value: unknown; bytes: string }

const vectors = (name: string) =>
  JSON.parse(readFileSync(new URL(`../../../vectors/${name}.json`, import.meta.url), 'utf8'))
const { messages } = vectors('messages')

/** The variants that the audit reads as a flag or a number. */
const VARIANTS: { [name: string]: unknown } = {
  any: false,
  high: true,
  current: 0,
  Listed: {},
}

/** The audit names what Rust keeps in tuples, so only the values inside are compared. */
function leaves(value: unknown): unknown[] {
  if (value && typeof value === 'object') return Object.values(value).flatMap(leaves)
  if (typeof value === 'boolean' || typeof value === 'bigint') return [Number(value)]
  if (typeof value !== 'string' || value.startsWith('0x')) return [value]
  return value in VARIANTS ? leaves(VARIANTS[value]) : [stringToHex(value)]
}

/** What stands under the first field of each name, at any depth. */
function fields(value: unknown, found = new Map<string, unknown[]>()) {
  for (const [key, inner] of value && typeof value === 'object' ? Object.entries(value) : []) {
    const name = key.replaceAll('_', '').toLowerCase()
    if (!Array.isArray(value) && !found.has(name)) found.set(name, leaves(inner))
    fields(inner, found)
  }
  return found
}

function expectToAgree(codec: Codec<unknown>, { value, bytes }: Vector) {
  const read = codec.read({ bytes: Buffer.from(bytes, 'hex'), at: 0 })
  expect(encode(codec, read).toString('hex')).toBe(bytes)
  expect(leaves(read).sort()).toEqual(leaves(value).sort())
  // Two fields of one type that have changed places pass both checks above.
  const real = fields(value)
  for (const [name, own] of fields(read))
    if (real.has(name)) expect(own, name).toEqual(real.get(name))
}

const EXCHANGES = { ...calls, ...streams }
const NAMES: { [name in keyof typeof EXCHANGES]: string } = {
  votes: 'AskVotes',
  ciphertexts: 'AskCiphertexts',
  proofs: 'AskProofs',
  values: 'AskValues',
  endorsements: 'AskEndorsements',
  manifest: 'AskManifest',
  claims: 'Claim',
  shares: 'AskShares',
  results: 'WantResults',
}

test.each(Object.entries(NAMES))('%s is read and written as the nodes do it', (own, real) => {
  const { ask, reply } = EXCHANGES[own as keyof typeof NAMES]
  expectToAgree(ask, messages[real][0])
  expectToAgree(reply, messages[real][1])
})

test('a field that is added, or changes places, is noticed', () => {
  const [{ value, bytes }] = messages.WantResults
  const added = { value: { ...value, more: [] }, bytes: `${bytes}00` }
  const swapped = { value: { ...value, add: value.cancel, cancel: value.add }, bytes }
  for (const changed of [added, swapped])
    expect(() => expectToAgree(streams.results.ask, changed)).toThrow()
})

test("a gateway's frames are read as it wrote them", async () => {
  const { reply, reply_bytes } = vectors('frames')
  const response = new Response(Buffer.from(reply_bytes, 'hex'))
  const lines = []
  for await (const line of encodingOf(response).read(response.body as never)) lines.push(line)
  expect(lines).toEqual(reply)
})
