/** The money of somebody who is not on the staff. A contract wallet's is held by the key that it derives. */

import { useMemo } from 'preact/hooks'
import { type Address, isAddressEqual } from 'viem'
import { hasCode } from '../firm/accounts.ts'
import { asAnyone, deriveReaders, type Readers } from '../firm/client.ts'
import { Sender } from '../firm/sender.ts'
import { type Session, visitAs } from '../session.ts'
import { useLoad, useTask } from '../ui/hooks.ts'
import { Card, Failure } from '../ui/parts.tsx'
import { TokenCard } from './TokenCard.tsx'

type Keys = { sender: Sender; readers: Readers }
type Props = {
  session: Session
  /** That key, if the page has it already. */
  keys?: Keys
  address?: Address
  holdsFor?: string
}

export function PurseCard({ session, keys, ...token }: Props) {
  const isWallet = useLoad(() => hasCode(session, session.address), [])
  const unlocking = useTask<Keys>()
  if (isWallet.result === undefined) return <Failure error={isWallet.error} />
  if (!isWallet.result) return <TokenCard visitor={session} {...token} />
  const { sender, readers } = keys ?? unlocking.result ?? {}
  if (sender && readers)
    return (
      <>
        <TokenCard
          visitor={session}
          holder={visitAs(session, sender.account)}
          payer={sender}
          {...token}
        />
        <EarlierPurseCard
          session={session}
          readers={readers}
          inUse={sender.account.address}
          address={token.address}
        />
      </>
    )
  const unlock = () =>
    unlocking.start(async () => {
      const readers = await deriveReaders(session)
      return { sender: new Sender(session, readers.present), readers }
    })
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

type EarlierProps = Pick<Props, 'session' | 'address'> & { readers: Readers; inUse: Address }

/** What is with the wallet's other reader, if firms differ in whether they name that of 0.2.0. */
export function EarlierPurseCard({ session, readers, inUse, ...given }: EarlierProps) {
  const address = given.address ?? session.network.token
  const usesEarlier = isAddressEqual(readers.earlier.address, inUse)
  const other = usesEarlier ? readers.present : readers.earlier
  const sender = useMemo(() => new Sender(session, other), [other])
  const holds = useLoad(
    async () =>
      address &&
      !isAddressEqual(other.address, inUse) &&
      asAnyone(session)('holds', [address, other.address]),
    [inUse],
  )
  if (!holds.result) return <Failure error={holds.error} />
  return (
    <TokenCard
      title={
        usesEarlier
          ? "More, with your wallet's new key"
          : 'Earlier money of all wallets with your signer'
      }
      visitor={session}
      holder={visitAs(session, other)}
      payer={sender}
      address={address}
    />
  )
}
