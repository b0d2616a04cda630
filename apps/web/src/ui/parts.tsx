/** The small parts that every page is made of. Their looks are in styles/parts.css. */

import type { ComponentChildren } from 'preact'
import { explain } from '../explain.ts'

export type Tone = 'good' | 'warn' | 'bad' | 'info' | 'idle'

type Parent = { children?: ComponentChildren }

export function Card(props: Parent & { title: string; aside?: ComponentChildren }) {
  return (
    <section class="card" aria-label={props.title}>
      <header class="row apart">
        <h2>{props.title}</h2>
        {props.aside}
      </header>
      {props.children}
    </section>
  )
}

export function Badge({ tone, children }: Parent & { tone: Tone }) {
  return <span class={`badge ${tone}`}>{children}</span>
}

export function Notice({ tone, children }: Parent & { tone: Tone }) {
  return (
    <div class={`notice ${tone}`} role={tone === 'bad' ? 'alert' : 'status'}>
      {children}
    </div>
  )
}

export function Failure({ error }: { error: unknown }) {
  return error ? <Notice tone="bad">{explain(error)}</Notice> : null
}

export function Avatar({ name, tone = 'good' }: { name: string; tone?: Tone }) {
  const initials = name.startsWith('0x') ? name.slice(2, 4) : name.replace(/\P{Lu}/gu, '') || name
  return (
    <span class={`avatar ${tone}`} aria-hidden="true">
      {initials.slice(0, 2).toUpperCase()}
    </span>
  )
}

/** A bar of coloured parts, each a share of `total`. It repeats what the text beside it says. */
export function Meter({ total, parts }: { total: number; parts: [Tone, number][] }) {
  return (
    <div class="meter" aria-hidden="true">
      {parts.map(([tone, size]) => (
        <span key={tone} class={tone} style={{ width: `${(100 * size) / (total || 1)}%` }} />
      ))}
    </div>
  )
}

/** Steps before `current` are done; `detail` says what the current one waits for. */
export function Steps(props: { steps: readonly string[]; current: number; detail?: string }) {
  return (
    <ol class="steps" aria-live="polite">
      {props.steps.map((step, i) => (
        <li
          key={step}
          class={i < props.current ? 'done' : undefined}
          aria-current={i === props.current ? 'step' : undefined}
        >
          <span>{step}</span>
          {i === props.current && props.detail && <span class="muted">{props.detail}</span>}
        </li>
      ))}
    </ol>
  )
}
