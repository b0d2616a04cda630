import type { Quota } from '@veilpay/sdk'
import { useState } from 'preact/hooks'
import type { Field } from '../../payroll/rules.ts'
import { Card } from '../../ui/parts.tsx'
import type { RosterOptions } from '../types.ts'
import type { Books } from './books.ts'
import { FileJob } from './FileJob.tsx'

const FIELDS: Field[] = [
  'staff_number',
  'address',
  'name',
  'salary',
  'limit',
  'effective_date',
  'status',
  'last_day',
]
const WORDS = {
  label: 'Update the staff from a roster',
  columns: 'staff numbers, and the salaries, dates and leavers. New staff need a name',
  action: 'Approve the roster',
  done: 'The staff are up to date.',
}
const CHOICES: [keyof RosterOptions, string][] = [
  ['dismisses_absent', 'Dismiss everyone whom the roster does not list.'],
  ['takes_back', 'Take back those who were dismissed, if it lists them as active.'],
]

/** Hires, raises and leavers from one file. */
export function RosterCard({ office, staff, quota }: Books & { quota?: Quota }) {
  const [roster, setRoster] = useState({ takes_back: false, dismisses_absent: false })
  return (
    <Card title="Roster">
      <FileJob
        office={office}
        staff={staff}
        purpose={{ roster }}
        fields={() => FIELDS}
        words={WORDS}
        quota={quota}
      >
        {CHOICES.map(([option, words]) => (
          <label class="choice" key={option}>
            <input
              type="checkbox"
              checked={roster[option]}
              onChange={(event) => setRoster({ ...roster, [option]: event.currentTarget.checked })}
            />
            {words}
          </label>
        ))}
      </FileJob>
    </Card>
  )
}
