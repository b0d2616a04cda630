import { formatCount, plural } from '../format.ts'
import { Card, type Tone } from '../ui/parts.tsx'
import { Chart, type Series } from './Chart.tsx'
import type { Snapshot } from './overview.ts'

const formatSeconds = (seconds: number) => `${Number(seconds.toFixed(1))} s`

/** The three figures that show whether the network keeps up, each over time. */
export function Trends({ history, now }: { history: Snapshot[]; now: Snapshot }) {
  const series = (name: string, tone: Tone, of: (at: Snapshot) => number | undefined): Series => ({
    name,
    tone,
    points: history.flatMap((snapshot) => {
      const value = of(snapshot)
      return value === undefined ? [] : [[snapshot.atMs, value]]
    }),
  })
  const reorganized = history.filter(({ reorgs }, i) => reorgs > (history[i - 1]?.reorgs ?? reorgs))
  const axis = {
    fromMs: history[0]?.atMs ?? now.atMs,
    toMs: now.atMs,
    marksMs: reorganized.map(({ atMs }) => atMs),
  }

  return (
    <div class="thirds">
      <Card title="Operations a second">
        <Headline figure={formatCount(now.operationsPerS)} note="on the median operator" />
        <Chart
          {...axis}
          format={formatCount}
          series={[series('Operations a second', 'good', (at) => at.operationsPerS)]}
        />
      </Card>
      <Card title="Backlog">
        <Headline
          figure={formatCount(now.backlog)}
          note={`operations, ${plural(now.openRequests, 'open request')}`}
        />
        <Chart
          {...axis}
          format={formatCount}
          series={[series('Backlog', 'warn', (at) => at.backlog)]}
        />
      </Card>
      <Card title="Wait for a decryption">
        <Headline
          figure={now.waitS ? formatSeconds(now.waitS.p99) : '–'}
          note={
            now.waitS ? `at p99, median ${formatSeconds(now.waitS.p50)}` : 'none in the last minute'
          }
        />
        <Chart
          {...axis}
          format={formatSeconds}
          series={[
            series('p99', 'info', (at) => at.waitS?.p99),
            series('p50', 'idle', (at) => at.waitS?.p50),
          ]}
        />
      </Card>
    </div>
  )
}

function Headline({ figure, note }: { figure: string; note: string }) {
  return (
    <p>
      <span class="figure">{figure}</span> <span class="muted">{note}</span>
    </p>
  )
}
