/** A table on a real network. An account calls the executor itself, and so is its own app. */

import { concat, type Hex, numberToHex, parseEventLogs, zeroHash } from 'viem'
import { generatePrivateKey, privateKeyToAddress } from 'viem/accounts'
import { afterAll, beforeAll, expect, test } from 'vitest'
import {
  AccessDeniedError,
  CheckFailedError,
  executorAbi,
  ValueOutOfRangeError,
  veilActions,
} from '../src/index.ts'
import { at } from '../src/lists.ts'
import { type Localnet, startLocalnet } from './support/localnet.ts'

const keys = Array.from({ length: 5 }, generatePrivateKey)
let net: Localnet

beforeAll(async () => {
  net = await startLocalnet(undefined, undefined, [])
})
afterAll(() => net?.stop())

const clientOf = (key: Hex) => net.walletOf(key).extend(veilActions({ network: net.network }))

test("a table's inputs are proved together, and each row opens to its own account", async () => {
  const employer = clientOf(net.sample.employer.key)
  const app = employer.account.address
  const contract = { address: net.network.contracts.executor, abi: executorAbi } as const
  const amounts = keys.map((_, row) => ({ value: 1000n + BigInt(row), limbs: 2 }))
  await expect(
    employer.encryptBatch({ app, amounts: [...amounts, { value: 256n, limbs: 1 }] }),
  ).rejects.toThrow(ValueOutOfRangeError)

  const table = {
    // An input of two limbs, and that times seven.
    code: '0x00020500000007',
    rowSteps: 2,
    shared: '0x',
    cells: '0x',
    accounts: keys.map(privateKeyToAddress),
    notes: keys.map((_, row) => numberToHex(row, { size: 1 })),
    inputs: await employer.encryptBatch({ app, amounts }),
    sender: app,
    skipped: 0n,
    label: zeroHash,
    kept: 0b01n,
    marked: 0b10n,
    rowGrants: 0b10n,
    reader: app,
    readerGrants: 0b10n,
  } as const
  const { logs } = await employer.waitForTransactionReceipt({
    hash: await employer.writeContract({
      ...contract,
      functionName: 'runTable',
      args: [table, true],
    }),
  })
  const verdicts = await employer.judgeInputs({ logs })
  expect(verdicts.map(({ rejected }) => rejected)).toEqual(keys.map(() => false))
  const { id } = at(parseEventLogs({ ...contract, eventName: 'TableRan', logs }), 0).args
  const product = (row: number) =>
    concat([id, numberToHex(row, { size: 1 }), '0x0182', numberToHex(7 * 255, { size: 6 })])

  const worker = clientOf(at(keys, 2))
  expect(await worker.decrypt({ handles: [product(2)] })).toEqual([7014n])
  await expect(worker.decrypt({ handles: [product(3)] })).rejects.toThrow(AccessDeniedError)
  expect(await employer.decrypt({ handles: [product(0), product(4)] })).toEqual([7000n, 7028n])

  // A grant that can be revoked puts the request on the ledger, which must be shown the row.
  const { handle } = at(verdicts, 4)
  const args = [handle, worker.account.address] as const
  await employer.waitForTransactionReceipt({
    hash: await employer.writeContract({ ...contract, functionName: 'allowRead', args }),
  })
  expect(await worker.decrypt({ handles: [handle, product(2)] })).toEqual([1004n, 7014n])

  // The same rows, and a footer that checks the constant five.
  const code = concat([table.code, '0x010000000000000005', '0x0a0002'])
  const checked = await employer.waitForTransactionReceipt({
    hash: await employer.writeContract({
      ...contract,
      functionName: 'runTable',
      args: [{ ...table, code }, true],
    }),
  })
  const ran = at(parseEventLogs({ ...contract, eventName: 'TableRan', logs: checked.logs }), 0)
  const check = concat([ran.args.id, '0xff0381', numberToHex(0, { size: 6 })])
  await expect(worker.decryptPublic({ handle: check })).rejects.toThrow(CheckFailedError)
})
