/** Replies in the binary encoding. The Rust client reads the same vector. */

import { readFileSync } from 'node:fs'
import { expect, test } from 'vitest'
import { type DecryptCall, Gateway } from '../src/gateway/api.ts'
import { BINARY, framesOf } from '../src/gateway/frames.ts'
import { times } from '../src/lists.ts'
import { serve } from './support/fronts.ts'

const vector = JSON.parse(
  readFileSync(new URL('../../vectors/frames.json', import.meta.url), 'utf8'),
)
const REPLY = Buffer.from(vector.reply_bytes, 'hex')

async function all<T>(lines: AsyncIterable<T>, taken: T[] = []) {
  for await (const line of lines) taken.push(line)
  return taken
}

/** A ready update whose list of answers is these bytes. */
function update(...answers: (number[] | Uint8Array)[]) {
  const body = Buffer.concat([[0, 4, 0], ...answers].map((part) => Uint8Array.from(part)))
  const head = Buffer.alloc(4)
  head.writeUInt32BE(body.length)
  return Buffer.concat([head, body])
}

/** The updates from a gateway that sends these bytes to those who accept them, and holds the call. */
async function updatesFrom(bytes: Uint8Array) {
  const url = await serve(({ headers }, response) => {
    response
      .writeHead(200, { 'content-type': headers.accept === BINARY ? BINARY : '' })
      .write(bytes)
  })
  return new Gateway(url, new AbortController().signal).decrypt({} as DecryptCall)
}

test('the vector reads as its JSON does, however it is cut up', async () => {
  for (const size of [1, 2, 3, 5, 50, REPLY.length]) {
    const start = (body: ReadableStreamDefaultController) => {
      for (let at = 0; at < REPLY.length; at += size) body.enqueue(REPLY.subarray(at, at + size))
      body.close()
    }
    expect(await all(framesOf(new ReadableStream({ start }).getReader()))).toEqual(vector.reply)
  }
})

test('a refusal after some updates says when to come back', async () => {
  const updates: unknown[] = []
  await expect(all(await updatesFrom(REPLY), updates)).rejects.toMatchObject({
    problem: 'rate_limited',
    retryAfterMs: 1000,
  })
  expect(updates).toHaveLength(3)
})

test("a key node's absurd key does not spoil the line", async () => {
  const { value } = await (await updatesFrom(update([1, 0, 1], [7, 0, 1, 0, 0, 0]))).next()
  expect(value.answers[0].shares).toMatchObject([{ key_node: 7, key: null }])
})

test.each([
  ['a frame that is too long', Buffer.from([0, 255, 255, 255]), 'too long'],
  ['a frame of no kind', Buffer.from([2, 0, 0, 1]), 'malformed'],
  ['bytes that reach past their frame', update([1, 1, 9, 0]), 'malformed'],
  ['a share without a key', update([1, 0, 1], [7, 0, 0, 0]), 'malformed'],
  ['more groups than any committee has', update([65], Buffer.alloc(130)), 'malformed'],
  [
    'a huge ciphertext again',
    update([2, 1, 0x80, 0x80, 0x04], Buffer.alloc(1 << 16), [0, 0, 0]),
    'malformed',
  ],
  ['frames without end', Buffer.concat(times(65, () => update([0]))), 'too many lines'],
])('a gateway that sends %s is left', async (_, bytes, reason) => {
  await expect(all(await updatesFrom(bytes))).rejects.toThrow(reason)
})
