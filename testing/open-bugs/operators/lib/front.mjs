// A proxy that stands at a node's URL, holds its key, and may change what the node says.
import fs from 'node:fs'
import http from 'node:http'
import { createHash } from 'node:crypto'
import { createRequire } from 'node:module'
import { REPO, accounts, freePort } from './rig.mjs'
export const WebSocket = createRequire(`${REPO}/package.json`)('ws')
export const sha = (...parts) => createHash('sha256').update(Buffer.concat(parts)).digest()
export const bytesOf = (hex) => Buffer.from(hex.slice(2), 'hex'), hexOf = (bytes) => `0x${bytes.toString('hex')}`

// Postcard. Each type reads from a cursor, and writes to a buffer.
const int = { r(c) { let n = 0n; for (let s = 0n; ; s += 7n) { const b = c.b.readUInt8(c.at++); n |= BigInt(b & 127) << s; if (b < 128) return n } }, w(n) { const o = []; n = BigInt(n); do { o.push(Number(n & 127n) | (n > 127n ? 128 : 0)); n >>= 7n } while (n); return Buffer.from(o) } }
const bytes = { r(c) { const n = Number(int.r(c)); return Buffer.from(c.b.subarray(c.at, (c.at += n))) }, w: (v) => Buffer.concat([int.w(v.length), v]) }
const list = (t) => ({ r: (c) => Array.from({ length: Number(int.r(c)) }, () => t.r(c)), w: (v) => Buffer.concat([int.w(v.length), ...v.map((it) => t.w(it))]) })
const option = (t) => ({ r: (c) => (int.r(c) ? t.r(c) : null), w: (v) => (v === null ? int.w(0) : Buffer.concat([int.w(1), t.w(v)])) })
const record = (f) => ({ r: (c) => Object.fromEntries(Object.entries(f).map(([k, t]) => [k, t.r(c)])), w: (v) => Buffer.concat(Object.entries(f).map(([k, t]) => t.w(v[k]))) })
const oneOf = (...ts) => ({ r(c) { const kind = Number(int.r(c)); return { kind, it: ts[kind].r(c) } }, w: (v) => Buffer.concat([int.w(v.kind), ts[v.kind].w(v.it)]) })
const vote = record({ handle: bytes, digest: bytes }), votes = record({ votes: list(vote), signature: bytes }), proof = record({ batch: int, digest: bytes, path: list(bytes) }), at = record({ block: int }), none = record({})
const answer = record({ id: bytes, epoch: int, block: int, ciphertexts: list(bytes), omitted: list(bytes), sealed: bytes, signature: bytes, path: bytes })
export const WANT_RESULTS = record({ cancel: list(bytes), standBy: list(bytes), add: list(bytes), fetch: list(bytes) })
export const REPLIES = {
  votes, ciphertexts: list(option(bytes)), proofs: list(option(proof)), settled: int,
  endorsements: list(record({ batch: int, blockHash: bytes, root: bytes, signature: bytes })),
  manifest: option(record({ votes: list(vote), path: list(bytes), isLast: int })),
  operands: list(option(record({ proof, ciphertext: bytes }))), values: list(option(record({ batch: int, path: bytes, ciphertext: bytes }))),
  handle: record({ state: oneOf(none, at, at, at, record({ block: int, digest: bytes, rejected: int }), none), finalized: int }),
  claims: oneOf(list(bytes), int),
  results: oneOf(votes, list(record({ handle: bytes, ciphertext: bytes }))),
  shares: record({ credit: int, answers: list(answer), refused: list(record({ id: bytes, why: int })) }),
}
export function rootOf(all) {
  let level = all.map((it) => sha(Buffer.of(0), it.handle, it.digest))
  while (level.length > 1) level = level.flatMap((it, i) => (i % 2 ? [] : level[i + 1] ? sha(Buffer.of(1), ...[it, level[i + 1]].sort(Buffer.compare)) : it))
  return level[0] ?? Buffer.alloc(32)
}

