/**
 * A second approval travels as a file, which has the order in the clear. The client makes the
 * ciphertexts again from that order, so what is shown here is all that a signature can allow.
 */

import { getAddress } from 'viem'
import { download, downloadCsv } from '../../ui/download.ts'
import { useTask } from '../../ui/hooks.ts'
import { Paged } from '../../ui/Paged.tsx'
import { Card, Failure } from '../../ui/parts.tsx'
import { asSigner, readRequest } from '../client.ts'
import type { Watch } from '../host.ts'
import { finishBeforeMove } from '../predecessor.ts'
import type { Description, Proposal, Request } from '../types.ts'
import type { Books, Visit } from './books.ts'
import { JobState, type Outcome, useJob } from './job.tsx'
import { WITHDRAWING } from './treasury.ts'

/** Room for a file of the largest size, as JSON. */
const MAX_BYTES = 128 << 20

async function read(file: File): Promise<Request> {
  try {
    if (file.size > MAX_BYTES) throw new Error('It is too large.')
    return await readRequest(await file.text())
  } catch (cause) {
    throw new Error(`${file.name} is not a request that this page has saved.`, { cause })
  }
}

type Props = {
  title: string
  label: string
  action: string
  act: (request: Request, watch: Watch) => Promise<Outcome>
  cancel: (proposal: Proposal, watch: Watch) => Promise<null>
}

function RequestCard({ title, label, action, act, cancel }: Props) {
  const reading = useTask<Request>()
  const job = useJob()
  const request = reading.result
  const pick = ({ currentTarget: input }: { currentTarget: HTMLInputElement }) => {
    const [file] = input.files ?? []
    job.reset()
    if (file) reading.start(() => read(file))
    input.value = ''
  }
  const makeVoid: Props['act'] = ({ proposal }, watch) =>
    cancel(proposal, watch).then(
      () =>
        'Nothing more of that request can be sent, and any withdrawal of it that was not paid out is called off.',
    )
  const go = (request: Request, act: Props['act']) => {
    reading.reset()
    job.start((watch) => act(request, watch), request.description.rows.length)
  }
  return (
    <Card title={title}>
      <JobState job={job} />
      <Failure error={reading.error} />
      {request && (
        <>
          <p class="breakable">
            <strong>{request.description.words}</strong>
          </p>
          {request.description.rows.length > 0 && <Rows {...request.description} />}
          <p class="muted">
            It expires on {new Date(request.proposal.expires_at * 1000).toLocaleString()}, or when
            the staff or the terms change.
          </p>
          <div class="row">
            <button type="button" class="primary" onClick={() => go(request, act)}>
              {action}
            </button>
            <button type="button" onClick={() => go(request, makeVoid)}>
              Cancel this request
            </button>
            <button type="button" class="quiet" onClick={reading.reset}>
              Close
            </button>
          </div>
        </>
      )}
      {!request && !job.busy && (
        <label class="drop">
          <strong>{label}</strong>
          <span class="muted">The file stays on this device.</span>
          <input type="file" accept=".json" onChange={pick} />
        </label>
      )}
    </Card>
  )
}

function Rows({ rows }: Description) {
  const columns = [...new Set(rows.flatMap(([, cells]) => cells.map(([column]) => column)))]
  const save = () =>
    downloadCsv('request.csv', [
      ['address', ...columns],
      ...rows.map(([worker, cells]) => [
        getAddress(worker),
        ...columns.map((it) => new Map(cells).get(it) ?? ''),
      ]),
    ])
  return (
    <>
      <Paged items={rows} textOf={(row) => row.flat(2).join(' ')} label="Search its lines">
        {([worker, cells]) => (
          <li key={worker}>
            <span class="grow">
              <code>{getAddress(worker)}</code>
              <div class="muted">{cells.map((it) => it.join(' ')).join(', ')}</div>
            </span>
          </li>
        )}
      </Paged>
      <div class="row">
        <button type="button" class="quiet" onClick={save}>
          Export its lines, to compare them with your own
        </button>
      </div>
    </>
  )
}

export function CountersignCard({ session }: Visit) {
  const act: Props['act'] = async ({ order, proposal }, watch) => {
    const signed = await asSigner(session)('countersign', [order, proposal], watch)
    download('approved.json', JSON.stringify({ ...signed, order }), 'application/json')
    return 'You have approved it. Give approved.json to the employer, who sends it.'
  }
  const label = "Choose the employer's request.json"
  return (
    <RequestCard
      title="Second approval"
      label={label}
      action="Check and approve"
      act={act}
      cancel={(it, watch) => asSigner(session)('cancel', it, watch)}
    />
  )
}

export function FinishCard({
  office,
  summary,
  reloadStaff,
}: Pick<Books, 'office' | 'summary' | 'reloadStaff'>) {
  const act: Props['act'] = async ({ order, proposal }, watch) => {
    if (proposal.countersignature === '0x')
      throw new Error('The second approver has not signed this one. Choose approved.json.')
    await office.ask('finish', [order, proposal], watch)
    await finishBeforeMove(office.session, summary, order, watch)
    if ('close_debt' in order) reloadStaff()
    if ('job' in order && 'withdraw' in order.job) return WITHDRAWING
    const isPay = 'job' in order && 'pay' in order.job
    return `It is done, and final.${isPay ? ' The payments are due until you release them.' : ''}`
  }
  const label = "Choose the approver's approved.json"
  return (
    <RequestCard
      title="Second approval"
      label={label}
      action="Approve and send"
      act={act}
      cancel={(it, watch) => office.ask('cancel', it, watch)}
    />
  )
}
