/** The calls between nodes, in postcard encoding, so that the audit can make and forge them. */

import type { Hex } from 'viem'
import { hex, must, range, unhex } from './util.ts'

type Cursor = { bytes: Buffer; at: number }
export type Codec<T> = { write(value: T): Uint8Array[]; read(from: Cursor): T }

export const encode = <T>(codec: Codec<T>, value: T) => Buffer.concat(codec.write(value))
export const decode = <T>(codec: Codec<T>, bytes: Buffer) => codec.read({ bytes, at: 0 })

const byte: Codec<number> = {
  write: (value) => [Buffer.of(value)],
  read: (from) => from.bytes.readUInt8(from.at++),
}

const varint: Codec<bigint> = {
  write: (value) =>
    value < 128n
      ? byte.write(Number(value))
      : [...byte.write(Number(value % 128n) + 128), ...varint.write(value / 128n)],
  read(from) {
    const first = BigInt(byte.read(from))
    return first < 128n ? first : first - 128n + 128n * varint.read(from)
  },
}

const mapped = <A, B>(inner: Codec<A>, to: (a: A) => B, from: (b: B) => A): Codec<B> => ({
  write: (value) => inner.write(from(value)),
  read: (cursor) => to(inner.read(cursor)),
})

const number = mapped<bigint, number>(varint, Number, BigInt)
const flag = mapped<number, boolean>(byte, Boolean, Number)
const zigzag = mapped<bigint, bigint>(
  varint,
  (n) => (n % 2n ? -(n + 1n) / 2n : n / 2n),
  (n) => (n < 0n ? -2n * n - 1n : 2n * n),
)

const bytes: Codec<Hex> = {
  write: (value) => [...number.write(value.length / 2 - 1), unhex(value)],
  read(from) {
    const length = number.read(from)
    from.at += length
    return hex(from.bytes.subarray(from.at - length, from.at))
  },
}

const list = <T>(item: Codec<T>): Codec<T[]> => ({
  write: (values) => [...number.write(values.length), ...values.flatMap(item.write)],
  read: (from) => range(number.read(from)).map(() => item.read(from)),
})

const struct = <T extends object>(fields: { [K in keyof T]: Codec<T[K]> }): Codec<T> => {
  const names = Object.keys(fields) as (keyof T)[]
  return {
    write: (value) => names.flatMap((name) => fields[name].write(value[name])),
    read: (from) => Object.fromEntries(names.map((name) => [name, fields[name].read(from)])) as T,
  }
}

/** An enum whose variants have no fields, except one, which stands between `before` and `after`. */
const oneWith = <const Name, T>(
  before: Name[],
  payload: Codec<T>,
  after: Name[] = [],
): Codec<Name | T> => {
  const names = [...before, payload, ...after]
  return {
    write(value) {
      const tag = names.indexOf(value as Name)
      return tag < 0
        ? [...byte.write(before.length), ...payload.write(value as T)]
        : byte.write(tag)
    },
    read(from) {
      const tag = byte.read(from)
      return tag === before.length ? payload.read(from) : (names[tag] as Name)
    },
  }
}

const option = <T>(item: Codec<T>) => oneWith([null], item)
const handles = list(bytes)
const votes = list(struct({ handle: bytes, digest: bytes }))
const signedVotes = struct({ votes, signature: bytes })
const cursor = struct({ epoch: varint, position: varint })
const answer = struct({ block: number, ciphertexts: list(bytes), sealed: bytes, signature: bytes })

const states = list(oneWith(['unknown', 'not final', 'computing'], answer, ['not allowed', 'busy']))
const signedRequest = struct({
  reader: bytes,
  handles,
  publicKey: bytes,
  expiry: varint,
  grants: list(handles),
  viaLedger: flag,
  isFolded: flag,
  signature: bytes,
})
export type SignedRequest = ReturnType<typeof signedRequest.read>
/** What it takes to answer a request. */
export type Asked = Pick<SignedRequest, 'handles' | 'publicKey' | 'isFolded'>
export type Answer = ReturnType<typeof answer.read>

/** Tag 0 is followed by signatures, and tag 1 by a reason that does not matter here. */
const claimReply: Codec<Hex[] | 'refused'> = {
  write: (value) =>
    value === 'refused' ? [Buffer.of(1, 0)] : [Buffer.of(0), ...handles.write(value)],
  read: (from) => (byte.read(from) === 0 ? handles.read(from) : 'refused'),
}

export type Call<Ask, Reply> = { path: string; ask: Codec<Ask>; reply: Codec<Reply> }
const call = <A, R>(name: string, ask: Codec<A>, reply: Codec<R>): Call<A, R> => ({
  path: `/v1/${name}`,
  ask,
  reply,
})

export const calls = {
  feed: call('feed', option(cursor), struct({ cursor, batches: list(signedVotes) })),
  votes: call('votes', handles, signedVotes),
  ciphertexts: call('ciphertexts', handles, list(option(bytes))),
  proofs: call(
    'proofs',
    handles,
    list(option(struct({ batch: number, digest: bytes, path: handles }))),
  ),
  endorsements: call(
    'endorsements',
    list(number),
    list(struct({ batch: number, root: bytes, signature: bytes })),
  ),
  manifest: call(
    'manifest',
    struct({ page: number, batch: number }),
    option(struct({ votes, path: handles, isLast: byte })),
  ),
  shares: call(
    'shares',
    struct({ requests: list(struct({ id: bytes, block: number })), waitMs: number }),
    states,
  ),
  direct: call('direct', struct({ requests: list(signedRequest), waitMs: number }), states),
  claims: call(
    'claims',
    struct({
      request: bytes,
      block: number,
      values: list(zigzag),
      shares: list(struct({ keyNode: byte, opened: bytes })),
    }),
    claimReply,
  ),
}

export async function post(url: string, body: Buffer, credential?: string): Promise<Buffer> {
  const headers = {
    'content-type': 'application/octet-stream',
    ...(credential && { authorization: credential }),
  }
  const signal = AbortSignal.timeout(10_000)
  const response = await fetch(url, { method: 'POST', headers, body: new Uint8Array(body), signal })
  const reply = Buffer.from(await response.arrayBuffer())
  return must(response.ok ? reply : undefined, `a reply from ${url} (status ${response.status})`)
}

export async function ask<A, R>(url: string, { path, ask, reply }: Call<A, R>, question: A) {
  return decode(reply, await post(url + path, encode(ask, question)))
}

/** All pages of a batch's manifest, or null if the operator has not completed the batch. */
export async function askManifest(url: string, batch: number) {
  const manifest: ReturnType<typeof votes.read> = []
  for (let page = 0; ; page++) {
    const reply = await ask(url, calls.manifest, { batch, page })
    if (!reply) return null
    manifest.push(...reply.votes)
    if (reply.isLast) return manifest
  }
}
