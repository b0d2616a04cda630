/**
 * Refuses a call in which a contract would take an encrypted input in another width than it was
 * made in. A contract reverts on such an input, or counts it as zero if it was compiled with the
 * first release. Only its code knows the width, so the call is simulated, and the width is read
 * from the revert or from the executor's event.
 */

import {
  type Account,
  type Address,
  encodeFunctionData,
  type Hex,
  type Log,
  numberToHex,
  type SendTransactionParameters,
  size,
  slice,
  toFunctionSelector,
  type WriteContractParameters,
} from 'viem'
import { sendTransaction, sendTransactionSync } from 'viem/actions'
import { getAction, parseAccount } from 'viem/utils'
import { readNewest } from './blocks.ts'
import type { Context } from './context.ts'
import { WrongWidthError } from './errors.ts'
import { INPUT_WIDTHS } from './handle.ts'
import { inputsIn } from './program.ts'
import { mayLackTheMethod } from './verdict.ts'

type Call = { account?: Account | Address | null; to?: Address | null; data?: Hex; value?: bigint }
type Simulated = { calls: { logs?: Log[] | null; returnData?: Hex | null }[] }[]

const WRONG_WIDTH = toFunctionSelector('WrongWidth(uint8,uint8)')
/** JSON-RPC's, EIP-1474's and EIP-1193's. Some providers have only words. */

/** The client's own ways to send a call, each of which now checks it first. */
export function checkedSending(context: Context) {
  const { client } = context
  const checked =
    <P, R>(send: (parameters: P) => Promise<R>, callOf: (parameters: P) => Call) =>
    async (parameters: P) => {
      await checkWidths(context, callOf(parameters))
      return send(parameters)
    }
  const ofTransaction = (call: SendTransactionParameters): Call => call
  const ofContract = (call: WriteContractParameters): Call => ({
    ...call,
    to: call.address,
    data: encodeFunctionData(call),
  })
  // Actions that are added later send through these two. Those that were added before do not.
  const actions: Record<string, unknown> = {
    sendTransaction: checked(getAction(client, sendTransaction, 'sendTransaction'), ofTransaction),
    sendTransactionSync: checked(
      getAction(client, sendTransactionSync, 'sendTransactionSync'),
      ofTransaction,
    ),
  }
  for (const name of ['writeContract', 'writeContractSync']) {
    const write = Reflect.get(client, name)
    if (write) actions[name] = checked(write, ofContract)
  }
  return actions
}

async function checkWidths({ client, ledger, network }: Context, call: Call) {
  const { account = client.account, to, data = '0x', value = 0n } = call
  // Anvil cannot simulate a creation. Apps are created by a call to the registry.
  if (!account || !to || !mayHoldAnInput(data)) return
  const calls = [{ from: parseAccount(account).address, to, data, value: numberToHex(value) }]
  const simulate = () =>
    readNewest(ledger, 'latest', (at) => {
      const request = { method: 'eth_simulateV1', params: [{ blockStateCalls: [{ calls }] }, at] }
      return ledger.request<{ ReturnType: Simulated }>(request)
    })
  const unlessRefused = (error: unknown) =>
    mayLackTheMethod(error) ? undefined : Promise.reject(error)
  let blocks = await simulate().catch(unlessRefused)
  if (!blocks) {
    // An endpoint that has the head's state, and still refuses, does not serve the method.
    await readNewest(ledger, 'latest', (at) =>
      ledger.request<{ ReturnType: Hex }>({ method: 'eth_getTransactionCount', params: [to, at] }),
    )
    blocks = (await simulate().catch(unlessRefused)) ?? []
  }
  const { logs, returnData } = blocks[0]?.calls[0] ?? {}
  if (returnData?.startsWith(WRONG_WIDTH) && size(returnData) === 68)
    throw new WrongWidthError(Number(slice(returnData, 4, 36)), Number(slice(returnData, 36)))
  // A call that reverts has no logs. The estimate of its gas, or its receipt, reports that.
  for (const { input, limbs } of inputsIn(logs ?? [], network)) {
    const made = INPUT_WIDTHS.get(size(input))
    if (made !== undefined && made !== limbs) throw new WrongWidthError(made, limbs)
  }
}

/** The ABI puts a length before each `bytes`. */
const mayHoldAnInput = (data: Hex) =>
  [...INPUT_WIDTHS.keys()].some((length) =>
    data.toLowerCase().includes(numberToHex(length, { size: 32 }).slice(2)),
  )
