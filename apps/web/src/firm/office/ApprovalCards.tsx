/**
 * A second approval travels as a file, which only the officers can open. The client checks its
 * figures against the steps and the ledger, so what is shown here is all that a signature can allow.
 */

import { useMemo } from 'preact/hooks'
import { POLL_MS } from '../../site.ts'
import { download } from '../../ui/download.ts'
import { usePoll, useTask } from '../../ui/hooks.ts'
import { Card, Failure, Notice } from '../../ui/parts.tsx'
import { asAnyone, asSigner, type Office } from '../client.ts'
import type { Watch } from '../host.ts'
import { finishBeforeMove } from '../predecessor.ts'
import type { Contents, Described, Due, ProposalFile, ProposalStatus } from '../types.ts'
import type { Books, Visit } from './books.ts'
import { JobState, type Outcome, useJob, whileOpen } from './job.tsx'
import { RequestContents } from './RequestContents.tsx'
import { whileDue, withdrawing } from './treasury.ts'

/** Room for a file of the largest size, as sealed JSON. */
const MAX_BYTES = 256 << 20

async function textOf(file: File): Promise<string> {
  if (file.size > MAX_BYTES) throw new Error(`${file.name} is too large to be a request.`)
  return file.text()
}

type Props = Pick<Books, 'summary'> & {
  label: string
  action: string
  /** For what needs no key. */
  ask: Office['ask']
  read: (text: string, watch: Watch) => Promise<Described>
  act: (proposal: ProposalFile, contents: Contents, watch: Watch) => Promise<Outcome>
}

function RequestCard({ label, read, ...props }: Props) {
  const reading = useTask<Described>()
  const job = useJob()
  const request = reading.result
  const pick = ({ currentTarget: input }: { currentTarget: HTMLInputElement }) => {
    const [file] = input.files ?? []
    job.reset()
    if (file) reading.start(async (_, signal) => read(await textOf(file), { signal }))
    input.value = ''
  }
  const start: RequestProps['start'] = (work) => {
    reading.reset()
    job.start(work, request?.contents?.description.rows.length)
  }
  return (
    <Card title="Second approval">
      <JobState job={job} />
      <Failure error={reading.error} />
      {reading.busy && <p class="muted">Opening the request, and checking its figures…</p>}
      {request && <Request {...props} request={request} start={start} onClose={reading.reset} />}
      {!request?.contents && !job.busy && (
        <label class="drop">
          <strong>{label}</strong>
          <span class="muted">The file stays on this device.</span>
          <input type="file" accept=".json" onChange={pick} />
        </label>
      )}
    </Card>
  )
}

type RequestProps = Omit<Props, 'label' | 'read'> & {
  request: Described
  start: (work: (watch: Watch) => Promise<Outcome>) => void
  onClose: () => void
}

const canBeSent = ({ state }: ProposalStatus) => state === 'open' || state === 'begun'

/** It follows the ledger, since a request can be sent, cancelled or overtaken while it is open here. */
function Request({ request, summary, action, ask, act, start, onClose }: RequestProps) {
  const { proposal } = request
  const polled = usePoll(() => ask('status', { ...proposal, sealed: '0x' }), POLL_MS, [proposal])
  // A file that was altered looks open to the ledger.
  const ended = polled.data && !canBeSent(polled.data) ? polled.data : undefined
  const { state, was_sent, words } = ended ?? request.status
  const contents = ended ? null : request.contents
  const isAnyDue = summary.funded_runs < summary.runs || summary.awaits_funding
  const mayStop = state === 'overtaken' || contents || (was_sent && isAnyDue)
  const cancel = () =>
    start(async (watch) => {
      const { leaves_some, words } = await ask('cancel', proposal, watch)
      return { tone: leaves_some ? 'info' : 'good', words }
    })
  return (
    <>
      {state !== 'open' && <Notice tone="warn">{words}</Notice>}
      {contents && (
        <>
          <RequestContents {...contents} />
          <p class="muted">
            It expires on {new Date(proposal.expires_at * 1000).toLocaleString()}, or when the staff
            or the terms change.
          </p>
        </>
      )}
      <div class="row">
        {contents && (
          <button
            type="button"
            class="primary"
            onClick={() => start((watch) => act(proposal, contents, watch))}
          >
            {action}
          </button>
        )}
        {mayStop && state !== 'cancelled' && (
          <button type="button" onClick={cancel}>
            {state === 'sent' ? 'Stop what is not paid out yet' : 'Cancel this request'}
          </button>
        )}
        <button type="button" class="quiet" onClick={onClose}>
          Close
        </button>
      </div>
    </>
  )
}

export function CountersignCard({ session, summary }: Visit) {
  const ask = useMemo(() => asSigner(session), [session])
  const key = (session.reader ?? session).address
  const read: Props['read'] = (text, watch) => ask('describe', [text, key], watch)
  const act: Props['act'] = async (proposal, _, watch) => {
    const signed = await ask('countersign', [proposal, key], watch)
    download('approved.json', JSON.stringify(signed), 'application/json')
    const words = 'You have approved it. Give approved.json to the employer, who sends it.'
    return whileOpen(ask, signed, { tone: 'good', words })
  }
  return (
    <RequestCard
      label="Choose the employer's request.json"
      action="Check and approve"
      summary={summary}
      ask={ask}
      read={read}
      act={act}
    />
  )
}

const DONE = 'It is done, and final.'

export function FinishCard({
  office,
  summary,
  reloadStaff,
}: Pick<Books, 'office' | 'summary' | 'reloadStaff'>) {
  const act: Props['act'] = async (proposal, { order }, watch) => {
    if (proposal.countersignature === '0x')
      throw new Error('The second approver has not signed this one. Choose approved.json.')
    await office.ask('finish', proposal, watch)
    await finishBeforeMove(office.session, summary, order, watch)
    if ('close_debt' in order) reloadStaff()
    const books = { ask: asAnyone(office.session) }
    if ('job' in order && 'withdraw' in order.job) return withdrawing(books)
    if (!('job' in order && 'pay' in order.job)) return DONE
    const { runs } = await books.ask('summary', null)
    const waits = (due: Due) => due.runs.some((it) => it.run <= runs)
    return whileDue(books, waits, `${DONE} The payments are due until you release them.`, DONE)
  }
  return (
    <RequestCard
      label="Choose the approver's approved.json"
      action="Approve and send"
      summary={summary}
      ask={office.ask}
      read={(text, watch) => office.ask('describe', [text, null], watch)}
      act={act}
    />
  )
}
