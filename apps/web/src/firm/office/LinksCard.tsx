/** The workers who were hired without an address: who has not claimed, and their links. */

import type { Quota } from '@veilpay/sdk'
import { useState } from 'preact/hooks'
import { plural } from '../../format.ts'
import { formatTime } from '../../token/Record.tsx'
import { downloadCsv } from '../../ui/download.ts'
import { useLoad } from '../../ui/hooks.ts'
import { Card, Failure, Notice } from '../../ui/parts.tsx'
import { listOf } from '../figures.ts'
import type { Watch } from '../host.ts'
import type { Enrolment, Job } from '../types.ts'
import type { Books } from './books.ts'
import { carryOut, JobState, useJob } from './job.tsx'
import { Action, nameOf, People } from './People.tsx'

export const VOIDS_LINKS = 'Every worker’s link that is not claimed must be made and sent again.'

const UNKNOWN =
  'made with other words, or on the command line. Sign in again and give those words, or make new ones.'

type Props = Books & { quota?: Quota }

export function LinksCard(books: Props) {
  const [looks, setLooks] = useState(0)
  return (
    <Card title="Links">
      <p class="muted">
        Whoever is hired without an address claims its pay with a link. Anybody who has that link
        can, so send each to its worker alone.
      </p>
      {looks > 0 && <Enrolments {...books} looks={looks} />}
      <div class="row">
        <button type="button" onClick={() => setLooks(looks + 1)}>
          {looks > 0 ? 'Look again' : 'See who has not claimed'}
        </button>
      </div>
    </Card>
  )
}

function Enrolments({ office, summary, quota, looks }: Props & { looks: number }) {
  const { result, error } = useLoad(
    (signal) => office.ask('enrolments', null, { signal }),
    [summary.terms_version, looks],
  )
  const job = useJob()
  if (!result) return error ? <Failure error={error} /> : <p class="muted">Opening the links…</p>
  const waiting = result.filter((it) => it.status !== 'claimed')
  const claimed = result.filter((it) => it.status === 'claimed' && it.is_employed)
  const voided = waiting.filter((it) => it.status === 'void').length
  const disabled = job.busy

  const change = (question: string, plan: (watch: Watch) => Promise<Job>, done: string) =>
    confirm(question) &&
    job.start(async (watch) => carryOut(office, { job: await plan(watch) }, watch, done))
  const replace = (some: Enrolment[], whom: string) =>
    change(
      `Make a new link for ${whom}? Any that you have sent stops working.`,
      (watch) =>
        office.ask(
          'plan_new_links',
          some.map((it) => it.worker),
          watch,
        ),
      `There is a new link for ${whom}. Send it on.`,
    )
  const startOver = (it: Enrolment) =>
    change(
      `Has ${nameOf(it)} lost the key and its words, or has somebody else claimed the link? Ask the worker yourself. This dismisses the address, and hires the worker again with a new link. All that was paid stays with the old key.`,
      (watch) => office.ask('plan_fresh_start', it.number, watch),
      `${nameOf(it)} has a new link, for all later pay.`,
    )
  const withLinks = async (watch: Watch) => {
    // The registrar may have been away when the firm was created.
    if (quota?.capacityMs === 0)
      await office.session.wallet.requestQuota({ address: quota.sponsor }).catch(() => {})
    const all = await office.ask('enrolments', location.origin, watch)
    return all.filter((it) => it.status !== 'claimed')
  }
  const show = (whose: Enrolment) =>
    job.start(async (watch) => {
      const it = (await withLinks(watch)).find(({ worker }) => worker === whose.worker)
      if (it?.status === 'unknown') throw new Error(`That link was ${UNKNOWN}`)
      if (!it?.link) throw new Error('That link has just been claimed or voided. Look again.')
      return { tone: 'info', words: `The link of ${nameOf(it)}:\n${it.link}` }
    })
  const cellsOf = (it: Enrolment) => [it.is_employed ? 'yes' : 'no', it.status, it.link ?? '']
  const save = () =>
    job.start(async (watch) => {
      const all = await withLinks(watch)
      downloadCsv('links.csv', listOf(all, ['employed', 'status', 'link'], cellsOf))
      const unknown = all.filter((it) => it.status === 'unknown').length
      if (unknown > 0) throw new Error(`links.csv lacks ${plural(unknown, 'link')}, ${UNKNOWN}`)
      return 'links.csv is saved, for a mail merge. Delete it afterwards: you can export it again.'
    })

  return (
    <>
      <h3>Not claimed: {plural(waiting.length, 'worker')}</h3>
      {quota?.capacityMs === 0 && waiting.length > 0 && (
        <Notice tone="warn">
          No worker can claim without gas until this firm has a quota. Exporting the links asks the
          registrar for one.
        </Notice>
      )}
      {voided > 0 && (
        <Notice tone="warn">
          A change of the firm's keys, or a restore of the ledger, has voided{' '}
          {plural(voided, 'link')}. Make new ones, and send them.
        </Notice>
      )}
      <People people={waiting} label="Search those who have not claimed">
        {(it) => (
          <>
            {it.status === 'open' && (
              <Action verb="Show link" of={it} disabled={disabled} onClick={() => show(it)} />
            )}
            <Action
              verb="New link"
              of={it}
              disabled={disabled}
              onClick={() => replace([it], nameOf(it))}
            />
          </>
        )}
      </People>
      {waiting.length > 0 && (
        <div class="row">
          <button type="button" class="primary" disabled={disabled} onClick={save}>
            Export the links
          </button>
          <button
            type="button"
            disabled={disabled}
            onClick={() => replace(waiting, 'everyone who has not claimed')}
          >
            Replace them all
          </button>
        </div>
      )}
      {claimed.length > 0 && (
        <details>
          <summary>Claimed: {claimed.length}</summary>
          <People people={claimed} label="Search those who have claimed">
            {(it) => (
              <>
                <span class="muted">{formatTime(new Date(it.claimed_at ?? 0))}</span>
                <Action
                  verb="Start over"
                  of={it}
                  disabled={disabled}
                  onClick={() => startOver(it)}
                />
              </>
            )}
          </People>
        </details>
      )}
      <JobState job={job} />
    </>
  )
}
