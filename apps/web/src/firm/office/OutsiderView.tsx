/** The employer's page for everybody else: a second approver, an auditor or a tax authority. */

import type { Progress } from '@veilpay/sdk'
import { useState } from 'preact/hooks'
import { type Address, getAddress, isAddressEqual } from 'viem'
import { parseAddress, parseYear } from '../../format.ts'
import { POLL_MS } from '../../site.ts'
import { DecryptionSteps } from '../../ui/DecryptionSteps.tsx'
import { useLoad, usePoll, useTask } from '../../ui/hooks.ts'
import { Card, Failure, Notice } from '../../ui/parts.tsx'
import { Statement } from '../../ui/Statement.tsx'
import { TextField } from '../../ui/TextField.tsx'
import { asSigner } from '../client.ts'
import { columnsOf } from '../figures.ts'
import { withTaxesBeforeMove } from '../predecessor.ts'
import type { Taxes, Totals } from '../types.ts'
import { CountersignCard } from './ApprovalCards.tsx'
import type { Visit } from './books.ts'
import { ConsentCard } from './KeyCards.tsx'
import { RunChooser, RunFigures } from './RunFigures.tsx'
import { SpareCard, TakeOverCard } from './SpareCards.tsx'

export function OutsiderView(visit: Visit) {
  const { approver } = visit.summary
  const isApprover = approver !== null && isAddressEqual(approver, visit.session.address)
  return (
    <div class="columns">
      <div class="stack">
        <TakeOverCard {...visit} />
        {isApprover ? (
          <CountersignCard {...visit} />
        ) : (
          <>
            <AuditCard {...visit} />
            <TaxCard {...visit} />
          </>
        )}
      </div>
      <div class="stack">
        <ConsentCard {...visit} />
        {isApprover && <SpareCard {...visit} askOfficer={asSigner(visit.session)} />}
      </div>
    </div>
  )
}

function AuditCard({ ask, summary }: Visit) {
  const granted = usePoll(() => ask('granted', null), 2 * POLL_MS, [ask])
  const all = useLoad(() => ask('runs', null), [summary.treasury])
  const [chosen, setChosen] = useState<number>()
  const blocks = new Map(granted.data)
  const runs = all.result?.filter(({ run }) => blocks.has(run)) ?? []
  const run = chosen && blocks.has(chosen) ? chosen : runs.at(-1)?.run
  return (
    <Card title="Totals" aside={run && <RunChooser runs={runs} run={run} onChoose={setChosen} />}>
      <Failure error={granted.error ?? all.error} />
      {run ? (
        <Audit
          key={`${run} ${blocks.get(run)}`}
          run={run}
          ask={ask}
          isDue={run > summary.funded_runs}
          isOutdated={runs.some((it) => it.run === run && it.booked_at >= (blocks.get(run) ?? 0))}
        />
      ) : (
        <p class="muted">
          {granted.data && all.result
            ? "You are not this firm's employer, and it has granted you no run as an auditor."
            : 'Reading the ledger…'}
        </p>
      )}
    </Card>
  )
}

type AuditProps = Pick<Visit, 'ask'> & { run: number; isDue: boolean; isOutdated: boolean }

/** Each read is a request on the ledger, so none is made unasked. */
function Audit({ ask, run, isDue, isOutdated }: AuditProps) {
  const { result, error, busy, status, start } = useTask<Totals, Progress>()
  if (result) {
    const marks = { is_due: result.is_due && isDue, is_outdated: result.is_outdated || isOutdated }
    return <RunFigures run={run} totals={{ ...result, ...marks }} />
  }
  if (busy) return <DecryptionSteps progress={status} />
  const open = () => start((onProgress, signal) => ask('audit', run, { onProgress, signal }))
  return (
    <>
      <Failure error={error} />
      <div class="row">
        <button type="button" class="primary" onClick={open}>
          Open totals
        </button>
      </div>
    </>
  )
}

/** `grant` is missing if only the firm that this one moved from has granted any. */
type Copy = Omit<Taxes, 'block'> & {
  heading: string
  gap?: string
  grant?: [Address, number, number]
}

/** Its marks follow the firm, while its figures stay as they were granted. */
function TaxCopy({ ask, summary, copy }: Pick<Visit, 'ask' | 'summary'> & { copy: Copy }) {
  const { result, error } = useLoad(
    async () => copy.grant && ask('since_grant', copy.grant),
    [summary.treasury, summary.funded_runs],
  )
  const [outdatedBy, isDue] = result ?? [copy.outdated_by, copy.is_due]
  return (
    <>
      <code>{copy.heading}</code>
      <Failure error={error} />
      {outdatedBy !== null && (
        <Notice tone="warn">This worker's year has changed since this copy was granted.</Notice>
      )}
      {isDue && (
        <Notice tone="warn">This includes pay that is due, and may still be reversed.</Notice>
      )}
      {copy.gap && <Notice tone="warn">{copy.gap}</Notice>}
      <Statement columns={columnsOf(copy)} />
    </>
  )
}

function TaxCard({ session, ask, summary }: Visit) {
  const [worker, setWorker] = useState('')
  const [year, setYear] = useState(`${summary.year}`)
  const task = useTask<Copy, Progress>()
  const open = () =>
    task.start(async (onProgress, signal) => {
      const [whose, when] = [parseAddress(worker.trim(), "the worker's address"), parseYear(year)]
      // A copy is kept under the address that was hired, also after a recovery.
      const account = (await ask('keys', whose, { signal }))?.account ?? whose
      let grant: Copy['grant']
      const own = async () => {
        const taxes = await ask('taxes', [account, when], { onProgress, signal })
        grant = [account, when, taxes.block]
        return taxes
      }
      const which = { worker: getAddress(account), year: when, signal }
      const taxes = await withTaxesBeforeMove(session, summary, which, own)
      return { ...taxes, grant, heading: `${whose} in ${when}` }
    })
  return (
    <Card title="A worker's taxes">
      <p class="muted">For a tax authority that the employer has granted them.</p>
      <div class="fields">
        <TextField
          label="The worker's address"
          placeholder="0x…"
          value={worker}
          onInput={setWorker}
        />
        <TextField label="Tax year" value={year} onInput={setYear} />
      </div>
      <div class="row">
        <button type="button" disabled={task.busy} onClick={open}>
          Open taxes
        </button>
      </div>
      {task.busy && <DecryptionSteps progress={task.status} />}
      <Failure error={task.error} />
      {task.result && <TaxCopy ask={ask} summary={summary} copy={task.result} />}
    </Card>
  )
}
