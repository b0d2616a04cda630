import type { Quota } from '@veilpay/sdk'
import { useState } from 'preact/hooks'
import type { Field, Outline } from '../../payroll/rules.ts'
import { downloadCsv } from '../../ui/download.ts'
import { Card, Notice } from '../../ui/parts.tsx'
import { TextField } from '../../ui/TextField.tsx'
import { listOf } from '../figures.ts'
import type { Books } from './books.ts'
import { FileJob } from './FileJob.tsx'
import { PayLines } from './PayLines.tsx'

const ITEMS: Field[] = [
  'gross',
  'federal',
  'state',
  'social',
  'medicare',
  'retirement',
  'garnishment',
  'deductions',
  'reimbursement',
  'hours',
  'rate',
]

const fields = (outline?: Outline): Field[] => [
  'address',
  'staff_number',
  'bonus',
  'net',
  ...(outline?.columns.net === undefined ? [] : ITEMS),
  'note',
]

const WORDS = {
  label: 'Choose or drop a pay file',
  columns: 'an address or a staff number, and bonus, or net and each withholding',
  action: 'Approve and pay',
  done: 'The payments are final and due. You can correct them until you release them.',
}

export function PayCard({ office, summary, staff, quota }: Books & { quota?: Quota }) {
  const [period, setPeriod] = useState('')
  const [reference, setReference] = useState('')
  const [payDate, setPayDate] = useState('')
  const example = `${summary.year}-01`
  const saveTemplate = () =>
    downloadCsv(
      'pay.csv',
      listOf(staff?.filter((it) => it.is_employed) ?? [], ['bonus'], () => ['0.00']),
    )
  const template = (
    <button type="button" class="quiet" disabled={!staff} onClick={saveTemplate}>
      Download a file to fill in
    </button>
  )
  return (
    <Card title="Pay run" aside={template}>
      {staff?.length === 0 && <Notice tone="idle">Hire somebody first, under “Staff”.</Notice>}
      <FileJob
        office={office}
        staff={staff}
        purpose={{ pay: { period, off_cycle: reference.trim(), pay_date: payDate.trim() } }}
        lacks={period.trim() ? undefined : `Enter the period first, such as ${example}.`}
        fields={fields}
        words={WORDS}
        holdsFor={summary.funded_runs}
        quota={quota}
        remarks={(job, workers, paidBefore) =>
          'pay' in job &&
          workers > 0 && <PayLines file={job.pay.rows} paidBefore={paidBefore} staff={staff} />
        }
      >
        <div class="fields">
          <TextField
            label="Period: a month, a week or two dates"
            placeholder={`Such as ${example}`}
            value={period}
            onInput={setPeriod}
          />
          <TextField
            label="Pay date, unless the file has one"
            placeholder={`Such as ${summary.year}-02-05`}
            value={payDate}
            onInput={setPayDate}
          />
          <TextField
            label="Reference, only for off-cycle pay"
            placeholder="Public, such as winter-bonus"
            value={reference}
            onInput={setReference}
          />
        </div>
      </FileJob>
    </Card>
  )
}
