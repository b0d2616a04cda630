import { useMemo, useState } from 'preact/hooks'
import { type Disclosure, followDisclosures, type History } from '../payroll/disclosures.ts'
import { followReadings } from '../payroll/readings.ts'
import type { Session } from '../session.ts'
import { POLL_MS } from '../site.ts'
import { Account } from './Account.tsx'
import { usePoll } from './hooks.ts'
import { Avatar, Card, Failure } from './parts.tsx'

type Props = { session: Session; history: History }

export function ReadersCard({ session, history }: Props) {
  const [isOpen, setOpen] = useState(false)
  const button = !isOpen && (
    <button type="button" onClick={() => setOpen(true)}>
      Look up
    </button>
  )
  return (
    <Card title="Who has asked to read my data" aside={button}>
      {isOpen && <Disclosures session={session} history={history} />}
      <p class="muted">
        Your own reads are not recorded here, so neither are those of anyone who has your key. Nor
        are your employer's reads of what it holds for good: your salary, your limit, any debt, what
        it paid you, and the taxes that it reports. Its second approver, if it has one, reads your
        salary, limit and pay too. Anyone else must make a request on the ledger, and is listed here
        if it is allowed.
      </p>
    </Card>
  )
}

function Disclosures({ session, history }: Props) {
  const read = useMemo(() => followDisclosures(session, history), [session])
  const { data, error } = usePoll(read, 2 * POLL_MS, [read])
  return (
    <>
      <Failure error={error} />
      {data && <Readings session={session} disclosures={data} areCurrent={!error} />}
      {!data && !error && <p class="muted">Reading the ledger…</p>}
    </>
  )
}

function Readings(props: { session: Session; disclosures: Disclosure[]; areCurrent: boolean }) {
  const { session, disclosures, areCurrent } = props
  const read = useMemo(() => followReadings(session, disclosures), [session, disclosures])
  const search = async () => ({ disclosures, readings: await read() })
  const { data, error } = usePoll(search, 2 * POLL_MS, [read])
  const isComplete = data?.disclosures === disclosures && !error
  const granted = new Set(disclosures.map((it) => `${session.nameOf(it.reader)}: ${it.what}`))

  return (
    <>
      <Failure error={error} />
      {isComplete && areCurrent && data.readings.length === 0 && (
        <p>No request is on record from anyone outside the firm.</p>
      )}
      {!isComplete && granted.size > 0 && (
        <p class="muted">
          The search for requests has not finished. These were granted: {[...granted].join('; ')}.
        </p>
      )}
      <ul class="list scroll">
        {data?.readings.map(({ id, reader, at, what }) => (
          <li key={id}>
            <Avatar name={session.nameOf(reader)} tone="warn" />
            <div class="grow">
              <Account name={session.nameOf(reader)} address={reader} />
              <div class="muted">{what.join('; ')}</div>
            </div>
            <time class="muted" dateTime={at.toISOString()}>
              {at.toLocaleString(undefined, { dateStyle: 'short', timeStyle: 'short' })}
            </time>
          </li>
        ))}
      </ul>
    </>
  )
}
