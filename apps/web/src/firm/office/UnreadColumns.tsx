import type { UnreadColumn } from '../types.ts'

type Props = {
  columns: UnreadColumn[]
  onChange: (column: UnreadColumn, isIgnored: boolean) => void
}

/** Each stops the file until the clerk ignores it, or takes a field from it. */
export function UnreadColumns({ columns, onChange }: Props) {
  return (
    <>
      {columns.map((column) => (
        <label key={column.place} class="choice">
          <input
            type="checkbox"
            checked={column.ignored_by !== null}
            onChange={(event) => onChange(column, event.currentTarget.checked)}
          />
          Ignore the column “{column.name}”
          {column.name === `#${column.place}` ? '.' : ', also in later files of this kind.'}
        </label>
      ))}
    </>
  )
}
