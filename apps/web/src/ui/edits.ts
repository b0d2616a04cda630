import { useState } from 'preact/hooks'

/**
 * Fields that show the ledger's values. Only what was typed is kept, and only until it is sent, so
 * a form never puts back a value that somebody has changed since.
 */
export function useEdits(shown: readonly string[]) {
  const [edits, setEdits] = useState<(string | undefined)[]>([])
  const over = (present: readonly string[]) => present.map((it, i) => edits[i] ?? it)
  const values = over(shown)
  return {
    values,
    over,
    isEdited: edits.some((it) => it !== undefined),
    onInput: (next: string[]) =>
      setEdits((now) => next.map((it, i) => (it === values[i] ? now[i] : it))),
    /** Keeps whatever was typed since. */
    forget: () => setEdits((now) => now.map((it, i) => (it === edits[i] ? undefined : it))),
  }
}
