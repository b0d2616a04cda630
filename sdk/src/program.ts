/** Reading a program's code. `contracts/src/executor/Interpreter.sol` gives the format. */

import {
  type Address,
  bytesToHex,
  getAddress,
  type Hex,
  hexToBytes,
  isAddressEqual,
  type Log,
  parseEventLogs,
  slice,
} from 'viem'
import { executorAbi } from './abi.ts'
import { at } from './lists.ts'
import type { Network } from './network.ts'
import { executorsOf } from './platform.ts'
import { batchOf } from './table.ts'

const VERSION = 1
const INPUT = 0
const MARK = 7
/** By the operation's code. */
const STEP_BYTES = [22, 9, 5, 5, 3, 5, 3, 3]

type Program = { app: Address; code: Hex; inputs: readonly Hex[]; results: Hex }

/** Each input that the executor took in among these logs, with all that its proof is checked against. */
export const inputsIn = (logs: Log[], network: Network) =>
  parseEventLogs({ abi: executorAbi, eventName: 'ProgramRan', logs: own(logs, network) }).flatMap(
    ({ args }) => inputsOf(args),
  )

/** The same for the inputs of tables, which have one proof each. */
export const batchesIn = (logs: Log[], network: Network) =>
  parseEventLogs({ abi: executorAbi, eventName: 'TableRan', logs: own(logs, network) })
    .map(({ args }) => batchOf(args))
    .filter(({ widths }) => widths.length > 0)

function own(logs: Log[], network: Network) {
  const executors = executorsOf(network)
  return logs.filter(({ address }) => executors.some((it) => isAddressEqual(it, address)))
}

function inputsOf({ app, code, inputs, results }: Program) {
  const bytes = hexToBytes(code)
  if (bytes[0] !== VERSION) throw new Error(`This SDK cannot read programs of version ${bytes[0]}.`)
  const found: { result: Hex; app: Address; sender: Address; limbs: number; input: Hex }[] = []
  for (let position = 1, made = 0; position < bytes.length; ) {
    const op = bytes[position] ?? MARK
    const step = bytes.subarray(position, position + at(STEP_BYTES, op))
    if (op === INPUT)
      found.push({
        result: slice(results, 32 * made, 32 * made + 32),
        app,
        sender: getAddress(bytesToHex(step.subarray(2))),
        limbs: step[1] ?? 0,
        input: at(inputs, found.length),
      })
    if (op !== MARK) made++
    position += step.length
  }
  return found
}
