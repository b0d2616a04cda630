/** The public formats: events, handles, signed messages and the checkpoint tree. */

import {
  type Address,
  encodeAbiParameters,
  type Hex,
  hashTypedData,
  keccak256,
  parseAbi,
  parseAbiParameters,
  slice,
} from 'viem'
import type { RunRecord, Vote } from './record.ts'
import type { Reading } from './sealing.ts'
import { hex, must, sha256, unhex } from './util.ts'
import type { Asked, Request, Warrant } from './wire.ts'

export const OPERATORS = 20
export const QUORUM = 14
export const KEY_NODES = 13
export const THRESHOLD = 9

const signedRequest =
  'struct SignedRequest { address reader; bytes32[] handles; bytes32 publicKey; uint64 expiry; bytes32[][] grants; bool viaLedger; bool isFolded; bytes signature; }'

export const networkAbi = parseAbi([
  'struct Grantor { address account; bool hasQuota; }',
  'event ProgramRan(address app, address sponsor, uint64 id, uint64[] buildsOn, bytes code, bytes operands, bytes[] inputs, bytes results)',
  'event Requested(bytes32 indexed id, address reader, bytes32 publicKey, bool isPublic, bytes32[] handles, Grantor[] grantors, bool isFolded)',
  'event Denied(bytes32 indexed id, address reader, uint8 reason)',
  'event Recorded(uint64 indexed batch, bytes32 root, bytes32 blockHash)',
  'struct SignedCheckpoint { uint64 batch; bytes32 blockHash; bytes32 root; bytes signatures; }',
  'function record(SignedCheckpoint[] checkpoints)',
  'event Seated(uint8 indexed role, uint32 indexed epoch, uint8 threshold, address[] members)',
  'struct Roster { uint32 epoch; uint8 threshold; address[] members; }',
  'struct Ceremony { Roster roster; uint32 previous; bytes32[] dealingKeys; uint8[] dealers; bytes publicKeys; }',
  'function sitting() view returns (Roster operators, Ceremony keyNodes)',
])

export const decryptionAbi = parseAbi(['function requestedAt(bytes32 id) view returns (uint64)'])

export const quotasAbi = parseAbi([
  'function setQuota(address sponsor, uint64 capacityMs, uint64 refillMsPerSecond)',
])

export const probeAbi = parseAbi([
  signedRequest,
  'function put(uint256 bank, uint256 slot, bytes input, uint8 limbs, address reader)',
  'function mix(uint256 bank, uint256 seed, uint256 count, address reader)',
  'function pay(uint256 bank, uint256 seed, uint256 count, address reader)',
  'function payslip(uint256 bank, uint256 seed, uint64 salt, address reader, bool isPermanent)',
  'function chain(uint256 bank, uint256 seed, uint256 length, address reader)',
  'function script(bytes32 base, uint64 salt, uint8[] steps, SignedRequest[] request)',
  'event Made(bytes32 handle)',
  'event Mark(bytes32 handle)',
  'event Grant(bytes32 handle, address account, address grantor)',
  'event GrantForever(bytes32 handle, address account)',
  'event Revoke(bytes32 handle, address account, address grantor)',
  'event Publish(bytes32 handle)',
  'event Trespass(bytes32 handle, bool succeeded)',
])

export const Op = {
  input: 0,
  constant: 1,
  add: 2,
  sub: 3,
  neg: 4,
  mul: 5,
  fold: 6,
  mark: 7,
} as const

type Network = RunRecord['network']

export const word = (value: bigint): Hex => `0x${value.toString(16).padStart(64, '0')}`
export const limbsOf = (handle: Hex) => Number.parseInt(handle.slice(52, 54), 16)
export const boundOf = (handle: Hex) => BigInt(`0x${handle.slice(54)}`)

