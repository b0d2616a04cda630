/** Gives a token to a firm that only keeps books. */

import { useState } from 'preact/hooks'
import { parseAddress } from '../../format.ts'
import { Card, Notice } from '../../ui/parts.tsx'
import { TextField } from '../../ui/TextField.tsx'
import { parsePayees } from '../payees.ts'
import type { Books } from './books.ts'
import { carryOut, JobState, useJob } from './job.tsx'
import { PayeeFields } from './Payees.tsx'

export function AdoptCard({ office, summary }: Books) {
  const { session } = office
  const { network, wallet } = session
  const [typed, setTyped] = useState<string>(network.token ?? '')
  const [payees, setPayees] = useState<string[]>([])
  const [wasAsked, setAsked] = useState(false)
  const job = useJob()
  const isDone = summary.token !== null && summary.unreserved === 0
  if (isDone && !wasAsked) return null
  const adopt = () =>
    job.start(async (watch) => {
      setAsked(true)
      const token = summary.token ?? parseAddress(typed.trim(), "the token's address")
      const named = parsePayees(session, payees)
      const order = { job: { adopt_token: { token, payees: named } } }
      const { asset } = await wallet.verifyToken({ address: token })
      if (
        !summary.token &&
        !confirm(
          `Pay in the token ${token} from now on, for good. The treasury starts at zero. The token wraps the ERC-20 ${asset}.`,
        )
      )
        throw new Error('Nothing was sent.')
      return carryOut(office, order, watch, 'The firm now pays money. Deposit some under Pay.')
    })
  return (
    <Card title="Pay in a token">
      {!summary.token && (
        <>
          <p>
            This firm only keeps books. With a token, later pay is money that your staff can spend.
            The treasury then starts at zero. Do it just after a release, when nobody owes an
            advance.
          </p>
          <TextField
            label="The token to pay in"
            placeholder="0x…"
            value={typed}
            onInput={setTyped}
          />
          <PayeeFields payees={payees} onInput={setPayees} />
        </>
      )}
      {summary.unreserved > 0 && !job.busy && (
        <Notice tone="warn">
          This was interrupted, so some of the staff cannot draw an advance.
        </Notice>
      )}
      {!isDone && (
        <div class="row">
          <button type="button" disabled={job.busy} onClick={adopt}>
            {summary.token ? 'Finish it' : 'Use this token'}
          </button>
        </div>
      )}
      <JobState job={job} />
    </Card>
  )
}
