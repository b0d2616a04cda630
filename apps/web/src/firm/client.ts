/** Payroll's Rust client, as the pages call it. */

import { getNewestBlock, type NewestTag } from '@veilpay/sdk'
import { type Address, type Hex, isAddressEqual, type LocalAccount, toFunctionSelector } from 'viem'
import { privateKeyToAccount } from 'viem/accounts'
import * as wasm from '../../wasm/module.js'
import { pausesWhileMoving } from '../payroll/contract.ts'
import { type Layout, loadRules, type Problem, problemsOf, sentence } from '../payroll/rules.ts'
import { passerBy, type Session, type Visitor } from '../session.ts'
import type { Site } from '../site.ts'
import { hostOf, type Keys, type Predecessor, type Watch } from './host.ts'
import { Opener } from './opener.ts'
import { callAt } from './refusals.ts'
import { needsRelayer } from './relayer.ts'
import { Sender } from './sender.ts'
import { sponsor, untilSponsored } from './sponsorship.ts'
import type * as rust from './types.ts'
import type { Cutoff, Purpose, Variants } from './types.ts'

async function answer<T>(call: () => Promise<string> | string): Promise<T> {
  await loadRules()
  try {
    return JSON.parse(await call())
  } catch (cause) {
    throw new Error(sentence((cause as Error).message), { cause })
  }
}

const keysOf = (visitor: Visitor, reader = visitor.reader): Keys => ({
  visitor,
  reader,
  opener: new Opener(visitor),
})

const asking =
  <Requests, Answers extends Record<keyof Requests, unknown>>(
    call: typeof wasm.as_anyone,
    keys: Keys,
    firm: Address,
    relayable: (keyof Requests)[] = [],
  ) =>
  async <Name extends keyof Requests>(name: Name, argument: Requests[Name], watch?: Watch) => {
    const answers = await answer<Pick<Answers, Name>>(async () => {
      const isRelayed =
        relayable.includes(name) && (await needsRelayer(keys.visitor).catch(() => false))
      return call(hostOf({ ...keys, isRelayed }, watch), firm, JSON.stringify({ [name]: argument }))
    })
    return answers[name]
  }
const askingAsOfficer = asking<Variants<rust.EmployerRequest>, Variants<rust.EmployerAnswer>>

export type AskAnyone = ReturnType<typeof asAnyone>
export type AskWorker = ReturnType<typeof asWorker>
export type Plan = Omit<rust.Plan, 'problems'> & { problems: Problem[] }
export type Office = ReturnType<typeof officeOf>

export const asAnyone = (session: Session) =>
  asking<Variants<rust.PublicRequest>, Variants<rust.PublicAnswer>>(
    wasm.as_anyone,
    keysOf(session),
    session.firm,
  )

/** `hiredAs` is a colleague whom the visitor stands in for. */
export const asWorker = (session: Session, hiredAs?: Address) =>
  asking<Variants<rust.WorkerRequest>, Variants<rust.WorkerAnswer>>(
    (...request) => wasm.as_worker(...request, hiredAs),
    keysOf(session),
    session.firm,
    ['advance', 'collect', 'uncollected', 'name_spare', 'recover', 'payslip'],
  )

export const lookAtLink = (site: Site, link: string) =>
  answer<rust.Invitation>(() => wasm.look_at_link(hostOf(keysOf(passerBy(site))), link))

export const claimLink = (visitor: Visitor, link: string, watch: Watch) =>
  answer<boolean>(async () => {
    const host = hostOf({ ...keysOf(visitor), isRelayed: await needsRelayer(visitor) }, watch)
    return wasm.claim_link(host, link, (visitor.reader ?? visitor).address)
  })

/** For an officer who reads only requests, and signs. */
export const asSigner = (visitor: Visitor & { firm: Address }) =>
  askingAsOfficer(wasm.as_employer, keysOf(visitor), visitor.firm)

/** For a contract wallet. The page can sign as the `earlier` readers too. */
export function asWallet(session: Session, role: rust.WalletRole, earlier: LocalAccount[] = []) {
  const { firm } = session
  const worker =
    role !== 'employer' && 'worker' in role ? { firm, account: role.worker } : undefined
  const ask = asking<Variants<rust.WalletRequest>, Variants<rust.WalletAnswer>>(
    wasm.as_wallet,
    { ...keysOf(session), earlier, worker },
    firm,
    worker ? ['sign_in', 'fetch'] : [],
  )
  const who = { reader: (session.reader ?? session).address, role }
  return {
    signIn: (watch: Watch) =>
      ask('sign_in', { ...who, at_hand: earlier.map((it) => it.address) }, watch),
    fetch: (key: Address, watch: Watch) => ask('fetch', { ...who, key }, watch),
  }
}

/** Asks a contract wallet for the signature from which earlier releases derived its readers. */
export async function deriveEarlierReaders(visitor: Visitor): Promise<LocalAccount[]> {
  const secrets = await answer<Hex[]>(() => wasm.earlier_readers(hostOf(keysOf(visitor))))
  return secrets.map((it) => privateKeyToAccount(it))
}

