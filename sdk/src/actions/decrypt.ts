import type { Account, Address } from 'viem'
import { parseAccount } from 'viem/utils'
import { valueOfLimbs } from '../cipher/carries.ts'
import type { Context } from '../context.ts'
import { MAX_DEFAULT_THREADS } from '../engine.ts'
import { AccessDeniedError, AccountRequiredError, RequestExpiredError } from '../errors.ts'
import { brieflyUntilFinal } from '../finality.ts'
import type { Read } from '../gateway/api.ts'
import { sleep, type Wait, type WaitOptions } from '../gateway/wait.ts'
import { findGrants, neededGrants } from '../grants.ts'
import { type Handle, shapeOf } from '../handle.ts'
import { LEFT_OVER } from '../job-queue.ts'
import { at, times } from '../lists.ts'
import { directQuery } from '../permit.ts'
import type { Progress } from '../progress.ts'
import { accessOf, expiryOf, NeedsLedger, OutdatedPermit } from '../refusal.ts'
import { MAX_REQUEST_HANDLES, type Query, signRequests } from '../request.ts'
import { DecryptSession } from '../session.ts'

/** Before a denied request is sent again as it was, because the search for its lists found nothing new. */
const RETRY_PAUSE_MS = 250
/** An old value needs no ledger, so one that is down delays the choice of its way by no more than this. */
const LEDGER_PATIENCE_MS = 2000
/** The ledger is asked about so many reads at a time. */
const READS_ASKED_ABOUT = 8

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
   * is given, a request that is denied looks for its lists on the ledger, and is made again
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
  // Off by default. Gain: the wallet shows the contract, and the permit opens nothing that others have
  // granted. Why off: the reader then signs once an hour for each contract. Turn on: when a person's own
  // wallet signs, for a page that reads one contract. See journal/sessions.md.
  /** Limits the permit to what this contract has granted. */
  grantedBy?: Address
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
  fold: Read['fold'],
): Promise<bigint[][]> {
  const {
    handles,
    urgent = [],
    onValues,
    grants,
    expected,
    grantedIn,
    grantedBy: app,
    account,
  } = parameters
  const named = account ?? context.client.account
  if (!named) throw new AccountRequiredError()
  const reader = parseAccount(named)
  for (const handle of handles) shapeOf(handle)

  await wait.forLedger(context.publicKeys)
  await wait.forLedger(() => context.epochs.refresh())

  const finality =
    grantedIn === undefined ? undefined : brieflyUntilFinal(context.ledger, grantedIn, wait.signal)
  const distinct = [...new Set(handles)]
  const isUrgent = new Set(urgent)
  const parts = [true, false].map((is) => distinct.filter((handle) => isUrgent.has(handle) === is))
  const batches = parts.flatMap((part) => inBatches(part, MAX_REQUEST_HANDLES))
  const fromWallet = <T>(prompt: () => Promise<T>) => {
    wait.signal.throwIfAborted()
    wait.report({ stage: 'signing' })
    return wait.forWallet(prompt())
  }
  const onLedger = (reads: Read[]) => fromWallet(() => signRequests(context, reader, reads))
  const directly = async (read: Read) => {
    const held = context.permits.held(reader, app)
    const permit = held ? wait.forWallet(held) : fromWallet(() => context.permits.sign(reader, app))
    return directQuery(await permit, read)
  }

  // Any read could try a permit first. But one that needs the ledger would then cost a second signature.
  const reads = batches.map(
    (handles): Read => ({ handles, grants: neededGrants(handles, grants ?? []), fold }),
  )
  const isPermanent = grantedIn !== undefined || Boolean(grants?.length)
  const isFree = reader.type === 'local' && context.permits.held(reader, app) !== undefined
  const revocable =
    isPermanent || isFree ? [] : await wait.until(needingTheLedger(context, reader, reads))
  const signed = new Map<Read, Query>()
  for (const pair of inBatches(revocable, 2))
    for (const query of await onLedger(pair)) signed.set(query.read, query)
  const requests: Query[] = []
  for (const read of reads) requests.push(signed.get(read) ?? (await directly(read)))

  // What is shown is the progress of the first request that is still open.
  const open = new Map<Query, Progress | undefined>(requests.map((each) => [each, undefined]))
  const show = () => {
    const [progress] = open.values()
    if (progress) wait.report(progress)
  }
  const report = (request: Query, progress: Progress) => {
    if (open.has(request)) open.set(request, progress)
    show()
  }
  const attempt = async (request: Query, sent = request): Promise<bigint[][]> => {
    const { handles, grants: shown } = sent.read
    const over = new AbortController()
    const signal = AbortSignal.any([wait.signal, over.signal])
    let hasSearched = false
    let foundEarly: Handle[][] | undefined
    // This runs while a denial waits for a higher block, which an idle ledger does not make. The
    // head may be on an abandoned fork, so finding nothing proves nothing.
    const searchEarly = async (): Promise<void> => {
      const found = await findGrants(context, sent, signal).catch(() => null)
      if (found === null) return sleep(RETRY_PAUSE_MS, signal).then(searchEarly, () => {})
      if (!found || `${found}` === `${shown}`) return
      foundEarly = found
      over.abort(LEFT_OVER)
    }
    try {
      const session = new DecryptSession(context, { signal }, sent, {
        priority: isUrgent.has(at(handles, 0)) ? 'urgent' : undefined,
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
      const signAgain = async (lists: typeof shown, isDirect = 'permit' in sent.way) => {
        const read = { ...sent.read, grants: lists }
        return attempt(request, isDirect ? await directly(read) : at(await onLedger([read]), 0))
      }
      if (foundEarly) return signAgain(foundEarly)
      if (error instanceof OutdatedPermit) return signAgain(shown)
      if (error instanceof NeedsLedger) return signAgain(shown, false)
      // The ledger's time may be the one that is wrong, but it is the one that counts.
      if (
        error instanceof RequestExpiredError &&
        ('permit' in sent.way || context.permits.now() <= expiryOf(sent))
      ) {
        context.permits.setTime(error.ledgerTime)
        return signAgain(shown)
      }
      if (grants || !(error instanceof AccessDeniedError)) throw error
      // A denial ends the request, unless all that it lacked were lists.
      report(request, { stage: 'searching' })
      const found = await wait.until(findGrants(context, sent, wait.signal).catch(() => shown))
      if (!found) throw error
      if (`${found}` === `${shown}`) {
        await sleep(RETRY_PAUSE_MS, wait.signal)
        return attempt(request, sent)
      }
      return signAgain(found)
    }
  }
  const resolve = async (request: Query) => {
    const limbs = await attempt(request)
    open.delete(request)
    show()
    const { handles } = request.read
    onValues?.(new Map(handles.map((handle, i) => [handle, valueOfLimbs(at(limbs, i))])))
    return limbs
  }
  const opened = await Promise.all(requests.map(resolve))
  const limbs = opened.flat()
  const places = new Map(batches.flat().map((handle, place) => [handle, place]))
  return handles.map((handle) => at(limbs, places.get(handle) ?? -1))
}

/** The reads that are allowed, but not by permanent grants alone. It stops asking where it finds none. */
async function needingTheLedger(context: Context, { address }: Account, reads: Read[]) {
  const found: Read[] = []
  for (const some of inBatches(reads, READS_ASKED_ABOUT)) {
    const done = new AbortController()
    const answers = await Promise.race([
      accessOf(context, address, some),
      sleep(LEDGER_PATIENCE_MS, done.signal),
    ])
      .catch(() => {})
      .finally(() => done.abort())
    const revocable = some.filter((_, i) => answers?.[i]?.isAllowed && !answers[i].isPermanent)
    if (revocable.length === 0) break
    found.push(...revocable)
  }
  return found
}

const inBatches = <T>(items: T[], size: number): T[][] =>
  times(Math.ceil(items.length / size), (i) => items.slice(i * size, (i + 1) * size))
