import type { Account, Address } from 'viem'
import { parseAccount } from 'viem/utils'
import { valueOfLimbs } from '../cipher/carries.ts'
import type { Context } from '../context.ts'
import { MAX_DEFAULT_THREADS } from '../engine.ts'
import { AccessDeniedError, AccountRequiredError, RequestExpiredError } from '../errors.ts'
import { brieflyUntilFinal } from '../finality.ts'
import { sleep, type Wait, type WaitOptions } from '../gateway/wait.ts'
import { findGrants, neededGrants } from '../grants.ts'
import { type Handle, shapeOf } from '../handle.ts'
import { LEFT_OVER } from '../job-queue.ts'
import { at, times } from '../lists.ts'
import type { Progress } from '../progress.ts'
import {
  LIFETIME_S,
  MAX_REQUEST_HANDLES,
  type Request,
  signRequests,
  type Terms,
} from '../request.ts'
import { DecryptSession } from '../session.ts'

/** Before a denied request is sent again as it was, because the search for its lists found nothing new. */
const RETRY_PAUSE_MS = 250

export type DecryptParameters = WaitOptions & {
  handles: readonly Handle[]
  // Off by default. Gain: in a rush, a net pay does not wait for a payslip's slowest amount. That
  // was not measured in a browser; an old payslip's net pay took 185 ms, and all its lines 300 ms.
  // Why off: it takes a second request, and only the application knows what is urgent. Turn on: for
  // a marked value that is read with others. See journal/browser-cryptography.md.
  /** Those of `handles` that must not wait for the others. They go in a request of their own. */
  urgent?: readonly Handle[]
  /** Called with each request's values as soon as they are verified. */
  onValues?: (values: Map<Handle, bigint>) => void
  // Off by default. Gain: a true denial needs no search of the whole ledger. That search took 11 ms
  // for 2,000 empty blocks on loopback, which works out at 3 s for a week's ledger. Why off: only
  // the application knows its lists, and one that is left out gets the read denied. Turn on:
  // whenever it knows them all, or that there are none. See journal/bugs/treasury-denied.md.
  /**
   * Lists that the reader was granted for ever. Those that are not needed are left out. Unless this
   * is given, a request that is denied looks for its lists on the ledger, and the reader signs it again
   * with them. It is then denied only once the whole ledger has been searched, which may take long.
   */
  grants?: readonly (readonly Handle[])[]
  // Off by default. Gain: decoding does not search a limb's whole bound. That was not measured by
  // itself; the whole search took the SDK 251 s for a treasury near the largest bound, where
  // stopping at the value took 34 s. Why off: whoever times the reader can tell a value that is
  // larger than this. Turn on: for a value that is public, or is known to lie far within its bound.
  // See journal/bugs/gateway-times-the-pay.md.
  /**
   * How large a limb is expected to be, if that is far below its handle's bound, as after `Veil.normalize`.
   * Decoding is then quicker. A larger limb still opens, but whoever times the reader learns that it is larger.
   */
  expected?: bigint
  // Off by default. Gain: a new payslip is asked of one gateway, and not of all three. Why off: only
  // the application knows the block. Turn on: whenever a value may be asked for before its grant is
  // final. See journal/lists-and-paths.md.
  /** The block of the grant. No answer can exist before it is final, so one gateway is asked until then. */
  grantedIn?: bigint
  /** The reader. The client's account by default. */
  account?: Account | Address
}

export async function decrypt(
  context: Context,
  parameters: DecryptParameters,
  wait: Wait,
): Promise<bigint[]> {
  return (await decryptLimbs(context, parameters, wait, 'high')).map(valueOfLimbs)
}

/** Does ahead of time what a first decryption would do while somebody waits. */
export async function prepareToDecrypt({ publicKeys, engine }: Context): Promise<void> {
  await Promise.all([publicKeys(), ...times(MAX_DEFAULT_THREADS, () => engine('warmUp', null))])
}

