import type { ComponentChildren } from 'preact'
import { useEffect, useState } from 'preact/hooks'
import { isAddress } from 'viem'
import { shortHex } from './format.ts'
import { browserWallet, type Session, sampleSession, walletSession } from './session.ts'
import type { SampleAccount, Site } from './site.ts'
import { useTask } from './ui/hooks.ts'
import { mayLeave } from './ui/leaving.ts'
import { Avatar, Card, Failure } from './ui/parts.tsx'

type Props = {
  site: Site
  title: string
  accounts: SampleAccount[]
  children: (session: Session) => ComponentChildren
}

/** Shows `children` once somebody has signed in. Signing out drops all that was decrypted. */
export function SignIn({ site, title, accounts, children }: Props) {
  const signIn = useTask<Session>()
  const session = signIn.result
  const provider = browserWallet()
  // An employer can send its workers a link that names the firm.
  const linkedFirm = new URLSearchParams(location.search).get('firm')
  const [firm, setFirm] = useState(linkedFirm ?? site.sample?.payroll ?? '')

  useEffect(() => {
    if (session?.wallet.account.type !== 'json-rpc') return
    provider?.on?.('accountsChanged', signIn.reset)
    return () => provider?.removeListener?.('accountsChanged', signIn.reset)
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
            <strong title={session.address}>{site.nameOf(session.address)}</strong>
            <button type="button" class="quiet" onClick={() => mayLeave() && signIn.reset()}>
              Sign out
            </button>
          </div>
        </header>
        {/* Anyone can create a genuine payroll, and hire anyone. */}
        <p class="muted">
          This is the payroll of the employer <code>{session.payroll.creator}</code>
        </p>
        {children(session)}
      </>
    )
  }

  const connect = () =>
    signIn.start(async () => {
      if (!provider) throw new Error('This browser has no wallet. Install one, then reload.')
      if (!isAddress(firm)) throw new Error("Enter the address of the firm's payroll contract.")
      return walletSession(site, firm, provider)
    })
  const { sample } = site

  return (
    <div class="stack narrow">
      <h1>{title}</h1>
      <Card title="Use your wallet">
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
        <button
          type="button"
          class={provider && 'primary'}
          disabled={signIn.busy}
          onClick={connect}
        >
          Connect wallet
        </button>
        <Failure error={signIn.error} />
      </Card>
      {sample && (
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
                  onClick={() => signIn.start(() => sampleSession(site, sample.payroll, account))}
                >
                  Continue
                </button>
              </li>
            ))}
          </ul>
        </Card>
      )}
    </div>
  )
}
