/** Shows what the rules made of a file, and lets it be sent only if they allow that. */

import { useState } from 'preact/hooks'
import { formatCount, microsOf } from '../../format.ts'
import type { Finding, Review } from '../../payroll/rules.ts'
import { Amount } from '../../ui/Amount.tsx'
import { Notice } from '../../ui/parts.tsx'
import type { Job } from '../types.ts'

const DETAILS_SHOWN = 10
const SEVERITIES = {
  note: { tone: 'idle', word: 'Note' },
  doubt: { tone: 'warn', word: 'Check' },
  refusal: { tone: 'bad', word: 'Wrong' },
} as const

export function Summary({ summary, job }: Pick<Review, 'summary'> & { job: Job }) {
  if (summary.kind === 'dismiss' || summary.kind === 'unopened') return null
  if (summary.kind === 'raises')
    return (
      <Figures
        lines={{
          'Their salaries now': microsOf(summary.before),
          Afterwards: microsOf(summary.after),
        }}
      />
    )
  if (summary.kind === 'roster')
    return (
      <>
        <p>
          {formatCount(summary.hires)} to hire, {formatCount(summary.changes)} to change, and{' '}
          {formatCount(summary.leavers)} to dismiss.
        </p>
        <Figures
          lines={{
            'All salaries now': microsOf(summary.before),
            Afterwards: microsOf(summary.after),
          }}
        />
      </>
    )
  if (summary.kind === 'hire') {
    return (
      <Figures
        lines={{
          'Salaries for each period': microsOf(summary.salaries),
          'Credit limits': microsOf(summary.limits),
        }}
      />
    )
  }
  const { period, pay_date, year, salaries, bonuses, total, treasury } = summary
  const days = period?.dates ? `${period.dates.first} to ${period.dates.last}` : period?.name
  const payday = 'pay' in job ? job.pay : undefined
  const reimburses = payday?.rows.some(
    ({ value: { amounts } }) => 'items' in amounts && microsOf(amounts.items.reimbursement) > 0n,
  )
  const totalLabel = reimburses ? 'Gross pay and reimbursements' : 'Gross pay'
  const lines = {
    // Itemised and off-cycle pay have no salary to set the rest apart from.
    ...(microsOf(salaries) > 0n && { Salaries: microsOf(salaries), Bonuses: microsOf(bonuses) }),
    [totalLabel]: microsOf(total),
    'Free in the treasury now': microsOf(treasury),
    'Free afterwards': microsOf(treasury) - microsOf(total),
  }
  return (
    <>
      <p>
        It is for <strong>{days ?? 'a period with no name'}</strong>
        {pay_date && `, and is paid on ${pay_date}`}, in tax year {year}.
      </p>
      {payday?.period.off_cycle && (
        <Notice tone="warn">
          This is off-cycle pay, with the reference "{payday.period.off_cycle}". It includes no
          salary.
        </Notice>
      )}
      <Figures lines={lines} total={totalLabel} />
    </>
  )
}

function Figures({ lines, total }: { lines: Record<string, bigint>; total?: string }) {
  return (
    <table>
      <tbody>
        {Object.entries(lines).map(([label, micros]) => (
          <tr key={label} class={label === total ? 'total' : undefined}>
            <th scope="row">{label}</th>
            <td>
              <Amount micros={micros} />
            </td>
          </tr>
        ))}
      </tbody>
    </table>
  )
}

function FindingNotice({ severity, message, details }: Finding) {
  const [isWhole, setIsWhole] = useState(false)
  const { tone, word } = SEVERITIES[severity]
  const shown = isWhole ? details : details.slice(0, DETAILS_SHOWN)
  return (
    <Notice tone={tone}>
      <strong>{word}:</strong> {message}
      {shown.length > 0 && (
        <ul class="scroll">
          {shown.map((detail) => (
            <li key={detail}>{detail}</li>
          ))}
        </ul>
      )}
      {shown.length < details.length && (
        <button type="button" class="quiet" onClick={() => setIsWhole(true)}>
          Show all {formatCount(details.length)}
        </button>
      )}
    </Notice>
  )
}

type Props = { review?: Review; action: string; onSend?: () => void; onCancel: () => void }

export function Approval({ review, action, onSend, onCancel }: Props) {
  // A yes is to one review, and does not carry over to the next.
  const [agreed, setAgreed] = useState<Review>()
  const verdict = review?.verdict ?? 'clean'
  const maySend = verdict === 'clean' || (verdict === 'needs_yes' && agreed === review)
  return (
    <>
      {review?.findings.map((finding) => (
        <FindingNotice key={`${finding.message} ${finding.details[0]}`} {...finding} />
      ))}
      {verdict === 'needs_yes' && (
        <label class="choice">
          <input
            type="checkbox"
            checked={agreed === review}
            onChange={(event) => setAgreed(event.currentTarget.checked ? review : undefined)}
          />
          I have checked each point above, and it is what I mean.
        </label>
      )}
      <div class="row">
        <button type="button" class="primary" disabled={!maySend || !onSend} onClick={onSend}>
          {action}
        </button>
        <button type="button" onClick={onCancel}>
          Cancel
        </button>
      </div>
    </>
  )
}
