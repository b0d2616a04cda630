import type { ComponentChildren, ComponentType } from 'preact'
import { useEffect, useState } from 'preact/hooks'
import { type Address, isAddress } from 'viem'
import { forgetReader } from './firm/keptReader.ts'
import type { CreateProps } from './firm/office/CreateCard.tsx'
import { parseAddress, shortHex } from './format.ts'
import { forgetKey } from './keys/ownKey.ts'
import { recall, remember } from './reload.ts'
import { type Session, sampleSession, walletSession } from './session.ts'
import type { SampleAccount, Site } from './site.ts'
import { Account } from './ui/Account.tsx'
import { useTask } from './ui/hooks.ts'
import { mayLeave } from './ui/leaving.ts'
import { Avatar, Card, Failure } from './ui/parts.tsx'
import { isConnected, type Wallet, watchWallets } from './wallets.ts'

/** What another way to sign in needs. */
export type Door = {
  site: Site
  /** The one that the page's address names. */
  linkedFirm?: Address
  /** That, or the one that was typed. It throws if there is none. */
  firm: () => Address
  enter: (open: () => Promise<Session>) => void
  isBusy: boolean
  error: unknown
}

type Props = {
  site: Site
  title: string
  accounts: SampleAccount[]
  /** A way to create a firm, which is then signed in to. */
  Create?: ComponentType<CreateProps>
  /** Nobody is asked for the firm if it is given. */
  firm?: Address
  /** Puts other ways to sign in around the `usual` ones. */
  around?: (door: Door, usual: ComponentChildren) => ComponentChildren
  children: (session: Session) => ComponentChildren
}

const FORGET =
  'This browser keeps a key that reads your figures, so whoever uses it next could read them. Delete that key, and sign out? Your next sign-in names a new one.'
const FORGET_OWN_KEY =
  'This browser keeps the key to your pay. Delete it, and sign out? Only your 12 words can then bring it back.'

