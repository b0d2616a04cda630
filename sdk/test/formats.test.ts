/**
 * vectors/permits.json, sessions.json and tables.json, made with viem alone. Rust and Solidity are held to the same files.
 * Every verdict here is stated, not computed. `vitest run -u` writes the files.
 */

import {
  type Address,
  concat,
  type Hex,
  hashTypedData,
  keccak256,
  pad,
  sha256,
  slice,
  toHex,
  zeroAddress,
} from 'viem'
import { privateKeyToAccount } from 'viem/accounts'
import { expect, test } from 'vitest'

const chainId = 8453
const word = (name: string) => keccak256(toHex(name))
const key = (name: string) => privateKeyToAccount(word(name))
const who = (name: string) => (name ? (key(name).address.toLowerCase() as Address) : zeroAddress)
const byte = (value: number) => toHex(value, { size: 1 })

/** One line for each item of a list. */
function matchVectors(name: string, vectors: object) {
  const field = ([title, value]: [string, unknown]) =>
    Array.isArray(value)
      ? `  "${title}": [\n${value.map((item) => `    ${JSON.stringify(item)}`).join(',\n')}\n  ]`
      : `  "${title}": ${JSON.stringify(value)}`
  const text = `{\n${Object.entries(vectors).map(field).join(',\n')}\n}\n`
  return expect(text).toMatchFileSnapshot(`../../vectors/${name}.json`)
}

test('permits are those of the vectors', async () => {
  const [account, committees, time] = [who('account'), who('committees'), 1_800_000_000]
  const permit = async (
    isAllowed: boolean,
    why: string,
    signer: string,
    fields = {},
    domain = {},
  ) => {
    const message = {
      account,
      sessionKey: word('session'),
      app: who(''),
      expiresAt: time + 3600,
      blockNumber: 1000,
      blockHash: word('block'),
      gateways: word('gateways'),
      ...fields,
    }
    const typed = {
      domain: { name: 'Veilpay', version: '1', chainId, verifyingContract: committees, ...domain },
      types: {
        ReadPermit: [
          { name: 'account', type: 'address' },
          { name: 'sessionKey', type: 'bytes32' },
          { name: 'app', type: 'address' },
          { name: 'expiresAt', type: 'uint64' },
          { name: 'blockNumber', type: 'uint64' },
          { name: 'blockHash', type: 'bytes32' },
          { name: 'gateways', type: 'bytes32' },
        ],
      },
      primaryType: 'ReadPermit',
      message: {
        ...message,
        expiresAt: BigInt(message.expiresAt),
        blockNumber: BigInt(message.blockNumber),
      },
    } as const
    const signed = { permit: message, signature: await key(signer).signTypedData(typed) }
    return { why, signed, id: hashTypedData(typed), isAllowed }
  }
  const permits = await Promise.all([
    permit(true, 'a whole hour', 'account'),
    permit(true, 'its last second', 'account', { expiresAt: time + 1 }),
    permit(true, 'it names an app', 'account', { app: who('token') }),
    permit(false, 'more than an hour', 'account', { expiresAt: time + 3601 }),
    permit(false, 'expired', 'account', { expiresAt: time }),
    permit(false, 'it names another account', 'account', { account: who('colleague') }),
    permit(false, 'a stranger signed it', 'stranger'),
    permit(false, 'another chain', 'account', {}, { chainId: 1 }),
    permit(false, 'another network', 'account', {}, { verifyingContract: who('firm') }),
  ])
  await matchVectors('permits', { chainId, committees, time, permits })
})

