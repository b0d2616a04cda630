import { useMemo } from 'preact/hooks'
import { microsOf } from '../../format.ts'
import { Amount } from '../../ui/Amount.tsx'
import type { Pay, Row, StaffMember } from '../types.ts'
import { People } from './People.tsx'

/** Who gets what of a pay file, by the firm's own names. A zero too many comes to the top. */
export function PayLines({ rows, staff = [] }: { rows: Row<Pay>[]; staff?: StaffMember[] }) {
  const people = useMemo(() => {
    const names = new Map(staff.map((it) => [it.worker, it.name]))
    return rows
      .map(({ worker, value: { amounts } }) => ({
        worker,
        name: names.get(worker) ?? '',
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