/** Shows `children` once somebody has signed in. Signing out drops all that was decrypted. */
export function SignIn({
  site,
  title,
  accounts,
  Create,
  firm: givenFirm,
  around,
  children,
}: Props) {
  const signIn = useTask<{ session: Session; wallet?: Wallet } | undefined>()
  const { session, wallet } = signIn.result ?? {}
  const [wallets, setWallets] = useState<Wallet[]>([])
  useEffect(() => watchWallets(setWallets), [])
  const { sample } = site
  // An employer can send its workers a link that names the firm.
  const linkedFirm = givenFirm ?? new URLSearchParams(location.search).get('firm')
  const [firm, setFirm] = useState(linkedFirm ?? site.sample?.payroll ?? '')

  const [isByDoor, setIsByDoor] = useState(false)
  const chosenFirm = () => parseAddress(firm, "the address of the firm's payroll contract")

  const enter = (open: () => Promise<Session | undefined>, wallet?: Wallet) =>
    signIn.start(async () => {
      const session = await open()
      remember(
        title,
        session && { firm: session.firm, address: session.address, walletId: wallet?.id },
      )
      return session && { session, wallet }
    })
  const signOut = () => {
    remember(title)
    signIn.reset()
  }
  const forget = async ({ address, ledger, reader, ownKey }: Session) => {
    const gas = reader && (await ledger.getBalance(reader).catch(() => undefined))
    const loss = gas ? ' Gas that you have not returned under Settings stays with that key.' : ''
    if (!confirm(ownKey ? FORGET_OWN_KEY : `${FORGET}${loss}`)) return
    await (ownKey ? forgetKey : forgetReader)(site, address)
    signOut()
  }

  const [before] = useState(recall(title))
  const walletBefore = wallets.find(({ id }) => id === before?.walletId)
  useEffect(() => {
    if (!before || before !== recall(title)) return
    const account = accounts.find(({ address }) => !before.walletId && address === before.address)
    if (sample && account) enter(() => sampleSession(site, sample.payroll, account))
    if (!walletBefore) return
    enter(async () => {
      if (!(await isConnected(walletBefore, site.ledger.chain, before.address))) return undefined
      return walletSession(site, before.firm, walletBefore, before.address)
    }, walletBefore)
  }, [walletBefore?.id])

  useEffect(() => {
    // A wallet also says this when it is unlocked, with the same account.
    const onChange = ([first]: string[]) => {
      if (first?.toLowerCase() !== session?.address.toLowerCase()) signOut()
    }
    wallet?.provider.on?.('accountsChanged', onChange)
    return () => wallet?.provider.removeListener?.('accountsChanged', onChange)
  }, [session])

  useEffect(() => {
    // A browser keeps a page that is left as it is, and its Back button shows it to anyone.
    addEventListener('pagehide', signIn.reset)
    return () => removeEventListener('pagehide', signIn.reset)
  }, [])

  useEffect(() => {
    // Whatever fails here fails again, and is shown, when something is opened.
    session?.wallet.prepareToDecrypt().catch(() => {})
  }, [session])

  if (session) {
    return (
      <>
        <header class="row apart">
          <h1>{title}</h1>
          <div class="row">
            <Avatar name={site.nameOf(session.address)} />
            <strong>
              <Account name={site.nameOf(session.address)} address={session.address} />
            </strong>
            <button type="button" class="quiet" onClick={() => mayLeave() && signOut()}>
              Sign out
            </button>
            {(session.reader || session.ownKey?.keptBy === 'browser') && (
              <button type="button" class="quiet" onClick={() => mayLeave() && forget(session)}>
                Forget this browser
              </button>
            )}
          </div>
        </header>
        {/* Anyone can create a genuine payroll, and hire anyone. */}
        {session.payroll.isOfFirstRelease && (
          <p class="muted">
            This is the payroll of the employer <code>{session.payroll.creator}</code>
          </p>
        )}
        {children(session)}
      </>
    )
  }

  const connect = (wallet?: Wallet) => {
    setIsByDoor(false)
    enter(async () => {
      if (!wallet) throw new Error('This browser has no wallet. Install one, then reload.')
      return walletSession(site, chosenFirm(), wallet)
    }, wallet)
  }
  const door: Door = {
    site,
    linkedFirm: linkedFirm && isAddress(linkedFirm) ? linkedFirm : undefined,
    firm: chosenFirm,
    enter(open) {
      setIsByDoor(true)
      enter(open)
    },
    isBusy: signIn.busy,
    error: isByDoor && signIn.error,
  }

  const usual = (
    <>
      <Card title="Use your wallet">
        {!givenFirm && (
          <label class="stack tight muted">
            The firm's payroll contract
            <input
              class="hex"
              value={firm}
              placeholder="0x…"
              spellcheck={false}
              onInput={(event) => setFirm(event.currentTarget.value.trim())}
            />
          </label>
        )}
        {(wallets.length > 0 ? wallets : [undefined]).map((wallet) => (
          <button
            key={wallet?.id}
            type="button"
            class={wallet && 'primary'}
            disabled={signIn.busy}
            onClick={() => connect(wallet)}
          >
            Connect {wallet?.name ?? 'a wallet'}
          </button>
        ))}
        <Failure error={!isByDoor && signIn.error} />
      </Card>
      {Create && (
        <Create
          site={site}
          wallets={wallets}
          onCreated={(firm, wallet) => {
            setFirm(firm)
            enter(() => walletSession(site, firm, wallet), wallet)
          }}
        />
      )}
      {sample && accounts.length > 0 && (
        <Card title="Or try a sample account">
          <ul class="list">
            {accounts.map((account) => (
              <li key={account.address}>
                <Avatar name={account.name} />
                <div class="grow">
                  {account.name}
                  <div class="muted">{shortHex(account.address)}</div>
                </div>
                <button
                  type="button"
                  aria-label={`Continue as ${account.name}`}
                  onClick={() => enter(() => sampleSession(site, sample.payroll, account))}
                >
                  Continue
                </button>
              </li>
            ))}
          </ul>
        </Card>
      )}
    </>
  )
  return (
    <div class="stack narrow">
      <h1>{title}</h1>
      {around ? around(door, usual) : usual}
    </div>
  )
}
