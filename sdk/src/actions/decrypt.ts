import type { Account, Address } from 'viem'
import { parseAccount } from 'viem/utils'
import { valueOfLimbs } from '../cipher/carries.ts'
import { at, times } from '../cipher/group.ts'
import type { Context } from '../context.ts'
import { MAX_DEFAULT_THREADS } from '../engine.ts'
import { AccountRequiredError } from '../errors.ts'
import { Wait, type WaitOptions } from '../gateway/wait.ts'
import { type Handle, shapeOf } from '../handle.ts'
import type { Progress } from '../progress.ts'
import { MAX_REQUEST_HANDLES, type Request, signRequests } from '../request.ts'
import { DecryptSession } from '../session.ts'

export type DecryptParameters = WaitOptions & {
  handles: readonly Handle[]
  /** Those of `handles` that must not wait for the others. They go in a request of their own. */
  urgent?: readonly Handle[]
  /** Called with each request's values as soon as they are verified. */
  onValues?: (values: Map<Handle, bigint>) => void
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

/** Does ahead of time what a first decryption would do while somebody waits. */
export async function prepareToDecrypt({ publicKeys, engine }: Context): Promise<void> {
  await Promise.all([publicKeys(), ...times(MAX_DEFAULT_THREADS, () => engine('warmUp', null))])
}

/** What a reader really sees. The limbs of a sum say more than its value does. */
export async function decryptLimbs(
  context: Context,
  parameters: DecryptParameters,
): Promise<bigint[][]> {
  const { handles, urgent = [], onValues, grants, account, ...options } = parameters
  const reader = account ?? context.client.account
  if (!reader) throw new AccountRequiredError()
  for (const handle of handles) shapeOf(handle)

  await context.publicKeys()

  const distinct = [...new Set(handles)]
  const first = distinct.filter((handle) => urgent.includes(handle))
  const rest = distinct.filter((handle) => !urgent.includes(handle))
  const batches = [first, rest].flatMap((part) => inBatches(part, MAX_REQUEST_HANDLES))
  const requests: Request[] = []
  for (const pair of inBatches(batches, 2)) {
    options.signal?.throwIfAborted()
    options.onProgress?.({ stage: 'signing' })
    requests.push(...(await signRequests(context, parseAccount(reader), pair, grants)))
  }

  const opened = await Wait.run(options, (wait) => {
    // What is shown is the progress of the first request that is still open.
    const open = new Map<Request, Progress | undefined>(requests.map((each) => [each, undefined]))
    const show = () => {
      const [progress] = open.values()
      if (progress) wait.report(progress)
    }
    const resolve = async (request: Request) => {
      const { handles } = request.signed.request
      const limbs = await new DecryptSession(context, wait, request, {
        priority: urgent.includes(at(handles, 0)) ? 'urgent' : undefined,
        report: (progress) => {
          if (open.has(request)) open.set(request, progress)
          show()
        },
      }).run()
      onValues?.(new Map(handles.map((handle, i) => [handle, valueOfLimbs(at(limbs, i))])))
      open.delete(request)
      show()
      return limbs
    }
    return Promise.all(requests.map(resolve))
  })
  const [asked, limbs] = [batches.flat(), opened.flat()]
  return handles.map((handle) => at(limbs, asked.indexOf(handle)))
}

const inBatches = <T>(items: T[], size: number): T[][] =>
  times(Math.ceil(items.length / size), (i) => items.slice(i * size, (i + 1) * size))
