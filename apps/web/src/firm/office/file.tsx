/** Choosing a file, and saying which of its sheets and columns are meant. */

import type { Progress, WaitOptions } from '@veilpay/sdk'
import { useState } from 'preact/hooks'
import {
  FIELD_LABELS,
  type Field,
  type Layout,
  loadRules,
  maxFileBytes,
  type Outline,
  outlineOf,
} from '../../payroll/rules.ts'
import { useTask } from '../../ui/hooks.ts'

const REQUIRED: Field[] = ['address', 'salary', 'bonus']

const ENCODINGS = {
  'utf-8': 'UTF-8',
  'windows-1252': 'Windows, Western',
  'windows-1250': 'Windows, Central European',
  'windows-1257': 'Windows, Baltic',
  'windows-1251': 'Windows, Cyrillic',
  'windows-1253': 'Windows, Greek',
  'windows-1254': 'Windows, Turkish',
  'windows-1255': 'Windows, Hebrew',
  'windows-1256': 'Windows, Arabic',
  'windows-1258': 'Windows, Vietnamese',
  'windows-874': 'Windows, Thai',
  macintosh: 'Macintosh',
  gbk: 'Simplified Chinese',
  big5: 'Traditional Chinese',
  shift_jis: 'Japanese',
  'euc-kr': 'Korean',
}

type Chosen = { fileName: string; bytes: Uint8Array; layout: Layout; outline: Outline }

/** The task of reviewing a file. It starts over whenever the user says more about the file. */
export function useFileReview<Plan>(
  review: (
    bytes: Uint8Array,
    layout: Layout,
    options: Required<Pick<WaitOptions, 'signal' | 'onProgress'>>,
  ) => Promise<Plan>,
) {
  const task = useTask<Plan & { fileName: string }, Progress>()
  const [chosen, setChosen] = useState<Chosen>()
  const start = (
    fileName: string,
    read: (signal: AbortSignal) => Promise<Uint8Array>,
    layout: Layout,
  ) =>
    task.start(async (onProgress, signal) => {
      await loadRules()
      const bytes = await read(signal)
      signal.throwIfAborted()
      setChosen({ fileName, bytes, layout, outline: outlineOf(bytes, layout) })
      return { ...(await review(bytes, layout, { onProgress, signal })), fileName }
    })
  const relayout = (layout: Layout) =>
    chosen && start(chosen.fileName, async () => chosen.bytes, layout)
  return {
    ...task,
    chosen,
    pick(file: File) {
      setChosen(undefined)
      // One byte too many is enough for the rules to refuse it.
      const read = async () =>
        new Uint8Array(
          await (file.size > maxFileBytes()
            ? file.slice(0, maxFileBytes() + 1)
            : file
          ).arrayBuffer(),
        )
      start(file.name, read, {})
    },
    relayout,
    /** `first` changes something that the review depends on. */
    again: (first?: (signal: AbortSignal) => Promise<unknown>) =>
      chosen &&
      start(
        chosen.fileName,
        async (signal) => {
          await first?.(signal)
          return chosen.bytes
        },
        chosen.layout,
      ),
    reset() {
      setChosen(undefined)
      task.reset()
    },
  }
}

export function FilePicker(props: {
  label: string
  columns: string
  onPick: (file: File) => void
}) {
  const pick = ({ currentTarget: input }: { currentTarget: HTMLInputElement }) => {
    const [file] = input.files ?? []
    if (file) props.onPick(file)
    // Or choosing the same file again, once it is corrected, would do nothing.
    input.value = ''
  }
  return (
    <label class="drop">
      <strong>{props.label}</strong>
      <span class="muted">CSV or .xlsx, with {props.columns}. The file stays on this device.</span>
      <input type="file" accept=".csv,.tsv,.txt,.xlsx" onChange={pick} />
    </label>
  )
}

type MappingProps = {
  chosen?: Chosen
  fields: Field[]
  isRefused: boolean
  onChange: (layout: Layout) => void
}

export function Mapping({ chosen, fields, isRefused, onChange }: MappingProps) {
  if (!chosen) return null
  const { layout, outline } = chosen
  const { sheets, header, columns } = outline
  if (sheets.length + header.length === 0) return null
  const required = REQUIRED.filter(
    (it) =>
      fields.includes(it) &&
      (it !== 'bonus' || columns.net === undefined) &&
      (it !== 'address' || columns.staff_number === undefined),
  )
  const mayHelp =
    outline.has_lost_letters ||
    sheets.length > 1 ||
    required.some((it) => columns[it] === undefined)
  const choose = (field: Field, column: string) =>
    onChange({
      ...layout,
      columns: { ...layout.columns, [field]: column },
      ignore: layout.ignore?.filter((it) => it !== column) ?? [],
    })
  return (
    <details open={(isRefused && mayHelp) || Object.keys(layout).length > 0}>
      <summary>How the file is read</summary>
      <div class="fields">
        {sheets.length > 1 && (
          <label class="stack tight muted">
            Sheet
            <select
              value={layout.sheet ?? ''}
              onChange={(event) => onChange({ sheet: event.currentTarget.value })}
            >
              <option value="" disabled>
                Choose…
              </option>
              {sheets.map((name) => (
                <option key={name} value={name}>
                  {name}
                </option>
              ))}
            </select>
          </label>
        )}
        {(outline.has_lost_letters || layout.encoding) && (
          <label class="stack tight muted">
            Encoding
            <select
              value={layout.encoding ?? 'utf-8'}
              onChange={(event) => onChange({ ...layout, encoding: event.currentTarget.value })}
            >
              {Object.entries(ENCODINGS).map(([name, label]) => (
                <option key={name} value={name}>
                  {label}
                </option>
              ))}
            </select>
          </label>
        )}
        {header.length > 0 &&
          fields.map((field) => (
            <label key={field} class="stack tight muted">
              {FIELD_LABELS[field]} is in
              <select
                value={columns[field] === undefined ? '' : `#${columns[field] + 1}`}
                onChange={(event) => choose(field, event.currentTarget.value)}
              >
                <option value="" disabled={required.includes(field)}>
                  {required.includes(field) ? 'Choose…' : 'No column'}
                </option>
                {[...header.entries()].map(([i, name]) => (
                  <option key={i} value={`#${i + 1}`}>
                    {name || `Column ${i + 1}`}
                  </option>
                ))}
              </select>
            </label>
          ))}
      </div>
      {header.length > 0 && fields.includes('bonus') && (
        <label class="choice">
          <input
            type="checkbox"
            checked={layout.add_up ?? false}
            onChange={(event) => onChange({ ...layout, add_up: event.currentTarget.checked })}
          />
          Add up the bonuses of a worker who has several lines.
        </label>
      )}
    </details>
  )
}
