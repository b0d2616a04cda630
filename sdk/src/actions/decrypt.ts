import type { Account, Address } from 'viem'
import { parseAccount } from 'viem/utils'
import { valueOfLimbs } from '../cipher/carries.ts'
import { at } from '../cipher/group.ts'
import type { Context } from '../context.ts'
import { AccountRequiredError } from '../errors.ts'
import { Wait, type WaitOptions } from '../gateway/failover.ts'
import { type Handle, shapeOf } from '../handle.ts'
import { MAX_REQUEST_HANDLES, type Request, resolveRequest, signRequest } from '../request.ts'

export type DecryptParameters = WaitOptions & {
  handles: readonly Handle[]
  /**
   * Lists that the reader was granted for ever. Those that are not needed are left out. Unless this
   * is given, a request that is denied looks for its lists on the ledger, and tries again.
   */
  grants?: readonly (readonly Handle[])[]
  /** The reader. The client's account by default. */
  account?: Account | Address
}

export async function decrypt(context: Context, parameters: DecryptParameters): Promise<bigint[]> {
  return (await decryptLimbs(context, parameters)).map(valueOfLimbs)
}

/** What a reader really sees. The limbs of a sum say more than its value does. */
export async function decryptLimbs(
  context: Context,
  parameters: DecryptParameters,
): Promise<bigint[][]> {
  const { handles, grants, account = context.client.account, ...options } = parameters
  if (!account) throw new AccountRequiredError()
  for (const handle of handles) shapeOf(handle)

  const distinct = [...new Set(handles)]
  const requests: Request[] = []
  for (let start = 0; start < distinct.length; start += MAX_REQUEST_HANDLES) {
    options.signal?.throwIfAborted()
    options.onProgress?.({ stage: 'signing' })
    const batch = distinct.slice(start, start + MAX_REQUEST_HANDLES)
    requests.push(await signRequest(context, parseAccount(account), batch, grants))
  }

  const resolved = await Wait.run(context, options, (wait) =>
    Promise.all(requests.map((request) => resolveRequest(context, wait, request))),
  )
  const limbs = resolved.flatMap(({ limbs }) => limbs)
  return handles.map((handle) => at(limbs, distinct.indexOf(handle)))
}
