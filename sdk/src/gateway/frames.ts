/** The binary encoding of a reply to `/v1/decrypt`, which is half as long as its JSON. */

import { bytesToHex, type Hex } from 'viem'
import { times } from '../lists.ts'
import { MAX_ITEMS } from './shape.ts'

export const BINARY = 'application/vnd.veilpay.postcard'
export const STAGES = ['queued', 'not_final', 'computing', 'too_few_key_nodes', 'ready'] as const

const [UPDATE, PROBLEM] = [0, 1]
const HEAD_BYTES = 4
const MAX_FRAME_BYTES = 2 << 20
/** No honest gateway passes on longer ciphertexts. A bad one could have them hashed again and again. */
const MAX_REPEATED_BYTES = 33 * 8 * 192

type AnswerKey = { key: Hex; signature: Hex }

/** Gives each frame as the JSON line that it stands for. */
export async function* framesOf(
  body: ReadableStreamDefaultReader<Uint8Array>,
): AsyncGenerator<unknown> {
  let unread: Uint8Array = new Uint8Array()
  async function take(count: number) {
    const taken = new Uint8Array(count)
    for (let filled = 0; filled < count; ) {
      const chunk = unread.length > 0 ? unread : (await body.read()).value
      if (!chunk) return undefined
      const part = chunk.subarray(0, count - filled)
      taken.set(part, filled)
      filled += part.length
      unread = chunk.subarray(part.length)
    }
    return taken
  }

  let latest: Hex[] = []
  const keys = new Map<number, AnswerKey>()
  for (let head = await take(HEAD_BYTES); head; head = await take(HEAD_BYTES)) {
    const [kind, size] = [head[0], new DataView(head.buffer).getUint32(0) & 0xffffff]
    if (size > MAX_FRAME_BYTES) throw new Error('its reply is too long')
    if (kind !== UPDATE && kind !== PROBLEM) throw malformed()
    const frame = await take(size)
    if (!frame) return
    if (kind === PROBLEM) {
      yield JSON.parse(new TextDecoder().decode(frame))
      continue
    }
    const update = updateOf(new Postcard(frame))
    for (const group of update.answers) {
      if (group.ciphertexts.length > 0) latest = group.ciphertexts
      else if (bytesIn(latest) <= MAX_REPEATED_BYTES) group.ciphertexts = latest
      else throw malformed()
      for (const share of group.shares) {
        share.key ??= keys.get(share.key_node)
        if (!share.key) throw malformed()
        keys.set(share.key_node, share.key)
      }
    }
    yield update
  }
}

const bytesIn = (all: Hex[]) => all.reduce((sum, hex) => sum + hex.length / 2 - 1, 0)
const malformed = () => new Error('its reply has a malformed frame')

/** The fields are read in this order. */
const updateOf = (from: Postcard) => ({
  read: from.byte(),
  stage: STAGES[from.number()],
  block: from.byte() ? from.number() : null,
  answers: from.list(() => ({
    ciphertexts: from.list(() => from.hex()),
    shares: from.list(() => ({
      key_node: from.byte(),
      epoch: from.number(),
      key: from.byte() ? { key: from.hex(), signature: from.hex() } : undefined,
      sealed: from.hex(),
    })),
  })),
})

class Postcard {
  #at = 0

  constructor(private readonly bytes: Uint8Array) {}

  byte(): number {
    const byte = this.bytes[this.#at++]
    if (byte === undefined) throw malformed()
    return byte
  }

  /** One that is too large for a safe integer comes out rounded, as it would from JSON. */
  number(): number {
    for (let [sum, shift] = [0, 0]; shift < 64; shift += 7) {
      const byte = this.byte()
      sum += (byte & 0x7f) * 2 ** shift
      if (byte < 0x80) return sum
    }
    throw malformed()
  }

  hex(): Hex {
    const size = this.number()
    this.#at += size
    if (this.#at > this.bytes.length) throw malformed()
    return bytesToHex(this.bytes.subarray(this.#at - size, this.#at))
  }

  list<T>(item: () => T): T[] {
    const count = this.number()
    if (count > MAX_ITEMS) throw malformed()
    return times(count, item)
  }
}
