import { useMemo, useState } from 'preact/hooks'
import { isAddressEqual } from 'viem'
import { followReadings, type Reading } from '../payroll/readings.ts'
import type { WorkerRecord } from '../payroll/worker.ts'
import type { Session } from '../session.ts'
import { POLL_MS } from '../site.ts'
import { usePoll } from '../ui/hooks.ts'
import { Avatar, Badge, Card, Failure } from '../ui/parts.tsx'

/** Every request on the network has to be sifted, so history is read on request, a piece at a time. */
const FIRST_LOOK_BACK_BLOCKS = 4000n

type Props = { session: Session; worker: WorkerRecord }

export function ReadersCard({ onOpen, ...props }: Props & { onOpen: () => void }) {
  const [isOpen, setOpen] = useState(false)
  const open = () => {
    setOpen(true)
    onOpen()
  }
  const button = !isOpen && (
    <button type="button" onClick={open}>
      Look up
    </button>
  )
  return (
    <Card title="Who has asked to read my data" aside={button}>
      {isOpen && <Readings {...props} />}
      <p class="muted">
        Your own reads are not recorded, so neither are those of anyone who has your key. Nor are
        your employer's reads of what it holds for good: your salary, your limit, any debt, and the
        taxes that it reports. Anyone else must make a request on the ledger, and is listed here if
        it is allowed.
      </p>
    </Card>
  )
}

function Readings({ session, worker }: Props) {
  const [lookBack, setLookBack] = useState(FIRST_LOOK_BACK_BLOCKS)
  const read = useMemo(() => {
    let follower: { start: bigint; read: () => Promise<Reading[]> } | undefined
    return async () => {
      if (!follower) {
        const wanted = (await session.ledger.getBlockNumber()) - lookBack
        const start = wanted > session.network.deployedAt ? wanted : session.network.deployedAt
        follower = { start, read: followReadings(session, worker, start) }
      }
      return { start: follower.start, readings: await follower.read() }
    }
  }, [
    lookBack,
    worker.payslips[0]?.amounts.net,
    worker.payslips.length,
    worker.salary,
    worker.credit.headroom,
  ])
  const { data, error } = usePoll(read, 2 * POLL_MS, [read])

  return (
    <>
      <Failure error={error} />
      {data?.readings.length === 0 && <p>No request is on record.</p>}
      <ul class="list scroll">
        {data?.readings.map(({ id, reader, isMine, at, what }) => (
          <li key={id}>
            <Avatar name={session.nameOf(reader)} tone={isMine ? 'good' : 'warn'} />
            <div class="grow">
              <span title={reader}>{isMine ? 'You' : session.nameOf(reader)}</span>{' '}
              {isAddressEqual(reader, worker.employer) && <Badge tone="idle">Employer</Badge>}
              <div class="muted">{what.join(', ')}</div>
            </div>
            <time class="muted" dateTime={at.toISOString()}>
              {at.toLocaleString(undefined, { dateStyle: 'short', timeStyle: 'short' })}
            </time>
          </li>
        ))}
      </ul>
      {data && data.start > session.network.deployedAt && (
        <button type="button" onClick={() => setLookBack(4n * lookBack)}>
          Look back beyond block {String(data.start)}
        </button>
      )}
    </>
  )
}