test("a table's handles, grants and votes are those of the vectors", async () => {
  const names = ['ann', 'bo', 'cy', 'ann', 'di']
  const rows = names.map(
    (name, row) => ({ account: who(name), note: row === 1 ? '0x' : word(`note ${row}`) }) as const,
  )
  const leaves = rows.map((it, row) =>
    keccak256(concat(['0x00', byte(row), it.account, keccak256(it.note)])),
  )
  const branch = (...pair: Hex[]) => keccak256(concat(['0x01', ...pair.sort()]))
  const [a, b, c, d, e] = leaves as [Hex, Hex, Hex, Hex, Hex]
  const [left, right] = [branch(a, b), branch(c, d)]
  const paths = [[b, right, e], [a, right, e], [d, left, e], [c, left, e], [branch(left, right)]]
  const proofs = rows.map((it, row) => ({ noteHash: keccak256(it.note), path: paths[row] }))

  // In each row an input, a product, its running sum and a difference. In the footer a total and a check.
  const shapes = [
    [4, 255],
    [5, 14_025],
    [5, 70_125],
    [8, 2 ** 42],
    [5, 70_380],
    [1, 0],
  ] as const
  const shapeOf = ([limbs, bound]: readonly [number, number], flag = 0) =>
    concat([byte(limbs | flag), toHex(bound, { size: 6 })])
  const header = {
    app: who('firm'),
    content: word('content'),
    label: word('label'),
    rowsRoot: branch(branch(left, right), e),
    rows: 5,
    rowSteps: 4,
    shapes: concat(shapes.map((shape) => shapeOf(shape))),
    kept: toHex(0b000100),
    rowGrants: toHex(0b011010),
    reader: who('employer'),
    readerGrants: toHex(0b010011),
    zeroTests: toHex(0b100000),
  }
  const executor = who('executor')
  const { app, content, label, rowsRoot, rowGrants, reader, readerGrants, zeroTests } = header
  const words = [toHex(chainId), executor, app, content, label, rowsRoot, byte(5), byte(4)]
  words.push(keccak256(header.shapes), header.kept, rowGrants, reader, readerGrants, zeroTests)
  const id = slice(keccak256(concat(words.map((it) => pad(it)))), 0, 23)
  const handle = (row: number, step: number, shape = shapes[step] ?? shapes[0]) =>
    concat([id, byte(row), byte(step), shapeOf(shape, 0x80)])

  const place = (row: number, step: number, exists = true) => ({
    row,
    step,
    handle: exists ? handle(row, step) : pad('0x'),
  })
  const handles = [place(0, 0), place(4, 3), place(255, 4), place(255, 5)]
  handles.push(place(5, 0, false), place(0, 4, false), place(255, 3, false), place(255, 6, false))

  const read = (isAllowed: boolean, why: string, name: string, value: Hex, proof: number) => ({
    why,
    account: who(name),
    handle: value,
    proof,
    isAllowed,
  })
  const reads = [
    ...names.map((name, row) => read(true, 'its own row', name, handle(row, 1), row)),
    read(true, 'a step that only the row is granted', 'bo', handle(1, 3), 1),
    read(false, "a step that only the table's reader is granted", 'bo', handle(1, 0), 1),
    read(false, 'a step that is only kept', 'bo', handle(1, 2), 1),
    read(false, "another's row, with its own proof", 'bo', handle(0, 1), 1),
    read(false, "another's row, with that one's proof", 'bo', handle(0, 1), 0),
    read(false, 'its second row, with the proof of its first', 'ann', handle(3, 1), 0),
    read(false, 'the footer, although the mask has that step', 'di', handle(255, 4), 4),
    read(false, 'another shape', 'bo', handle(1, 1, shapes[0]), 1),
    read(false, 'another table', 'bo', concat(['0x00', slice(handle(1, 1), 1)]), 1),
    read(true, "the table's reader, in any row", 'employer', handle(2, 0), 0),
    read(true, "the table's reader, in the footer", 'employer', handle(255, 4), 0),
    read(false, "the table's reader, beyond its mask", 'employer', handle(2, 3), 2),
    read(false, "the table's reader, beyond the last row", 'employer', handle(5, 0), 0),
    read(false, 'a value that may only be tested', 'employer', handle(255, 5), 0),
  ]

  const vote = (row: number, steps: number[]) => {
    const [list, name] = [
      steps.map((step) => handle(row, step)),
      pad(concat([id, byte(row)]), { dir: 'right' }),
    ]
    const digests = list.map((it) => sha256(it))
    return {
      row,
      list,
      digests,
      handle: name,
      digest: sha256(concat([toHex('veilpay/row/v1'), name, ...digests])),
    }
  }
  const votes = [vote(2, [0, 1, 2, 3]), vote(255, [4, 5])]
  await matchVectors('tables', {
    chainId,
    executor,
    header,
    id,
    rows,
    proofs,
    handles,
    reads,
    votes,
  })
})

test('tickets, the ids of reads and a signed answer key are those of the vectors', async () => {
  const hash = (domain: string, ...parts: Hex[]) => sha256(concat([toHex(domain), ...parts]))
  const [seed, permit, committees] = [word('seed'), word('permit'), who('committees')]
  const gateways = ['east', 'west', 'north'].map(who)
  const secretOf = (gateway: Address) => hash('veilpay/ticket/v1', seed, gateway)
  const stubs = gateways.map((it) => hash('veilpay/ticket-stub/v1', it, secretOf(it)))
  const tickets = gateways.map((gateway, place) => ({
    secret: secretOf(gateway),
    others: stubs.filter((_, other) => other !== place),
  }))
  const handles = ['net', 'gross'].map(word)
  const reads = [0, 1].map((isFolded) => ({
    read: { handles, grants: [[word('tax')]], fold: isFolded ? 'high' : 'none' },
    id: hash('veilpay/read/v1', permit, byte(isFolded), ...handles),
  }))
  const signature = await key('key node').signTypedData({
    domain: { name: 'Veilpay', version: '1', chainId, verifyingContract: committees },
    types: { AnswerKey: [{ name: 'key', type: 'bytes32' }] },
    primaryType: 'AnswerKey',
    message: { key: word('answer key') },
  })
  await matchVectors('sessions', {
    seed,
    gateways,
    tickets,
    commitment: hash('veilpay/tickets/v1', ...[...stubs].sort()),
    permit,
    reads,
    chainId,
    committees,
    keyNode: who('key node'),
    answerKey: { key: word('answer key'), signature },
  })
})
