import type { Quota } from '@veilpay/sdk'
import { useMemo, useState } from 'preact/hooks'
import { getAddress } from 'viem'
import { formatMicros, microsOf, plural } from '../../format.ts'
import type { Field } from '../../payroll/rules.ts'
import { downloadCsv } from '../../ui/download.ts'
import { useLoad } from '../../ui/hooks.ts'
import { Badge, Card, Failure, Notice } from '../../ui/parts.tsx'
import { listOf } from '../figures.ts'
import type { Order, StaffMember } from '../types.ts'
import type { Books } from './books.ts'
import { FileJob } from './FileJob.tsx'
import { carryOut, JobState, useJob } from './job.tsx'
import { Action, nameOf, People } from './People.tsx'

const dollars = (amount: string) => formatMicros(microsOf(amount))

export function StaffCard({ office, summary, staff, reloadStaff }: Books) {
  const [employed, former] = useMemo(
    () => [true, false].map((is) => staff?.filter((it) => it.is_employed === is) ?? []),
    [staff],
  ) as [StaffMember[], StaffMember[]]
  const job = useJob()
  const ask = (question: string, order: Order, done: string) =>
    confirm(question) &&
    job.start((watch) =>
      carryOut(office, order, watch, done).finally(() => 'close_debt' in order && reloadStaff()),
    )
  const dismiss = (it: StaffMember) =>
    ask(
      `Dismiss ${nameOf(it)} (${getAddress(it.worker)})? Send any final pay first.`,
      { job: { dismiss: [it.worker] } },
      `${nameOf(it)} is dismissed.`,
    )
  const closeDebt = (it: StaffMember) =>
    ask(
      `Close the debt of ${nameOf(it)}? The treasury stays charged, so deposit whatever was handed back.`,
      { close_debt: it.worker },
      `The debt of ${nameOf(it)} is closed.`,
    )
  const save = () =>
    job.start(async (watch) => {
      const people = (await office.ask('present_staff', null, watch)).map(
        ([member, [salary, limit], raise]) => ({ ...member, salary, limit, raise }),
      )
      const columns = [
        'salary',
        'limit',
        ...(people.some((it) => it.raise) ? ['waiting_raise'] : []),
      ]
      const list = listOf(people, columns, ({ salary, limit, raise }) =>
        [salary, limit ?? '', raise ? `${raise.salary} from ${raise.from}` : ''].slice(
          0,
          columns.length,
        ),
      )
      downloadCsv('staff.csv', list)
      return 'staff.csv is saved. To change terms, edit it and drop it on “Raises and other changes”.'
    })
  const termsOf = async ({ worker }: StaffMember, signal: AbortSignal) => {
    const [[salary, limit] = ['0']] = await office.ask('terms', [worker], { signal })
    return `${dollars(salary)}${limit ? `, limit ${dollars(limit)}` : ''}`
  }
  const debtOf = async ({ worker }: StaffMember, signal: AbortSignal) =>
    `Owes ${dollars((await office.ask('debt', worker, { signal })) ?? '0')}`

  return (
    <Card
      title="Staff"
      aside={staff && <Badge tone="idle">{plural(employed.length, 'worker')}</Badge>}
    >
      {!staff && <p class="muted">Opening the names…</p>}
      {staff?.length === 0 && <p class="muted">Nobody is hired yet.</p>}
      <People people={employed} label="Search by name or address">
        {(it) => (
          <>
            <Veiled version={summary.terms_version} verb="Show salary" of={it} open={termsOf} />
            <Action verb="Dismiss" of={it} disabled={job.busy} onClick={() => dismiss(it)} />
          </>
        )}
      </People>
      {former.length > 0 && (
        <details open={former.some((it) => it.owes)}>
          <summary>Former staff: {former.length}</summary>
          <People people={former} label="Search former staff">
            {(it) =>
              it.owes && (
                <>
                  <Veiled version={summary.terms_version} verb="Show debt" of={it} open={debtOf} />
                  <Action
                    verb="Close debt"
                    of={it}
                    disabled={job.busy}
                    onClick={() => closeDebt(it)}
                  />
                </>
              )
            }
          </People>
        </details>
      )}
      <JobState job={job} />
      {employed.length > 0 && (
        <div class="row">
          <button type="button" disabled={job.busy} onClick={save}>
            Export the staff, with their terms
          </button>
        </div>
      )}
    </Card>
  )
}

type VeiledProps = {
  verb: string
  /** Of the terms. */
  version: number
  of: StaffMember
  open: (member: StaffMember, signal: AbortSignal) => Promise<string>
}

function Veiled(props: VeiledProps) {
  const [isWanted, setIsWanted] = useState(false)
  if (isWanted) return <Unveiled {...props} />
  return <Action verb={props.verb} of={props.of} onClick={() => setIsWanted(true)} />
}

function Unveiled({ of, open, version }: VeiledProps) {
  const { result, error, busy } = useLoad((signal) => open(of, signal), [version])
  return error ? <Failure error={error} /> : <span>{busy ? 'Opening…' : result}</span>
}

const HIRING = {
  label: 'Hire from a file',
  columns: 'a name, a salary, a staff number or an address, and optionally a limit',
  action: 'Approve and hire',
  done: 'Everyone in the file is hired.',
}
const CHANGING = {
  label: 'Change terms from a file',
  columns: 'an address or a staff number, and salary, limit or name',
  action: 'Approve the changes',
  done: 'The terms are changed.',
}
const DISMISSING = {
  label: 'Dismiss from a file',
  columns: 'an address or a staff number',
  action: 'Approve and dismiss',
  done: 'Everyone in the file is dismissed.',
}
const termFields = (): Field[] => ['address', 'staff_number', 'name', 'salary', 'limit']

export function StaffFileCards({ office, staff, quota }: Books & { quota?: Quota }) {
  const [takesBack, setTakesBack] = useState(false)
  return (
    <>
      <Card title="Hire">
        <FileJob
          office={office}
          staff={staff}
          purpose={{ hire: { takes_back: takesBack } }}
          fields={termFields}
          words={HIRING}
          quota={quota}
        >
          {staff?.some((it) => !it.is_employed) && (
            <label class="choice">
              <input
                type="checkbox"
                checked={takesBack}
                onChange={(event) => setTakesBack(event.currentTarget.checked)}
              />
              Former staff in the file are coming back.
            </label>
          )}
        </FileJob>
      </Card>
      <Card title="Raises and other changes">
        <FileJob
          office={office}
          staff={staff}
          purpose={{ terms: null }}
          fields={termFields}
          words={CHANGING}
        />
      </Card>
      <Card title="Dismissals">
        <FileJob
          office={office}
          purpose={{ dismiss: null }}
          fields={() => ['address', 'staff_number', 'name']}
          words={DISMISSING}
          remarks={(job) => {
            const leaving = new Set('dismiss' in job ? job.dismiss : [])
            const people = staff?.filter(({ worker }) => leaving.has(worker)) ?? []
            return (
              <>
                <People people={people} label="Search those who leave" />
                <Notice tone="warn">Send any final pay first.</Notice>
              </>
            )
          }}
        />
      </Card>
    </>
  )
}
