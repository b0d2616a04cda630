import { hasFractionOfCent } from '../format.ts'
import { isShown, type Line } from '../payroll/statement.ts'
import { Amount } from './Amount.tsx'

type Props = { headings?: string[]; columns: Line[][] }

/** Columns of the same lines, side by side. */
export function Statement({ headings, columns }: Props) {
  const rows = (columns[0] ?? [])
    .map((line, i) => ({ ...line, cells: columns.flatMap((column) => column[i] ?? []) }))
    .filter(({ cells }) => cells.some(isShown))
  return (
    <>
      <div class="wide">
        <table>
          {headings && (
            <thead>
              <tr>
                <td />
                {headings.map((heading) => (
                  <th key={heading}>{heading}</th>
                ))}
              </tr>
            </thead>
          )}
          <tbody>
            {rows.map(({ name, label, cells }) => (
              <tr key={name} class={name === 'net' ? 'total' : undefined}>
                <th scope="row">{label}</th>
                {cells.map(({ micros, isDeduction }, i) => (
                  <td key={headings?.[i]}>
                    <Amount micros={isDeduction && micros ? -micros : micros} />
                  </td>
                ))}
              </tr>
            ))}
          </tbody>
        </table>
      </div>
      {columns.flat().some(({ micros }) => hasFractionOfCent(micros ?? 0n)) && (
        <p class="muted">Amounts are exact: fractions of a cent are not rounded.</p>
      )}
    </>
  )
}