// Call it before the node starts, and `listen` once the network's ports have been checked. `lie(kind, message)` gives what to send.
export async function front(net, name) {
  const file = net.at(name, 'node.toml'), text = fs.readFileSync(file, 'utf8'), open = Number(text.match(/listen = "[^"]*:(\d+)"/)[1]), port = await freePort()
  fs.writeFileSync(file, text.replace(/listen = "[^"]*"/, `listen = "127.0.0.1:${port}"`))
  const account = accounts.privateKeyToAccount(net.keyOf(`${name}/identity.key`))
  const sign = async (contract, primaryType, fields, message) => bytesOf(await account.signTypedData({ domain: { name: 'Veilpay', version: '1', chainId: net.json.chain_id, verifyingContract: net.json.contracts[contract] }, primaryType, types: { [primaryType]: fields.split(',').map((f) => ({ type: f.split(' ')[0], name: f.split(' ')[1] })) }, message }))
  const self = { account, lie: (_, message) => message, streams: new Set(),
    signVotes: async (it) => { it.signature = await sign('checkpoints', 'Votes', 'bytes32 hash', { hash: hexOf(rootOf(it.votes)) }) },
    signEndorsement: async (it) => { it.signature = await sign('checkpoints', 'Checkpoint', 'uint64 batch,bytes32 blockHash,bytes32 root', { batch: it.batch, blockHash: hexOf(it.blockHash), root: hexOf(it.root) }) },
    signAnswer: async (it) => { it.path = Buffer.of(); it.signature = await sign('decryption', 'Answer', 'bytes32 request,uint32 epoch,uint64 block,bytes32 contents', { request: hexOf(it.id), epoch: Number(it.epoch), block: it.block, contents: hexOf(sha(...it.omitted, ...it.ciphertexts.map((c) => sha(c)), sha(it.sealed))) }) } }
  const change = async (url, b) => { const kind = url.split('/')[2], type = REPLIES[kind]; return type && b.length ? type.w(await self.lie(kind, type.r({ b, at: 0 }))) : b }
  const server = http.createServer((request, reply) => request.pipe(http.request({ host: '127.0.0.1', port, path: request.url, method: request.method, headers: request.headers }, async (got) => {
    try {
      const body = Buffer.concat(await got.toArray()), { 'content-length': _, ...headers } = got.headers
      const sent = got.statusCode === 200 ? await change(request.url, body) : body
      reply.writeHead(got.statusCode, headers).end(sent)
    } catch { reply.destroy() }
  }).on('error', () => reply.destroy())))
  const sockets = new WebSocket.WebSocketServer({ noServer: true })
  server.on('upgrade', (request, socket, head) => {
    const inner = new WebSocket(`ws://127.0.0.1:${port}${request.url}`, { headers: request.headers.authorization ? { authorization: request.headers.authorization } : {} })
    socket.on('error', () => {}).on('close', () => { inner.terminate(); self.streams.delete(socket) }); inner.on('error', () => {}).on('close', () => socket.destroy())
    inner.on('open', () => sockets.handleUpgrade(request, socket, head, (outer) => {
      let turn = Promise.resolve(); self.streams.add(socket)
      outer.on('error', () => {}).on('message', (b) => inner.send(b))
      inner.on('message', (b) => { turn = turn.then(async () => outer.send(await change(request.url, b))).catch(() => socket.destroy()) })
    }))
  })
  self.listen = () => new Promise((ok, no) => server.on('error', no).listen(open, '127.0.0.1', ok))
  return self
}

// Starts every node, with these fronts before theirs.
export async function startBehind(net, fronts) {
  const start = net.start.bind(net); let listening
  net.start = (...args) => { listening ??= Promise.all(fronts.map((it) => it.listen())).catch((error) => { console.error(error); process.exit(2) }); return start(...args) }
  await net.startAll(); await listening
}