function shapeAfter(op: number, lhs: Hex, rhs: Hex): [limbs: number, bound: bigint] {
  const [limbs, bound, k] = [limbsOf(lhs), boundOf(lhs), BigInt(rhs)]
  switch (op) {
    case Op.input:
      return [Number(k & 255n), 255n]
    case Op.constant: {
      const digits = [...unhex(lhs)].slice(24)
      const zeros = digits.findIndex((digit) => digit > 0)
      return [zeros < 0 ? 1 : 8 - zeros, BigInt(Math.max(...digits))]
    }
    case Op.add:
    case Op.sub:
      return [Math.max(limbs, limbsOf(rhs)), bound + boundOf(rhs)]
    case Op.neg:
      return [limbs, bound]
    case Op.mul:
      return [k < 256n ? limbs : limbs + 1, bound * ((k % 256n) + k / 256n)]
    default:
      return [1, (bound * (256n ** BigInt(limbs) - 1n)) / 255n]
  }
}

type Program = { code: Hex; operands: Hex; inputs: readonly Hex[]; results: Hex }

const STEP_BYTES = [22, 9, 5, 5, 3, 5, 3, 3]

/** A program's operations, each with the two words that its handle hashes. */
export function* operationsOf({ code, operands, inputs, results }: Program) {
  const wordIn = (list: Hex, index: number) =>
    slice(list, 32 * index, 32 * index + 32, { strict: true })
  const bytes = unhex(code)
  if (bytes[0] !== 1) throw new Error(`a program has version ${bytes[0]}`)
  let [at, made, taken] = [1, 0, 0]
  while (at < bytes.length) {
    const op = bytes.readUInt8(at)
    const step = bytes.subarray(at, at + must(STEP_BYTES[op]))
    at += step.length
    const number = (from: number, to?: number) => BigInt(hex(step.subarray(from, to)))
    const value = (from: number) => {
      const name = step.readUInt16BE(from)
      return name < 256 ? wordIn(results, name) : wordIn(operands, name - 256)
    }
    if (op === Op.mark) continue
    let [lhs, rhs] = [word(0n), word(0n)]
    if (op === Op.input)
      [lhs, rhs] = [keccak256(must(inputs[taken++])), word((number(2) << 8n) | number(1, 2))]
    else lhs = op === Op.constant ? word(number(1)) : value(1)
    if (op === Op.add || op === Op.sub) rhs = value(3)
    if (op === Op.mul) rhs = word(number(3))
    yield { op, lhs, rhs, result: wordIn(results, made++) }
  }
}

const preimage = parseAbiParameters('uint256, address, address, uint8, bytes32, bytes32')

/** The handle of an operation that a probe contract makes. */
export function handleOf(
  { chainId, contracts }: Network,
  op: number,
  lhs: Hex,
  rhs = word(0n),
  app = contracts.probe,
): Hex {
  const fields = [BigInt(chainId), contracts.executor, app, op, lhs, rhs] as const
  const hash = BigInt(keccak256(encodeAbiParameters(preimage, fields)))
  const [limbs, bound] = shapeAfter(op, lhs, rhs)
  return word(((hash >> 56n) << 56n) | (BigInt(limbs) << 48n) | bound)
}

/** From the leaves up to the root. */
function levelsOf(manifest: Vote[]): Buffer[][] {
  let level = manifest.map(({ handle, digest }) =>
    sha256(Buffer.of(0), unhex(handle), unhex(digest)),
  )
  const levels = [level]
  while (level.length > 1) {
    const above = []
    for (let i = 0; i < level.length; i += 2) {
      const pair = level.slice(i, i + 2).sort(Buffer.compare)
      above.push(pair.length === 2 ? sha256(Buffer.of(1), ...pair) : must(pair[0]))
    }
    level = above
    levels.push(level)
  }
  return levels
}

export const rootOf = (manifest: Vote[]): Hex =>
  hex(levelsOf(manifest).at(-1)?.[0] ?? Buffer.alloc(32))

/** The siblings from one vote up to the root, end to end. */
export const pathOf = (votes: Vote[], index: number): Hex =>
  hex(Buffer.concat(levelsOf(votes).flatMap((level, height) => level[(index >> height) ^ 1] ?? [])))

