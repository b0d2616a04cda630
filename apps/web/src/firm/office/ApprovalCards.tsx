/**
 * A second approval travels as a file, which only the officers can open. The client makes the
 * ciphertexts again from its order, so what is shown here is all that a signature can allow.
 */

import { useRef } from 'preact/hooks'
import { getAddress } from 'viem'
import type { Session } from '../../session.ts'
import { download, downloadCsv } from '../../ui/download.ts'
import { useTask } from '../../ui/hooks.ts'
import { Paged } from '../../ui/Paged.tsx'
import { Card, Failure } from '../../ui/parts.tsx'
import { hasCode } from '../accounts.ts'
import { asSigner, deriveReaders, newReader } from '../client.ts'
import type { Watch } from '../host.ts'
import { finishBeforeMove } from '../predecessor.ts'
import type { Described, Description, ProposalFile } from '../types.ts'
import type { Books, Visit } from './books.ts'
import { JobState, type Outcome, useJob } from './job.tsx'
import { WITHDRAWING } from './treasury.ts'

/** Room for a file of the largest size, as sealed JSON. */
const MAX_BYTES = 256 << 20

async function textOf(file: File): Promise<string> {
  if (file.size > MAX_BYTES) throw new Error(`${file.name} is too large to be a request.`)
  return file.text()
}

type Props = {
  title: string
  label: string
  action: string
  read: (text: string, watch: Watch) => Promise<Described>
  act: (request: Described, watch: Watch) => Promise<Outcome>
  cancel: (proposal: ProposalFile, watch: Watch) => Promise<null>
}

function RequestCard({ title, label, action, read, act, cancel }: Props) {
  const reading = useTask<Described>()
  const job = useJob()
  const request = reading.result
  const pick = ({ currentTarget: input }: { currentTarget: HTMLInputElement }) => {
    const [file] = input.files ?? []
    job.reset()
    if (file) reading.start(async (_, signal) => read(await textOf(file), { signal }))
    input.value = ''
  }
  const makeVoid: Props['act'] = ({ proposal }, watch) =>
    cancel(proposal, watch).then(
      () =>
        'Nothing more of that request can be sent, and any withdrawal of it that was not paid out is called off.',
    )
  const go = (request: Described, act: Props['act']) => {
    reading.reset()
    job.start((watch) => act(request, watch), request.description.rows.length)
  }
  return (
    <Card title={title}>
      <JobState job={job} />
      <Failure error={reading.error} />
      {reading.busy && <p class="muted">Opening the request…</p>}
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

async function approverOf(session: Session) {
  const reader = (await hasCode(session, session.address))
    ? newReader(await deriveReaders(session))
    : undefined
  return { ask: asSigner(session, reader), key: reader?.address ?? session.address }
}

export function CountersignCard({ session }: Visit) {
  const approver = useRef<Awaited<ReturnType<typeof approverOf>>>()
  const signIn = async () => {
    approver.current ??= await approverOf(session)
    return approver.current
  }
  const read: Props['read'] = async (text, watch) => {
    const { ask, key } = await signIn()
    return ask('describe', [text, key], watch)
  }
  const act: Props['act'] = async ({ proposal }, watch) => {
    const { ask, key } = await signIn()
    const signed = await ask('countersign', [proposal, key], watch)
    download('approved.json', JSON.stringify(signed), 'application/json')
    return 'You have approved it. Give approved.json to the employer, who sends it.'
  }
  const label = "Choose the employer's request.json"
  return (
    <RequestCard
      title="Second approval"
      label={label}
      action="Check and approve"
      read={read}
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
    await office.ask('finish', proposal, watch)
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
      read={(text, watch) => office.ask('describe', [text, null], watch)}
      act={act}
      cancel={(it, watch) => office.ask('cancel', it, watch)}
    />
  )
}
