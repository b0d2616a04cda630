/** Puts a request on the ledger at its reader's expense, if no gateway will pay for that. */

import { getBalance, readContract, writeContract } from 'viem/actions'
import { decryptionAbi } from './abi.ts'
import type { Context } from './context.ts'
import { sleep, type Wait } from './gateway/wait.ts'
import type { Request } from './request.ts'
import { transact } from './transact.ts'

/** For the other gateways to pay, since the one that refused may be lying. */
const GRACE_MS = 3000

/** What to do at each such refusal. The client's account is asked to send at most once. */
export function submitter(context: Context, { id, signed }: Request, wait: Wait) {
  const { client, ledger, network } = context
  const contract = { address: network.contracts.decryption, abi: decryptionAbi }
  const { reader, handles, grants, public_key: publicKey, expiry, via, fold } = signed.request
  let hasAsked = false

  const submit = async (signal: AbortSignal) => {
    if (!client.account || hasAsked) return
    await sleep(GRACE_MS, signal)
    const [block, [access], balance] = await Promise.all([
      readContract(ledger, { ...contract, functionName: 'requestedAt', args: [id] }),
      readContract(ledger, {
        ...contract,
        functionName: 'mayRead',
        args: [[{ reader, handles, grants }]],
      }),
      getBalance(ledger, { address: client.account.address }),
    ])
    const isDirect = access?.isPermanent && via === 'any'
    if (hasAsked || signal.aborted || block !== 0n || !access?.isAllowed || isDirect || !balance)
      return
    hasAsked = true
    const terms = { expiry: BigInt(expiry), viaLedger: via === 'ledger', isFolded: fold === 'high' }
    const request = { reader, handles, publicKey, grants, signature: signed.signature, ...terms }
    await transact(
      context,
      (options) =>
        writeContract(client, {
          ...options,
          ...contract,
          chain: client.chain,
          functionName: 'submit',
          args: [[request]],
        }),
      wait,
    )
  }
  // A gateway may yet pay, so no failure here ends the read.
  return (signal: AbortSignal) => submit(signal).catch(() => {})
}
