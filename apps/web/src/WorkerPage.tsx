import { useEffect, useState } from 'preact/hooks'
import { lookAtLink } from './firm/client.ts'
import type { Invitation } from './firm/types.ts'
import { About, Claiming } from './firm/worker/Claiming.tsx'
import { PayPage } from './firm/worker/PayPage.tsx'
import { OldPayPage } from './first-release/PayPage.tsx'
import { NewKeyCard, SignInCard } from './keys/KeyCards.tsx'
import { SignIn } from './SignIn.tsx'
import type { Site } from './site.ts'
import { useTask } from './ui/hooks.ts'
import { Failure } from './ui/parts.tsx'

const TITLE = 'Your pay'
/** As in `apps/payroll-client/src/link.rs`. */
export const CLAIM_PATH = '#/claim/'

const linkInAddress = () => (location.hash.startsWith(CLAIM_PATH) ? location.hash : undefined)

export function WorkerPage({ site }: { site: Site }) {
  const [link, setLink] = useState(linkInAddress)
  useEffect(() => {
    // A look at another page keeps the link, and whoever is signed in.
    const follow = () => setLink((last) => linkInAddress() ?? last)
    addEventListener('hashchange', follow)
    return () => removeEventListener('hashchange', follow)
  }, [])
  if (link) return <LinkPage key={link} site={site} link={link} />
  return (
    <SignIn
      site={site}
      title={TITLE}
      accounts={site.sample?.workers ?? []}
      around={(door, usual) => (
        <>
          <SignInCard {...door} />
          {usual}
        </>
      )}
    >
      {(session) =>
        session.payroll.isOfFirstRelease ? (
          <OldPayPage session={session} />
        ) : (
          <PayPage session={session} />
        )
      }
    </SignIn>
  )
}

function LinkPage({ site, link }: { site: Site; link: string }) {
  const looking = useTask<Invitation>()
  const look = () => looking.start(() => lookAtLink(site, link))
  useEffect(look, [])
  const [claimed, setClaimed] = useState<Invitation>()
  const invitation = claimed ?? looking.result
  if (!invitation)
    return (
      <div class="stack narrow">
        <h1>{TITLE}</h1>
        {looking.error ? (
          <>
            <Failure error={looking.error} />
            <button type="button" onClick={look}>
              Try again
            </button>
          </>
        ) : (
          <p class="muted">Checking your link…</p>
        )}
      </div>
    )
  const onClaimed = (now: Invitation) => {
    history.replaceState(history.state, '', `/?firm=${now.firm}#/worker`)
    setClaimed(now)
  }
  return (
    <SignIn
      site={site}
      title={TITLE}
      firm={invitation.firm}
      // Anyone can get a sample account's key.
      accounts={[]}
      around={(door, usual) =>
        invitation.claimed ? (
          <>
            <About invitation={invitation} />
            <SignInCard {...door} />
            {usual}
          </>
        ) : (
          <>
            <NewKeyCard {...door} />
            <About invitation={invitation} />
            <details>
              <summary>I have a wallet, or a key from another job</summary>
              <div class="stack">
                <SignInCard {...door} />
                {usual}
              </div>
            </details>
          </>
        )
      }
    >
      {(session) => (
        <Claiming session={session} link={link} invitation={invitation} onClaimed={onClaimed}>
          <PayPage session={session} />
        </Claiming>
      )}
    </SignIn>
  )
}