/** The key that reads for an employer. A plain key's follows from its signature, and is kept in memory only. */
export async function readerOf(visitor: Visitor): Promise<LocalAccount> {
  if (visitor.reader) return visitor.reader
  return privateKeyToAccount(await answer<Hex>(() => wasm.sign_in(hostOf(keysOf(visitor)))))
}

/** Before a firm grants that key anything, since one that cannot be derived again is lost with all that it reads. */
export async function newReader(visitor: Visitor): Promise<LocalAccount> {
  const reader = await readerOf(visitor)
  if (isAddressEqual(reader.address, (await readerOf(visitor)).address)) return reader
  throw new Error(
    'This wallet signs differently each time, so it could never open the figures again. Nothing was sent. Use another wallet.',
  )
}

/** Or a review would call somebody hired, or paid, whom a block that is not final yet has dismissed or reversed. */
async function untilChangesAreFinal({ ledger, firm }: Session, signal?: AbortSignal) {
  const summaryAt = async (tag: NewestTag) =>
    (await callAt(ledger, tag, [{ to: firm, data: toFunctionSelector('summary()') }]))[0]
  const [summary, head] = [await summaryAt('latest'), await getNewestBlock(ledger, 'latest')]
  const pause = pausesWhileMoving(ledger)
  while ((await summaryAt('finalized')) !== summary) {
    if ((await getNewestBlock(ledger, 'finalized')).number >= head.number) return
    await pause()
    signal?.throwIfAborted()
  }
}

/** The reader also sends, so that a job of any size takes one approval. */
export function officeOf(session: Session, reader: LocalAccount) {
  const sender = new Sender(session, reader)
  const keys = { ...keysOf(session, reader), sender }
  return {
    session,
    sender,
    ask: askingAsOfficer(wasm.as_employer, keys, session.firm),
    async plan(purpose: Purpose, file: Uint8Array, layout: Layout, watch: Watch): Promise<Plan> {
      await sender.untilEarlierIsFinal(watch.signal)
      await untilChangesAreFinal(session, watch.signal)
      const [what, how] = [JSON.stringify(purpose), JSON.stringify(layout)]
      const plan = await answer<rust.Plan>(() =>
        wasm.plan(hostOf(keys, watch), session.firm, what, file, how),
      )
      return { ...plan, problems: problemsOf(plan.problems) }
    },
    /** Has the firm keep what a clerk has settled for a file, for all its clerks. */
    remember: (choices: rust.Choices, watch: Watch) =>
      answer<null>(() => wasm.remember(hostOf(keys, watch), session.firm, JSON.stringify(choices))),
    unignore: (header: string, watch: Watch) =>
      answer<boolean>(() => wasm.unignore(hostOf(keys, watch), session.firm, header)),
  }
}

type Unread<Firm> = Firm extends unknown ? Omit<Firm, 'reader'> : never

/** The rates are in percent. Asking twice for the same firm gives the same address. */
export async function createFirm(visitor: Visitor, terms: Unread<rust.NewFirm>, watch?: Watch) {
  const host = hostOf(keysOf(visitor), watch)
  const backing = 'backing' in terms ? terms.backing : undefined
  if (backing) await visitor.wallet.verifyToken({ address: backing.token })
  // A mistyped rate is refused before the wallet is asked anything.
  await answer(() => wasm.address_of(host, JSON.stringify({ ...terms, reader: visitor.address })))
  const reader = await newReader(visitor)
  const firm = JSON.stringify({ ...terms, reader: reader.address })
  const address = await answer<Address>(() => wasm.address_of(host, firm))
  const hasQuotas = await visitor.wallet.getQuota({ address: visitor.address })
  if (hasQuotas) {
    // Without a quota the firm still works, and its page says whom to ask.
    await visitor.wallet.requestQuota({ address: visitor.address }).catch(() => {})
    await sponsor(visitor, address)
  }
  await answer(() => wasm.create(host, firm))
  if (hasQuotas) await untilSponsored(visitor, address)
  return { address, reader }
}

/** Moves the session's firm, which is of the first release. Everyone is paid up to and including `paidUntil`. */
export function moveOf(
  session: Session,
  predecessor: Predecessor,
  paidUntil: string,
  watch: Watch,
) {
  const host = (more?: Partial<Keys>) => hostOf({ ...keysOf(session), predecessor, ...more }, watch)
  return {
    /** Asks nothing of the wallet. */
    check: () => answer<Cutoff>(() => wasm.check_move(host(), session.firm, paidUntil)),
    /** Does what is left to do, and gives the firm that takes over. */
    async finish(name: string): Promise<Address> {
      watch.onStage?.('Creating the new firm')
      const { address, reader } = await createFirm(
        session,
        { name, predecessor: session.firm },
        watch,
      )
      const office = host({ reader, sender: new Sender(session, reader) })
      await answer(() => wasm.finish_move(office, session.firm, paidUntil, address))
      return address
    },
  }
}
