/** A payslip or a statement to show to others. It says nothing of credit, so its net is that before any repayment. */

import { useRef } from 'preact/hooks'
import { formatMicros } from '../format.ts'
import type { Line } from '../payroll/statement.ts'
import '../styles/paper.css'
import css from '../styles/paper.css?raw'
import { download } from './download.ts'

const HEADINGS = ['This pay', 'Year to date']

type Props = {
  title?: 'Payslip' | 'Year-end statement'
  /** Of the file that it is saved as. */
  name: string
  facts: Record<string, string>
  headings?: string[]
  columns: Line[][]
  onClose: () => void
}

export function Printable(props: Props) {
  const { title = 'Payslip', name, facts, headings = HEADINGS, columns, onClose } = props
  const sheet = useRef<HTMLElement>(null)
  const save = () =>
    download(
      `${name}.html`,
      `<!doctype html><html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width"><title>${title}</title><style>${css}</style>${sheet.current?.outerHTML}</html>`,
      'text/html',
    )
  return (
    <>
      <article class="paper" ref={sheet}>
        <h2>{title}</h2>
        <dl>
          {Object.entries(facts).map(([name, value]) => (
            <div key={name}>
              <dt>{name}</dt>
              <dd>{value}</dd>
            </div>
          ))}
        </dl>
        <table>
          <thead>
            <tr>
              <td />
              {headings.slice(0, columns.length).map((heading) => (
                <th key={heading} scope="col">
                  {heading}
                </th>
              ))}
            </tr>
          </thead>
          <tbody>
            {columns[0]?.map(({ name, label, isDeduction }, row) => (
              <tr key={name} class={name === 'gross' || name === 'net' ? 'total' : undefined}>
                <th scope="row">{label}</th>
                {columns.map((column, i) => (
                  <td key={headings[i]}>
                    {formatMicros((column[row]?.micros ?? 0n) * (isDeduction ? -1n : 1n))}
                  </td>
                ))}
              </tr>
            ))}
          </tbody>
        </table>
        <small>Amounts are in US dollars and exact: fractions of a cent are not rounded.</small>
      </article>
      {title === 'Payslip' && (
        <p class="muted">
          This copy does not show whether you took an advance. Its net pay includes any that you
          did.
        </p>
      )}
      <div class="row">
        <button type="button" class="primary" onClick={() => print()}>
          Print
        </button>
        <button type="button" onClick={save}>
          Save
        </button>
        <button type="button" onClick={onClose}>
          Close
        </button>
      </div>
    </>
  )
}
