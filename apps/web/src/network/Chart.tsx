import type { Tone } from '../ui/parts.tsx'

export type Series = { name: string; tone: Tone; points: [atMs: number, value: number][] }

const WIDTH = 300
const HEIGHT = 100
const SHORTEST_SPAN_MS = 30_000

/** The next of 1, 2, 5, 10, 20, ... so that the scale changes seldom. */
function roundUp(value: number): number {
  const decade = 10 ** Math.floor(Math.log10(Math.max(value, 1)))
  return ([1, 2, 5].find((step) => step * decade >= value) ?? 10) * decade
}

type Props = {
  series: Series[]
  fromMs: number
  toMs: number
  format: (value: number) => string
  /** Moments to mark with a dashed line. */
  marksMs: number[]
}

export function Chart({ series, fromMs, toMs, format, marksMs }: Props) {
  const spanMs = Math.max(toMs - fromMs, SHORTEST_SPAN_MS)
  const top = roundUp(Math.max(0, ...series.flatMap(({ points }) => points.map(([, y]) => y))))
  const x = (atMs: number) => WIDTH * (1 - (toMs - atMs) / spanMs)
  const y = (value: number) => HEIGHT * (1 - value / top)

  return (
    <figure class="chart">
      <span class="muted">{format(top)}</span>
      <svg viewBox={`0 0 ${WIDTH} ${HEIGHT}`} preserveAspectRatio="none" role="img">
        <title>{series.map(({ name }) => name).join(' and ')} over time</title>
        <path class="grid" d={[0, 0.5, 1].map((at) => `M0 ${at * HEIGHT}H${WIDTH}`).join('')} />
        {series.map(({ name, tone, points }) => {
          const [first, last] = [points[0], points.at(-1)]
          if (!first || !last) return null
          const line = points.map(([atMs, value]) => `${x(atMs)},${y(value)}`).join(' ')
          return (
            <g key={name} class={tone}>
              <polygon points={`${x(first[0])},${HEIGHT} ${line} ${x(last[0])},${HEIGHT}`} />
              <polyline points={line} />
            </g>
          )
        })}
        <path class="mark" d={marksMs.map((atMs) => `M${x(atMs)} 0V${HEIGHT}`).join('')} />
      </svg>
      <figcaption class="row apart muted">
        <span>{Math.round(spanMs / 1000)} s ago</span>
        <span>now</span>
      </figcaption>
    </figure>
  )
}
