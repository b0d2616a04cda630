/** The calls and streams between nodes, in postcard encoding, so that the audit can make and forge them. */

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

const option = <T>(item: Codec<T>): Codec<T | null> => ({
  write: (value) => (value === null ? byte.write(0) : [...byte.write(1), ...item.write(value)]),
  read: (from) => (byte.read(from) === 0 ? null : item.read(from)),
})

/** An enum whose variants have no fields. */
const named = <const T extends string>(...names: T[]) =>
  mapped<number, T>(
    byte,
    (at) => must(names[at]),
    (name) => names.indexOf(name),
  )

const nothing: Codec<Record<string, never>> = { write: () => [], read: () => ({}) }

/** An enum whose variants have fields, or `nothing`. */
const oneOf = <T extends object>(variants: { [K in keyof T]: Codec<T[K]> }): Codec<Partial<T>> => {
  const names = Object.keys(variants) as (keyof T)[]
  return {
    write(value) {
      const name = must(names.find((name) => name in value))
      return [...byte.write(names.indexOf(name)), ...variants[name].write(value[name] as never)]
    },
    read(from) {
      const name = must(names[byte.read(from)])
      return { [name]: variants[name].read(from) } as Partial<T>
    },
  }
}

const handles = list(bytes)
const votes = list(struct({ handle: bytes, digest: bytes }))
const signedVotes = struct({ votes, signature: bytes })
const provedValue = struct({ batch: number, path: bytes, ciphertext: bytes })
const answerKey = struct({ key: bytes, signature: bytes })

const request = struct({
  reader: bytes,
  handles,
  publicKey: bytes,
  expiry: varint,
  grants: list(handles),
  viaLedger: flag,
  isFolded: flag,
})
export type Request = ReturnType<typeof request.read>

const warrant = oneOf({
  permit: struct({
    permit: struct({
      permit: struct({
        account: bytes,
        sessionKey: bytes,
        app: bytes,
        expiresAt: varint,
        blockNumber: varint,
        blockHash: bytes,
        gateways: bytes,
      }),
      signature: bytes,
    }),
    read: struct({ handles, grants: list(handles), isFolded: flag }),
  }),
  ledger: request,
})
export type Warrant = ReturnType<typeof warrant.read>

/** What it takes to answer a read. */
export type Asked = Pick<Request, 'handles' | 'publicKey' | 'isFolded'>
export const askedOf = ({ permit, ledger }: Warrant): Asked =>
  permit ? { ...permit.read, publicKey: permit.permit.permit.sessionKey } : must(ledger)

const voteProof = struct({ path: bytes, signature: bytes })
const evidence = oneOf({
  listed: nothing,
  votes: list(voteProof),
  checkpoints: list(struct({ batch: number, path: bytes })),
})
const values = struct({ ciphertexts: list(bytes), evidence })
export type Values = ReturnType<typeof values.read>

/** A batch may have each of its votes' signatures and siblings once. */
const batch = struct({
  class: named<string>('awaited', 'covered', 'best_effort'),
  block: number,
  signatures: list(bytes),
  siblings: bytes,
  asks: list(
    struct({
      warrant,
      ciphertexts: list(bytes),
      evidence: oneOf({
        whole: evidence,
        packed: list(struct({ path: list(number), signature: number })),
      }),
    }),
  ),
  accusations: list(struct({ handles, values, voted: bytes, proof: voteProof })),
})

/** The audit's own batches have all their votes written out. */
export const batchOf = (
  caller: { class: string; block: number },
  asks: { warrant: Warrant; values: Values }[],
) => ({
  ...caller,
  signatures: [],
  siblings: '0x' as const,
  asks: asks.map(({ warrant, values: { ciphertexts, evidence } }) => ({
    warrant,
    ciphertexts,
    evidence: { whole: evidence },
  })),
  accusations: [],
})

const shares = struct({
  epoch: number,
  key: answerKey,
  finalized: number,
  busyMs: number,
  answers: list(
    oneOf({
      ok: bytes,
      refused: named('NotFinal', 'NotAllowed', 'NotAccepted', 'Unavailable', 'Outdated'),
    }),
  ),
})
export type Shares = ReturnType<typeof shares.read>

/** What a gateway tells a reader. A share without a key has that of its seat's share before it. */
export const decryptUpdate = struct({
  read: byte,
  stage: named('queued', 'not_final', 'computing', 'too_few_key_nodes', 'ready'),
  block: option(number),
  answers: list(
    struct({
      ciphertexts: list(bytes),
      shares: list(
        struct({ key_node: byte, epoch: number, key: option(answerKey), sealed: bytes }),
      ),
    }),
  ),
})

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
  votes: call('votes', handles, signedVotes),
  ciphertexts: call('ciphertexts', handles, list(option(bytes))),
  proofs: call(
    'proofs',
    handles,
    list(option(struct({ batch: number, digest: bytes, path: handles }))),
  ),
  values: call('values', handles, list(option(provedValue))),
  endorsements: call(
    'endorsements',
    list(number),
    list(struct({ batch: number, blockHash: bytes, root: bytes, signature: bytes })),
  ),
  manifest: call(
    'manifest',
    struct({ page: number, batch: number }),
    option(struct({ votes, path: handles, isLast: byte })),
  ),
  shares: call('shares', batch, shares),
  claims: call(
    'claims',
    struct({
      request,
      block: number,
      values,
      plaintexts: list(zigzag),
      shares: list(struct({ keyNode: byte, opened: bytes })),
      verifier: number,
    }),
    claimReply,
  ),
}

export type SignedVotes = ReturnType<typeof signedVotes.read>

/** What a subscriber sends, and what is pushed to it. A stream's path ends in its class. */
export const streams = {
  results: call('results', struct({ cancel: handles, add: list(handles) }), signedVotes),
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

export async function ask<A, R>(
  url: string,
  { path, ask, reply }: Call<A, R>,
  question: A,
  credential?: string,
) {
  return decode(reply, await post(url + path, encode(ask, question), credential))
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
