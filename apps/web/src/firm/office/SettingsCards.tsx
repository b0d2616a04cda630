import { useState } from 'preact/hooks'
import { formatEther, getAddress } from 'viem'
import { useLoad } from '../../ui/hooks.ts'
import { Card } from '../../ui/parts.tsx'
import { TextField } from '../../ui/TextField.tsx'
import type { Books } from './books.ts'
import { carryOut, JobState, useJob } from './job.tsx'
import { percentsOf, RateFields } from './RateFields.tsx'

const COINS = new Intl.NumberFormat('en-US', { maximumSignificantDigits: 3 })

export function FirmCard({ office, summary, name }: Books) {
  const [typedName, setName] = useState<string>()
  const [typedRates, setRates] = useState<string[]>()
  const job = useJob()
  const rename = () =>
    job.start((watch) =>
      carryOut(office, { job: { name: typedName?.trim() ?? '' } }, watch, 'The firm is renamed.'),
    )
  const changeRates = () =>
    job.start((watch) =>
      carryOut(office, { rates: percentsOf(typedRates ?? []) }, watch, 'The rates are changed.'),
    )
  return (
    <Card title="The firm">
      <p>
        Give your staff this link:{' '}
        <code>{`${location.origin}/?firm=${getAddress(office.session.firm)}#/worker`}</code>
      </p>
      <TextField
        label="Its name. Staff see a new one once their own name is next set"
        value={typedName ?? name ?? ''}
        onInput={setName}
      />
      <div class="row">
        <button type="button" disabled={job.busy || !typedName?.trim()} onClick={rename}>
          Rename
        </button>
      </div>
      <h3>What regular pay withholds</h3>
      <RateFields rates={typedRates ?? summary.rates} onInput={setRates} />
      <div class="row">
        <button type="button" disabled={job.busy || !typedRates} onClick={changeRates}>
          Change the rates
        </button>
      </div>
      <JobState job={job} />
    </Card>
  )
}

export function GasCard({ office: { session, sender }, summary }: Books) {
  const job = useJob()
  const { result: wei } = useLoad(
    () => session.ledger.getBalance({ address: sender.account.address }),
    [summary.treasury, summary.terms_version, `${job.busy}`],
  )
  const giveBack = () =>
    job.start(async ({ stop = new AbortController().signal }) => {
      await sender.returnGas(stop)
      return 'The gas is back in your wallet.'
    })
  return (
    <Card title="Gas">
      <p>
        This page sends from a key of its own, so that a whole run takes one approval. Your wallet
        gives that key its gas, and can open it from any browser.
        {wei !== undefined &&
          ` It has ${COINS.format(Number(formatEther(wei)))} of the ledger's coin left.`}
      </p>
      <div class="row">
        <button type="button" disabled={job.busy} onClick={giveBack}>
          Return what is left
        </button>
      </div>
      <JobState job={job} />
    </Card>
  )
}
