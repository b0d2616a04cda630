import { useState } from 'preact/hooks'
import { type Address, getAddress } from 'viem'
import { moveOf } from '../firm/client.ts'
import type { Steps } from '../firm/host.ts'
import { JobState, useJob } from '../firm/office/job.tsx'
import type { Cutoff } from '../firm/types.ts'
import { formatCount } from '../format.ts'
import type { Session } from '../session.ts'
import { Card } from '../ui/parts.tsx'
import { TextField } from '../ui/TextField.tsx'
import { predecessorOf } from './moving.ts'

/** Creating the new firm, opening the old one's figures, and gas. */
const FIXED_PROMPTS = 15

function questionFor(paidUntil: string, { last_known_day: last, doubts }: Cutoff) {
  const gap = last && last < paidUntil ? `, although this one's periods end on ${last}` : ''
  const question = `Close this firm for good? The new one will pay for no day up to ${paidUntil}${gap}.`
  if (doubts.length === 0) return question
  return `${doubts.join(' ')} The new firm could pay for those again.\n\n${question}`
}

export function MoveCard({ session, workers }: { session: Session; workers: number }) {
  const [name, setName] = useState('')
  const [paidUntil, setPaidUntil] = useState('')
  const [stage, setStage] = useState<{ doing: string; steps?: Steps }>()
  const [successor, setSuccessor] = useState<Address>()
  const job = useJob()
  const move = () =>
    job.start(async (watch) => {
      setStage(undefined)
      if (session.isSample(session.address))
        throw new Error("The sample's accounts could not follow it, so the sample firm stays here.")
      if (!name.trim()) throw new Error("Enter the firm's name.")
      if (!paidUntil) throw new Error('Enter the last day that everyone is paid for.')
      const old = predecessorOf(session, watch, (steps) => setStage((it) => it && { ...it, steps }))
      const onStage = (doing: string) => setStage({ doing })
      const moving = moveOf(session, old, paidUntil, { ...watch, onStage })
      if (!confirm(questionFor(paidUntil, await moving.check())))
        throw new Error('Nothing was sent.')
      setSuccessor(getAddress(await moving.finish(name.trim())))
      return 'The firm has moved. Earlier payslips and totals stay here.'
    })
  const asking = stage?.steps && `: confirm ${stage.steps.done + 1} of ${stage.steps.total}`
  const state = <JobState job={job} stage={stage && `${stage.doing}${asking ?? ''}…`} />
  if (successor)
    return (
      <Card title="Move this firm">
        {state}
        <p>
          <a href={`/?firm=${successor}#/employer`}>Open the new firm</a> at{' '}
          <code>{successor}</code>, and bookmark it. Add your staff's names under Staff, and give
          them the new link from Settings.
        </p>
      </Card>
    )
  return (
    <Card title="Move this firm">
      <p>
        A new firm takes over the staff, terms, rates, tax year and treasury, and this one closes.
        Nobody is paid. If that is interrupted, enter the same again.
      </p>
      <div class="fields">
        <TextField label="The firm's name" value={name} onInput={setName} />
        <TextField
          label="Everyone is paid up to and including"
          type="date"
          value={paidUntil}
          onInput={setPaidUntil}
        />
      </div>
      <p class="muted">
        Your wallet asks up to about {formatCount(FIXED_PROMPTS + 2 * workers)} times, where the
        command line asks nothing. If somebody owes an advance, the move only stops new ones, and
        waits until the command line has paid the next run.
      </p>
      <div class="row">
        <button type="button" class="primary" disabled={job.busy} onClick={move}>
          Move
        </button>
      </div>
      {state}
    </Card>
  )
}
