/** The money of somebody who is not on the staff. A contract wallet's is held by the key that it derives. */

import type { Address } from 'viem'
import { hasCode } from '../firm/accounts.ts'
import { deriveReader } from '../firm/client.ts'
import { Sender } from '../firm/sender.ts'
import { type Session, visitAs } from '../session.ts'
import { useLoad, useTask } from '../ui/hooks.ts'
import { Card, Failure } from '../ui/parts.tsx'
import { TokenCard } from './TokenCard.tsx'

type Props = {
  session: Session
  /** That key, if the page has it already. */
  sender?: Sender
  address?: Address
  holdsFor?: string
}

export function PurseCard({ session, sender, ...token }: Props) {
  const isWallet = useLoad(() => hasCode(session, session.address), [])
  const unlocking = useTask<Sender>()
  if (isWallet.result === undefined) return <Failure error={isWallet.error} />
  if (!isWallet.result) return <TokenCard visitor={session} {...token} />
  const key = sender ?? unlocking.result
  if (key)
    return (
      <TokenCard visitor={session} holder={visitAs(session, key.account)} payer={key} {...token} />
    )
  const unlock = () => unlocking.start(async () => new Sender(session, await deriveReader(session)))
  return (
    <Card title="Your money">
      <p>Your wallet is a contract. One signature gives this tab the key that holds its money.</p>
      <Failure error={unlocking.error} />
      <button type="button" disabled={unlocking.busy} onClick={unlock}>
        Sign
      </button>
    </Card>
  )
}
