import type { ComponentChildren } from 'preact'
import { useMemo, useState } from 'preact/hooks'
import { formatCount } from '../format.ts'

const PAGE_SIZE = 10

type Props<Item> = {
  items: Item[]
  /** What a search looks through. */
  textOf: (item: Item) => string
  label: string
  children: (item: Item) => ComponentChildren
}

/** Capitals and accents do not count. */
const folded = (text: string) => text.toLowerCase().normalize('NFD').replace(/\p{M}/gu, '')

/** A list of any length. A search finds any parts of a name or an address, and so `0x12ab…cd34` too. */
export function Paged<Item>({ items, textOf, label, children }: Props<Item>) {
  const [{ query, page }, setView] = useState({ query: '', page: 0 })
  const found = useMemo(() => {
    const parts = folded(query)
      .split(/[\s….]+/)
      .filter(Boolean)
    const matches = (text: string) => parts.every((part) => text.includes(part))
    return parts.length === 0 ? items : items.filter((item) => matches(folded(textOf(item))))
  }, [items, query])
  const lastPage = Math.max(Math.ceil(found.length / PAGE_SIZE) - 1, 0)
  const current = Math.min(page, lastPage)
  const first = current * PAGE_SIZE
  const shown = found.slice(first, first + PAGE_SIZE)
  const turn = (label: string, sign: string, page: number) => (
    <button
      type="button"
      aria-label={label}
      disabled={page < 0 || page > lastPage || page === current}
      onClick={() => setView({ query, page })}
    >
      {sign}
    </button>
  )

  return (
    <>
      {(items.length > PAGE_SIZE || query) && (
        <input
          type="search"
          aria-label={label}
          placeholder={label}
          spellcheck={false}
          value={query}
          onInput={(event) => setView({ query: event.currentTarget.value, page: 0 })}
        />
      )}
      <ul class="list compact">{shown.map(children)}</ul>
      {query && found.length === 0 && <p class="muted">Nobody matches that.</p>}
      {lastPage > 0 && (
        <div class="row apart">
          <span class="muted" role="status">
            {formatCount(first + 1)}–{formatCount(first + shown.length)} of{' '}
            {formatCount(found.length)}
          </span>
          <div class="row tight">
            {turn('First page', '«', 0)}
            {turn('Previous page', '‹', current - 1)}
            {turn('Next page', '›', current + 1)}
            {turn('Last page', '»', lastPage)}
          </div>
        </div>
      )}
    </>
  )
}
