/** Who gets what a firm with a token withholds. */

import { readNewest } from '@veilpay/sdk'
import { useState } from 'preact/hooks'
import { type Address, parseAbi } from 'viem'
import { parseRecipient } from '../../format.ts'
import { useLoad } from '../../ui/hooks.ts'
import { Card, Failure } from '../../ui/parts.tsx'
import { TextField } from '../../ui/TextField.tsx'
import { LINE_LABELS, WITHHELD } from '../types.ts'
import type { Books } from './books.ts'
import { carryOut, JobState, useJob } from './job.tsx'

const abi = parseAbi(['function payees() view returns (address[6])'])

export const payeesOf = (typed: readonly string[], employer: Address): Address[] =>
  WITHHELD.map((_, i) => parseRecipient(typed[i]?.trim() || employer, "the payee's address"))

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

export function PayeesCard({ office, summary }: Books) {
  const { ledger, firm: address } = office.session
  const { result, error } = useLoad(
    () =>
      readNewest(ledger, 'finalized', (at) =>
        ledger.readContract({ address, abi, functionName: 'payees', ...at }),
      ),
    [summary.terms_version],
  )
  const [typed, setTyped] = useState<string[]>()
  const job = useJob()
  const change = () =>
    job.start(async (watch) =>
      carryOut(
        office,
        { payees: payeesOf(typed ?? [], summary.employer) },
        watch,
        'The payees are changed.',
      ),
    )
  return (
    <Card title="Who gets what is withheld">
      <Failure error={error} />
      {result && <PayeeFields payees={typed ?? result} onInput={setTyped} />}
      <div class="row">
        <button type="button" disabled={job.busy || !typed} onClick={change}>
          Change the payees
        </button>
      </div>
      <JobState job={job} />
    </Card>
  )
}
