import { useEdits } from '../../ui/edits.ts'
import { useLoad } from '../../ui/hooks.ts'
import { Card, Failure } from '../../ui/parts.tsx'
import { TextField } from '../../ui/TextField.tsx'
import { parsePayees, readPayees } from '../payees.ts'
import { LINE_LABELS, WITHHELD } from '../types.ts'
import type { Books } from './books.ts'
import { carryOut, JobState, useJob } from './job.tsx'

export function PayeeFields({
  payees,
  onInput,
}: {
  payees: readonly string[]
  onInput: (payees: string[]) => void
}) {
  const all = WITHHELD.map((_, i) => payees[i] ?? '')
  return (
    <div class="fields">
      {WITHHELD.map((line, i) => (
        <TextField
          key={line}
          label={`Payee of ${LINE_LABELS[line].toLowerCase()}`}
          placeholder="You, if empty"
          value={all[i] ?? ''}
          onInput={(text) => onInput(all.map((it, j) => (i === j ? text : it)))}
        />
      ))}
    </div>
  )
}

export function PayeesCard({ office, ask, summary }: Books) {
  const { session } = office
  const { result, error } = useLoad(() => readPayees(session), [summary.terms_version])
  const edits = useEdits(result ?? [])
  const job = useJob()
  const change = () =>
    job.start(async (watch) => {
      // The version is read first, so that it is never newer than the payees that stay.
      const { terms_version: reviewed } = await ask('summary', null)
      const order = { payees: parsePayees(session, edits.over(await readPayees(session))) }
      const outcome = await carryOut(office, order, watch, 'The payees are changed.', { reviewed })
      edits.forget()
      return outcome
    })
  return (
    <Card title="Who gets what is withheld">
      <Failure error={error} />
      {result && <PayeeFields payees={edits.values} onInput={edits.onInput} />}
      <div class="row">
        <button type="button" disabled={job.busy || !edits.isEdited} onClick={change}>
          Change the payees
        </button>
      </div>
      <JobState job={job} />
    </Card>
  )
}
