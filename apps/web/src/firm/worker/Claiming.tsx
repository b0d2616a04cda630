/** From the link that an employer has sent, to pay that is the worker's own. */

import type { ComponentChildren } from 'preact'
import { useState } from 'preact/hooks'
import { getAddress, isAddressEqual } from 'viem'
import { SaveWordsCard } from '../../keys/KeyCards.tsx'
import type { Session } from '../../session.ts'
import { formatTime } from '../../token/Record.tsx'
import { useLoad, useTask } from '../../ui/hooks.ts'
import { Card, Failure, Notice } from '../../ui/parts.tsx'
import { asWorker, claimLink } from '../client.ts'
import type { Invitation } from '../types.ts'

/** Anyone can create a genuine firm and send a link, so this says whose it is. */
export function About({ invitation: { employer, claimed } }: { invitation: Invitation }) {
  return (
    <>
      {claimed && (
        <Notice tone="warn">
          This link was claimed on {formatTime(new Date(claimed[0]))}. If that was you, sign in. If
          not, tell your employer at once, since somebody else gets your pay.
        </Notice>
      )}
      <p class="muted">
        This link is from the employer <code>{getAddress(employer)}</code>
      </p>
    </>
  )
}

type Props = {
  session: Session
  link: string
  invitation: Invitation
  onClaimed: (invitation: Invitation) => void
  children: ComponentChildren
}

/** Shows `children` once the link is the visitor's. A key that the page has made claims nothing until its words are saved. */
export function Claiming({ session, link, invitation, onClaimed, children }: Props) {
  const task = useTask<true>()
  const [isSaved, setIsSaved] = useState(false)
  const { claimed } = invitation
  const claim = () => {
    setIsSaved(true)
    task.start(async (_, signal) => {
      await claimLink(session, link, { signal })
      onClaimed({ ...invitation, claimed: [new Date().toISOString(), session.address] })
      return true
    })
  }
  if (claimed && isAddressEqual(claimed[1], session.address))
    return (
      <>
        {isSaved && <Welcome session={session} />}
        {children}
      </>
    )
  return (
    <div class="stack narrow">
      {claimed ? (
        <Notice tone="bad">
          This link was claimed on {formatTime(new Date(claimed[0]))}, and its pay goes to another
          key, <code>{getAddress(claimed[1])}</code>. If that is not yours, tell your employer at
          once.
        </Notice>
      ) : session.ownKey && !isSaved ? (
        <SaveWordsCard ownKey={session.ownKey} onSaved={claim} />
      ) : (
        <Card title="Claim your pay">
          <p>
            Your pay will go to <code>{session.address}</code>, and your employer cannot undo that.
          </p>
          <Failure error={task.error} />
          <button type="button" class="primary" disabled={task.busy} onClick={claim}>
            {task.busy ? 'Waiting until it is final…' : 'Claim my pay'}
          </button>
        </Card>
      )}
    </div>
  )
}

/** A mail merge may have sent a colleague's link, and only its claimant can open the name. */
function Welcome({ session }: { session: Session }) {
  const task = useLoad(async (signal) => asWorker(session)('names', null, { signal }), [])
  const { firm, worker } = task.result ?? {}
  return (
    <div class="on-screen">
      <Notice tone="good">
        This pay is now yours. Bookmark this page.
        {worker &&
          ` ${firm || 'Your employer'} knows you as ${worker}. If that is not you, tell them at once.`}
      </Notice>
    </div>
  )
}
