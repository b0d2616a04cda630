import type { Account, Address } from 'viem'
import { parseAccount } from 'viem/utils'
import { valueOfLimbs } from '../cipher/carries.ts'
import { at, times } from '../cipher/group.ts'
import type { Context } from '../context.ts'
import { MAX_DEFAULT_THREADS } from '../engine.ts'
import { AccessDeniedError, AccountRequiredError } from '../errors.ts'
import { Wait, type WaitOptions } from '../gateway/wait.ts'
import { findGrants, neededGrants } from '../grants.ts'
import { type Handle, shapeOf } from '../handle.ts'
import type { Progress } from '../progress.ts'
import { MAX_REQUEST_HANDLES, type Request, signRequests, type Terms } from '../request.ts'
import { DecryptSession } from '../session.ts'

/** Before a denied request is sent again as it was, because the search for its lists found nothing new. */
const RETRY_PAUSE_MS = 250

export type DecryptParameters = WaitOptions & {
  handles: readonly Handle[]
  /** Those of `handles` that must not wait for the others. They go in a request of their own. */
  urgent?: readonly Handle[]
  /** Called with each request's values as soon as they are verified. */
  onValues?: (values: Map<Handle, bigint>) => void
  /**
   * Lists that the reader was granted for ever. Those that are not needed are left out. Unless this
   * is given, a request that is denied looks for its lists on the ledger, and the reader signs it again
   * with them.
   */
  grants?: readonly (readonly Handle[])[]
  /** The reader. The client's account by default. */
  account?: Account | Address
}

export async function decrypt(context: Context, parameters: DecryptParameters): Promise<bigint[]> {
  return (await decryptLimbs(context, parameters, 'high')).map(valueOfLimbs)
}

/** Does ahead of time what a first decryption would do while somebody waits. */
export async function prepareToDecrypt({ publicKeys, engine }: Context): Promise<void> {
  await Promise.all([publicKeys(), ...times(MAX_DEFAULT_THREADS, () => engine('warmUp', null))])
}

/** What a reader really sees. The limbs of a sum say more than its value does. */
export async function decryptLimbs(
  context: Context,
  parameters: DecryptParameters,
  fold: Terms['fold'],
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
  const sign = (pair: Handle[][], lists: readonly (readonly Handle[])[]) => {
    const terms = (handles: Handle[]): Terms => ({
      handles,
      grants: neededGrants(handles, lists),
      via: 'any',
      fold,
    })
    return signRequests(context, parseAccount(reader), pair.map(terms))
  }
  const requests: Request[] = []
  for (const pair of inBatches(batches, 2)) {
    options.signal?.throwIfAborted()
    options.onProgress?.({ stage: 'signing' })
    requests.push(...(await sign(pair, grants ?? [])))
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
      const priority = urgent.includes(at(handles, 0)) ? 'urgent' : undefined
      const report = (progress: Progress) => {
        if (open.has(request)) open.set(request, progress)
        show()
      }
      const attempt = async (sent: Request): Promise<bigint[][]> => {
        try {
          return await new DecryptSession(context, wait, sent, { priority, report }).run()
        } catch (error) {
          if (grants || !(error instanceof AccessDeniedError)) throw error
          // A denial ends the request, unless all that it lacked were lists.
          const shown = sent.signed.request.grants
          const found = await findGrants(context, sent.signed, wait.signal).catch(() => shown)
          if (!found) throw error
          if (`${found}` === `${shown}`) {
            await new Promise((resume) => setTimeout(resume, RETRY_PAUSE_MS))
            return attempt(sent)
          }
          wait.signal.throwIfAborted()
          report({ stage: 'signing' })
          return attempt(at(await sign([handles], found), 0))
        }
      }
      const limbs = await attempt(request)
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
