/** What a request does. What was checked is set apart from what is only the employer's word. */

import { getAddress } from 'viem'
import { microsOf } from '../../format.ts'
import { Amount } from '../../ui/Amount.tsx'
import { downloadCsv } from '../../ui/download.ts'
import { Paged } from '../../ui/Paged.tsx'
import { Notice } from '../../ui/parts.tsx'
import { listOf } from '../figures.ts'
import type { Contents, Effect } from '../types.ts'

export function RequestContents({ description: { words, rows }, checks }: Contents) {
  return (
    <>
      <p class="breakable">
        <strong>{words}</strong>
      </p>
      {rows.length > 0 && <Rows rows={rows} />}
      {checks.length > 0 && (
        <Notice tone="warn">
          <strong>The employer says that its review marked these “Check”:</strong>
          {checks.map(({ message, details }) => (
            <div key={message} class="breakable">
              {message}
              <ul class="scroll">
                {details.map((detail) => (
                  <li key={detail}>{detail}</li>
                ))}
              </ul>
            </div>
          ))}
        </Notice>
      )}
      <p class="muted">
        This device has checked the amounts and the names against the ledger and the steps that are
        signed. Notes and Checks are only the employer's word, and it can leave Checks out.
      </p>
    </>
  )
}

const cellsOf = ({ amounts, texts }: Effect) => [...amounts, ...texts]

function Rows({ rows }: { rows: Effect[] }) {
  const save = () => {
    const columns = [...new Set(rows.flatMap((row) => cellsOf(row).map(([column]) => column)))]
    downloadCsv(
      'request.csv',
      listOf(rows, columns, (row) => columns.map((it) => new Map(cellsOf(row)).get(it) ?? '')),
    )
  }
  const textOf = (row: Effect) =>
    [row.number, row.name, row.worker, ...cellsOf(row).flat()].join(' ')
  return (
    <>
      <Paged items={rows} textOf={textOf} label="Search its lines">
        {({ worker, name, number, amounts, texts }) => (
          <li key={worker}>
            <div class="grow breakable">
              {(number || name) && <div>{`${number} ${name}`.trim()}</div>}
              <code>{getAddress(worker)}</code>
              <div>
                {amounts.map(([column, dollars], i) => (
                  <span key={column}>
                    <span class="muted">
                      {i > 0 && ' · '}
                      {column}
                    </span>{' '}
                    <Amount micros={microsOf(dollars)} />
                  </span>
                ))}
              </div>
              {texts.map(([column, text]) => (
                <div key={column} class="muted">
                  {column}: <q>{text}</q>
                </div>
              ))}
            </div>
          </li>
        )}
      </Paged>
      <div class="row">
        <button type="button" class="quiet" onClick={save}>
          Export its lines, to compare them with your own
        </button>
      </div>
    </>
  )
}
