import type { ComponentChildren } from 'preact'
import { useState } from 'preact/hooks'

/** A tab that was opened lives on out of sight, so that a look at another stops no job. */
export function Tabs({ tabs }: { tabs: Record<string, ComponentChildren> }) {
  const names = Object.keys(tabs)
  const [chosen, setChosen] = useState(names[0])
  const [opened] = useState(new Set<string | undefined>())
  opened.add(chosen)
  return (
    <>
      <nav class="tabs" aria-label="Parts of this page">
        {names.map((name) => (
          <button
            key={name}
            type="button"
            aria-current={name === chosen}
            onClick={() => setChosen(name)}
          >
            {name}
          </button>
        ))}
      </nav>
      {names.map((name) => (
        <div key={name} hidden={name !== chosen}>
          {opened.has(name) && tabs[name]}
        </div>
      ))}
    </>
  )
}
