/** A contract wallet names the key that this browser keeps as its reader. That also fetches the tokens of earlier readers. */

import type { ComponentChildren } from 'preact'
import { useEffect } from 'preact/hooks'
import { type Address, isAddressEqual } from 'viem'
import type { Session } from '../session.ts'
import { EarlierTokens } from '../token/EarlierTokens.tsx'
import { useTask } from '../ui/hooks.ts'
import { Card, Failure } from '../ui/parts.tsx'
import { asWallet } from './client.ts'
import type { Left, WalletRole } from './types.ts'

type Props = {
  session: Session
  title: string
  as: WalletRole
  /** The reader that the firm has now. */
  named: Address
  children: ComponentChildren
}

/** Shows `children` once the firm grants this browser its figures. A plain key needs none of this. */
export function WalletSignIn(props: Props) {
  return props.session.reader ? <Naming {...props} /> : props.children
}

function Naming({ session, title, as: role, named, children }: Props) {
  const task = useTask<Left[]>()
  const signIn = () => task.start((_, signal) => asWallet(session, role).signIn({ signal }))
  const isNamed = isAddressEqual(named, (session.reader ?? session).address)
  // That finishes what a closed tab began. Taking another browser's place waits for a press.
  useEffect(() => void (isNamed && !task.busy && !task.result && signIn()), [isNamed])
  if (isNamed && (task.result || task.error))
    return (
      <>
        {Boolean(task.error) && (
          <div class="stack on-screen">
            <Failure error={task.error} />
            <button type="button" onClick={signIn}>
              Finish signing in
            </button>
          </div>
        )}
        {task.result && <EarlierTokens session={session} role={role} left={task.result} />}
        {children}
      </>
    )
  return (
    <div class="narrow">
      <Card title={title}>
        <p>
          Your wallet is a contract, so a key in this browser reads for it. That key cannot move
          your money. One signature names it, in place of any that another browser has.
          {role === 'employer' &&
            ' A request that waits for a second approval must be made again, and so must every worker’s link that is not claimed.'}
        </p>
        <Failure error={task.error} />
        <button type="button" class="primary" disabled={task.busy} onClick={signIn}>
          {task.busy ? 'Waiting until it is final…' : 'Sign'}
        </button>
      </Card>
    </div>
  )
}
