import { formatEther, getAddress } from 'viem'
import { useEdits } from '../../ui/edits.ts'
import { useLoad } from '../../ui/hooks.ts'
import { Card } from '../../ui/parts.tsx'
import { TextField } from '../../ui/TextField.tsx'
import type { Books } from './books.ts'
import { carryOut, JobState, useJob } from './job.tsx'
import { percentsOf, RateFields } from './RateFields.tsx'

const COINS = new Intl.NumberFormat('en-US', { maximumSignificantDigits: 3 })

export function FirmCard({ office, ask, summary, name }: Books) {
  const [names, rates] = [useEdits([name ?? '']), useEdits(summary.rates)]
  const [typedName = ''] = names.values
  const job = useJob()
  const rename = () =>
    job.start(async (watch) => {
      const order = { job: { name: typedName.trim() } }
      const outcome = await carryOut(office, order, watch, 'The firm is renamed.')
      names.forget()
      return outcome
    })
  const changeRates = () =>
    job.start(async (watch) => {
      const { rates: present, terms_version: reviewed } = await ask('summary', null)
      const order = { rates: percentsOf(rates.over(present)) }
      const outcome = await carryOut(office, order, watch, 'The rates are changed.', { reviewed })
      rates.forget()
      return outcome
    })
  return (
    <Card title="The firm">
      <p>
        Give your staff this link:{' '}
        <code>{`${location.origin}/?firm=${getAddress(office.session.firm)}#/worker`}</code>
      </p>
      <TextField
        label="Its name. Staff see a new one once their own name is next set"
        value={typedName}
        onInput={(text) => names.onInput([text])}
      />
      <div class="row">
        <button
          type="button"
          disabled={job.busy || !names.isEdited || !typedName.trim()}
          onClick={rename}
        >
          Rename
        </button>
      </div>
      <h3>What regular pay withholds</h3>
      <RateFields rates={rates.values} onInput={rates.onInput} />
      <div class="row">
        <button type="button" disabled={job.busy || !rates.isEdited} onClick={changeRates}>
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
        gives that key its gas
        {session.reader
          ? '. Only this browser has that key, so return the gas before you use another.'
          : ', and can open it from any browser.'}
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
