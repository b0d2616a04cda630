import { useMemo } from 'preact/hooks'
import { microsOf, plural } from '../../format.ts'
import { Amount } from '../../ui/Amount.tsx'
import { Notice } from '../../ui/parts.tsx'
import type { Hex, Pay, Row, StaffMember } from '../types.ts'
import { People } from './People.tsx'

type Props = { file: Row<Pay>[]; paidBefore: Hex[]; staff?: StaffMember[] }

export function PayLines({ file, paidBefore, staff }: Props) {
  const rows = useMemo(() => {
    const skipped = new Set(paidBefore)
    return file.filter((it) => !skipped.has(it.worker))
  }, [file, paidBefore])
  return (
    <>
      {paidBefore.length > 0 && (
        <Notice tone="warn">
          {plural(paidBefore.length, 'worker')} of the file had this pay already, and will get
          nothing now. All figures here are for the others.
        </Notice>
      )}
      <Amounts rows={rows} staff={staff} />
    </>
  )
}

/** Who gets what of a pay file, by the firm's own names. A zero too many comes to the top. */
function Amounts({ rows, staff = [] }: { rows: Row<Pay>[]; staff?: StaffMember[] }) {
  const people = useMemo(() => {
    const names = new Map(staff.map((it) => [it.worker, it]))
    return rows
      .map(({ worker, value: { amounts } }) => ({
        worker,
        name: names.get(worker)?.name ?? '',
        number: names.get(worker)?.number,
        micros:
          'items' in amounts
            ? microsOf(amounts.items.net) + microsOf(amounts.items.reimbursement)
            : microsOf(amounts.bonus),
      }))
      .filter((it) => it.micros > 0n)
      .sort((a, b) => Number(b.micros - a.micros))
  }, [rows, staff])
  if (people.length === 0) return null
  const items = rows.flatMap(({ value: { amounts } }) => ('items' in amounts ? amounts.items : []))
  const reimburses = items.some((it) => microsOf(it.reimbursement) > 0n)
  const what =
    items.length === 0 ? 'Bonuses' : reimburses ? 'Net pay and reimbursements' : 'Net pay'
  return (
    <>
      <h3>{what} in the file, the largest first</h3>
      <People people={people} label="Search the file">
        {(it) => <Amount micros={it.micros} />}
      </People>
    </>
  )
}