/** What a reader really sees. The limbs of a sum say more than its value does. */
export async function decryptLimbs(
  context: Context,
  parameters: DecryptParameters,
  wait: Wait,
  fold: Terms['fold'],
): Promise<bigint[][]> {
  const { handles, urgent = [], onValues, grants, expected, grantedIn, account } = parameters
  const reader = account ?? context.client.account
  if (!reader) throw new AccountRequiredError()
  for (const handle of handles) shapeOf(handle)

  await wait.forLedger(context.publicKeys)
  await wait.forLedger(() => context.epochs.refresh())

  const finality =
    grantedIn === undefined ? undefined : brieflyUntilFinal(context.ledger, grantedIn, wait.signal)
  const distinct = [...new Set(handles)]
  const first = distinct.filter((handle) => urgent.includes(handle))
  const rest = distinct.filter((handle) => !urgent.includes(handle))
  const batches = [first, rest].flatMap((part) => inBatches(part, MAX_REQUEST_HANDLES))
  let ledgerTime = 0
  const sign = (pair: Handle[][], lists: readonly (readonly Handle[])[]) => {
    const terms = (handles: Handle[]): Terms => ({
      handles,
      grants: neededGrants(handles, lists),
      via: 'any',
      fold,
    })
    const expiry = Math.max(Math.floor(Date.now() / 1000), ledgerTime) + LIFETIME_S
    wait.signal.throwIfAborted()
    return wait.forWallet(signRequests(context, parseAccount(reader), pair.map(terms), { expiry }))
  }
  const requests: Request[] = []
  for (const pair of inBatches(batches, 2)) {
    wait.report({ stage: 'signing' })
    requests.push(...(await sign(pair, grants ?? [])))
  }

  // What is shown is the progress of the first request that is still open.
  const open = new Map<Request, Progress | undefined>(requests.map((each) => [each, undefined]))
  const show = () => {
    const [progress] = open.values()
    if (progress) wait.report(progress)
  }
  const report = (request: Request, progress: Progress) => {
    if (open.has(request)) open.set(request, progress)
    show()
  }
  const attempt = async (request: Request, sent = request): Promise<bigint[][]> => {
    const { handles, grants: shown, expiry } = sent.signed.request
    const over = new AbortController()
    const signal = AbortSignal.any([wait.signal, over.signal])
    let hasSearched = false
    let foundEarly: Handle[][] | undefined
    // This runs while a denial waits for a higher block, which an idle ledger does not make. The
    // head may be on an abandoned fork, so finding nothing proves nothing.
    const searchEarly = async (): Promise<void> => {
      const found = await findGrants(context, sent.signed, signal).catch(() => null)
      if (found === null) return sleep(RETRY_PAUSE_MS, signal).then(searchEarly, () => {})
      if (!found || `${found}` === `${shown}`) return
      foundEarly = found
      over.abort(LEFT_OVER)
    }
    try {
      const session = new DecryptSession(context, { signal }, sent, {
        priority: urgent.includes(at(request.signed.request.handles, 0)) ? 'urgent' : undefined,
        report: (progress) => report(request, progress),
        onDenial: () => {
          if (grants || hasSearched || signal.aborted) return
          report(request, { stage: 'searching' })
          hasSearched = true
          void searchEarly()
        },
        expected,
        grantedIn,
        finality,
      })
      return await session.run().finally(() => over.abort(LEFT_OVER))
    } catch (error) {
      const signAgain = async (lists: typeof shown) => {
        report(request, { stage: 'signing' })
        return attempt(request, at(await sign([handles], lists), 0))
      }
      if (foundEarly) return signAgain(foundEarly)
      // The ledger's time is ahead of this device's. It may be the one that is wrong, and it never goes back.
      if (error instanceof RequestExpiredError && Date.now() / 1000 <= expiry) {
        ledgerTime = Math.max(ledgerTime, error.ledgerTime)
        return signAgain(shown)
      }
      if (grants || !(error instanceof AccessDeniedError)) throw error
      // A denial ends the request, unless all that it lacked were lists.
      report(request, { stage: 'searching' })
      const found = await wait.until(
        findGrants(context, sent.signed, wait.signal).catch(() => shown),
      )
      if (!found) throw error
      if (`${found}` === `${shown}`) {
        await sleep(RETRY_PAUSE_MS, wait.signal)
        return attempt(request, sent)
      }
      return signAgain(found)
    }
  }
  const resolve = async (request: Request) => {
    const limbs = await attempt(request)
    open.delete(request)
    show()
    const { handles } = request.signed.request
    onValues?.(new Map(handles.map((handle, i) => [handle, valueOfLimbs(at(limbs, i))])))
    return limbs
  }
  const opened = await Promise.all(requests.map(resolve))
  const [asked, limbs] = [batches.flat(), opened.flat()]
  return handles.map((handle) => at(limbs, asked.indexOf(handle)))
}

const inBatches = <T>(items: T[], size: number): T[][] =>
  times(Math.ceil(items.length / size), (i) => items.slice(i * size, (i + 1) * size))