/** One vote for all of a read's handles. */
export function listVote(handles: Hex[], digests: Hex[]): Vote {
  if (handles.length === 1) return { handle: must(handles[0]), digest: digests[0] ?? '0x' }
  const name = sha256(Buffer.from('veilpay/list/v1'), ...handles.map(unhex)).fill(0, 25, 26)
  const digest = sha256(Buffer.from('veilpay/list-digest/v1'), name, ...digests.map(unhex))
  return { handle: hex(name), digest: hex(digest) }
}

/** How many of a handle's highest limbs a folded request decrypts as one. */
export function foldedLimbsOf(handle: Hex) {
  const fits = (count: number, weight: bigint) =>
    count <= limbsOf(handle) && boundOf(handle) * weight <= 2n ** 26n
  return fits(3, 0x010101n) ? 3 : fits(2, 0x0101n) ? 2 : 1
}

const MESSAGES = {
  Request: [
    'decryption',
    'address reader,bytes32[] handles,bytes32 publicKey,uint64 expiry,bytes32[][] grants,bool viaLedger,bool isFolded',
  ],
  Plaintext: ['decryption', 'bytes32 handle,int256 value'],
  ReadPermit: [
    'committees',
    'address account,bytes32 sessionKey,address app,uint64 expiresAt,uint64 blockNumber,bytes32 blockHash,bytes32 gateways',
  ],
  AnswerKey: ['committees', 'bytes32 key'],
  Credential: ['committees', 'address callee,uint64 expiry'],
  Checkpoint: ['checkpoints', 'uint64 batch,bytes32 blockHash,bytes32 root'],
  Votes: ['checkpoints', 'bytes32 hash'],
} as const

/** An EIP-712 message, ready to be hashed or signed. */
export function typed(
  network: Network,
  name: keyof typeof MESSAGES,
  message: { [field: string]: unknown },
) {
  const [contract, fields] = MESSAGES[name]
  const verifyingContract: Address = network.contracts[contract]
  return {
    domain: { name: 'Veilpay', version: '1', chainId: network.chainId, verifyingContract },
    types: { [name]: parseAbiParameters(fields as string) as { name: string; type: string }[] },
    primaryType: name as string,
    message,
  }
}

/** The reader whose keys are public. */
export const ANYONE: Address = '0xa51250c6177ff3aa689d16ca115cb854ac246709'

/** The request for a public handle that is the same whoever makes it. */
export const sharedRequestOf = (handle: Hex): Request => ({
  reader: ANYONE,
  handles: [handle],
  publicKey: '0xbdaabcadf1c96719711f44de87eb34ddcf3a37f39305f8d8f46264137121a632',
  expiry: BigInt(Number.MAX_SAFE_INTEGER),
  grants: [],
  viaLedger: true,
  isFolded: true,
})

/** What shares are bound to. */
export function idOf(network: Network, { permit, ledger }: Warrant): Hex {
  if (!permit) return hashTypedData(typed(network, 'Request', must(ledger)))
  const [{ handles, isFolded }, id] = [
    permit.read,
    hashTypedData(typed(network, 'ReadPermit', permit.permit.permit)),
  ]
  return hex(
    sha256(
      Buffer.from('veilpay/read/v1'),
      unhex(id),
      Buffer.of(Number(isFolded)),
      ...handles.map(unhex),
    ),
  )
}

export const readingOf = (
  publicKeys: Hex,
  id: Hex,
  { handles, isFolded }: Asked,
  ciphertexts: Hex[],
): Reading => ({
  publicKeys: unhex(publicKeys),
  requestId: unhex(id),
  subjects: handles.map((handle, i) => ({
    handle: unhex(handle),
    bound: boundOf(handle),
    ciphertext: unhex(must(ciphertexts[i])),
    foldedLimbs: isFolded ? foldedLimbsOf(handle) : 1,
  })),
})
