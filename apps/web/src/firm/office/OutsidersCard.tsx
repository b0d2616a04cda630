import { useState } from 'preact/hooks'
import { type Address, getAddress } from 'viem'
import { explain } from '../../explain.ts'
import { parseAddress, plural, shortHex } from '../../format.ts'
import { Account } from '../../ui/Account.tsx'
import { useLoad } from '../../ui/hooks.ts'
import { Card, Failure } from '../../ui/parts.tsx'
import { TextField } from '../../ui/TextField.tsx'
import { finishBeforeMove, paidBeforeMove, revokeBeforeMove } from '../predecessor.ts'
import type { Books } from './books.ts'
import { carryOut, JobState, useJob } from './job.tsx'
import { RunChooser } from './RunFigures.tsx'
import { YearChooser } from './YearCard.tsx'

export function OutsidersCard(books: Books) {
  const { office, summary, runs = [] } = books
  const [typed, setTyped] = useState('')
  const [chosenRun, setRun] = useState<number>()
  const [year, setYear] = useState(summary.year)
  const job = useJob()
  const run = chosenRun ?? runs.length
  const readers = useLoad((signal) => office.ask('outsiders', null, { signal }), [`${job.busy}`])
  const typedAddress = () => parseAddress(typed.trim(), "the outsider's address")
  const grantee = () => {
    const { session } = office
    if (session.isSample(typedAddress()) && !session.isSample(session.address))
      throw new Error('That is a sample account, and anyone can get its key.')
    return typedAddress()
  }

  const grantRun = () =>
    job.start(async (watch) => {
      const auditor = grantee()
      const order = { job: { grant_auditor: { auditor, runs: [run] } } }
      return carryOut(office, order, watch, `${auditor} may read the totals of run ${run}.`)
    })
  const grantTaxes = () =>
    job.start(async (watch) => {
      const authority = grantee()
      const own = (await office.ask('years', year, watch)).map((it) => it.worker)
      const earlier = await paidBeforeMove(office.session, summary, year)
      const workers = [...new Set([...own, ...earlier].map((it) => getAddress(it)))]
      if (workers.length === 0) throw new Error(`Nobody was paid in ${year}.`)
      const done = `${authority} may read the taxes of ${plural(workers.length, 'worker')} for ${year}.`
      const order = { job: { grant_taxes: { authority, year, workers } } }
      const outcome = await carryOut(office, order, watch, done, { doneBefore: done })
      if (outcome === done) await finishBeforeMove(office.session, summary, order, watch)
      return outcome
    })
  const revoke = (whom: () => Address) =>
    job.start(async (watch) => {
      const outsider = getAddress(whom())
      const heldHere = await office.ask('revoke', outsider, watch)
      const heldBefore =
        summary.predecessor &&
        (await revokeBeforeMove(office.session, summary.predecessor, outsider).catch((cause) => {
          const words = `${outsider} may still read what it was granted before the firm moved.`
          throw new Error(`${words} ${explain(cause)}`, { cause })
        }))
      if (heldHere || heldBefore) return `${outsider} may no longer read.`
      throw new Error(
        `Nothing was taken back: ${outsider} held no grant. Check the address. If it is right, any grant that was on its way is void.`,
      )
    })

  const isIdle = !job.busy && runs.length > 0
  return (
    <Card title="Auditors and tax authorities">
      <TextField
        label="The outsider's address"
        placeholder="0x…"
        value={typed}
        onInput={setTyped}
      />
      {runs.length > 0 && (
        <div class="row apart">
          <RunChooser runs={runs} run={run} onChoose={setRun} />
          <button type="button" disabled={!isIdle} onClick={grantRun}>
            Grant its totals
          </button>
        </div>
      )}
      <div class="row apart">
        <YearChooser {...books} year={year} onChoose={setYear} />
        <button
          type="button"
          disabled={summary.predecessor ? job.busy : !isIdle}
          onClick={grantTaxes}
        >
          Grant each worker's taxes
        </button>
      </div>
      <div class="row">
        <button
          type="button"
          class="quiet"
          disabled={job.busy}
          onClick={() => revoke(typedAddress)}
        >
          Take back all from this address
        </button>
      </div>
      <JobState job={job} />
      <Failure error={readers.error} />
      {!readers.busy && readers.result && (
        <>
          <h3>
            {readers.result.length > 0 ? 'These may read' : 'No outsider may read'}
            {summary.predecessor && ', apart from grants in the old firm'}
          </h3>
          <ul class="list compact">
            {readers.result.map((reader) => (
              <li key={reader}>
                <span class="grow">
                  <Account name={shortHex(getAddress(reader))} address={getAddress(reader)} />
                </span>
                <button
                  type="button"
                  class="quiet"
                  disabled={job.busy}
                  onClick={() => revoke(() => reader)}
                >
                  Revoke
                </button>
              </li>
            ))}
          </ul>
        </>
      )}
    </Card>
  )
}
