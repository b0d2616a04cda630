/** The present state of each kind of node. */

import type { Network } from '@veilpay/sdk'
import { formatCount, plural } from '../format.ts'
import { usePoll } from '../ui/hooks.ts'
import { Badge, Card, type Tone } from '../ui/parts.tsx'
import type { Health, Operator, Snapshot } from './overview.ts'

type Props = { network: Network; now: Snapshot }

const TONES: Record<Health, Tone> = {
  up: 'good',
  'catching up': 'warn',
  'cut off': 'bad',
  down: 'bad',
  lying: 'bad',
  'not voting': 'bad',
}
const OPERATOR_TROUBLES = {
  'catching up': 'Catching up',
  'cut off': 'No workers',
  down: 'Down',
  lying: 'Votes wrongly',
  'not voting': 'Its votes do not arrive',
}
/** Statuses are gathered at slightly different moments, so a block or two means nothing. */
const LAGGING_BLOCKS = 3
const REGISTRAR_POLL_MS = 4000

export const countUp = (nodes: Health[]) => nodes.filter((health) => health === 'up').length

function Quorum({ nodes, needed }: { nodes: Health[]; needed: number }) {
  const up = countUp(nodes)
  const tone = up < needed ? 'bad' : up === needed ? 'warn' : 'good'
  return (
    <Badge tone={tone}>
      {up} of {nodes.length} up, {needed} needed
    </Badge>
  )
}

function Nodes({ kind, nodes }: { kind: string; nodes: Health[] }) {
  return (
    <ul class="nodes">
      {[...nodes.entries()].map(([index, health]) => (
        <li key={index} class={`badge ${TONES[health]}`} title={`${kind} ${index} is ${health}`}>
          {kind} {index}: {health}
        </li>
      ))}
    </ul>
  )
}

function OperatorTile(operator: Operator) {
  const { index, address, health, blocksBehind, backlog, disagreements, marks } = operator
  const isLagging = (blocksBehind ?? 0) >= LAGGING_BLOCKS
  const tone = disagreements > 0 ? 'bad' : isLagging ? 'warn' : TONES[health]
  return (
    <li class={tone} title={address} aria-label={`Operator ${index}`}>
      <strong>Operator {index}</strong>
      {health !== 'up' && <span class="flag">{OPERATOR_TROUBLES[health]}</span>}
      {health === 'up' && (
        <span class={isLagging ? 'flag' : undefined}>
          {isLagging ? `${plural(blocksBehind ?? 0, 'block')} behind` : 'In step'}
          {backlog ? `, ${formatCount(backlog)} to do` : ''}
        </span>
      )}
      {disagreements > 0 && <span class="flag">{plural(disagreements, 'wrong vote')}</span>}
      {marks > 0 && <span class="flag">Marked by {plural(marks, 'key node')}</span>}
    </li>
  )
}

export function OperatorsCard({ network, now: { operators, operatorQuorum, spares } }: Props) {
  const nodes = operators.map(({ health }) => health)
  return (
    <Card
      title="Operators"
      aside={<Quorum nodes={nodes} needed={operatorQuorum || network.operatorQuorum} />}
    >
      <ul class="tiles">
        {operators.map((operator) => (
          <OperatorTile key={operator.index} {...operator} />
        ))}
      </ul>
      <div class="row apart">
        <h3>Spares</h3>
        {spares.length === 0 && (
          <span class="muted">None, so only a person can replace an operator.</span>
        )}
        <ul class="nodes">
          {spares.map(({ address, ready }, place) => (
            <li key={address} class={`badge ${ready ? 'good' : 'warn'}`} title={address}>
              Spare {place}: {ready ? 'ready' : 'not ready'}
            </li>
          ))}
        </ul>
      </div>
      {operators.every(({ disagreements }) => disagreements === 0) && (
        <p class="muted">No operator has signed a vote that disagrees with the quorum.</p>
      )}
    </Card>
  )
}

/** No gateway speaks for it, and a page may learn only whether it answers. */
function Registrar({ url }: { url: string }) {
  const ask = () =>
    fetch(`${url}/healthz`, {
      mode: 'no-cors',
      cache: 'no-store',
      signal: AbortSignal.timeout(REGISTRAR_POLL_MS),
    }).then(
      () => true,
      () => false,
    )
  const answers = usePoll(ask, REGISTRAR_POLL_MS, [url]).data
  if (answers === undefined) return <Badge tone="idle">Asking…</Badge>
  return answers ? (
    <Badge tone="good">Answers</Badge>
  ) : (
    <Badge tone="bad">Silent: new firms get no quota</Badge>
  )
}

export function KeyNodesCard({ network, now }: Props) {
  return (
    <Card
      title="Key nodes"
      aside={<Quorum nodes={now.keyNodes} needed={now.keyThreshold || network.keyThreshold} />}
    >
      <Nodes kind="Key node" nodes={now.keyNodes} />
      <div class="row apart">
        <h3>Gateways</h3>
        <Nodes kind="Gateway" nodes={now.gateways} />
      </div>
      {network.registrarUrl && (
        <div class="row apart">
          <h3>Registrar</h3>
          <Registrar url={network.registrarUrl} />
        </div>
      )}
    </Card>
  )
}

export function LedgerCard({ now }: { now: Snapshot }) {
  const lastReorg = now.reorgs > 0 ? `, the last of ${plural(now.lastReorgDepth, 'block')}` : ''
  const lines = [
    ['Newest block', formatCount(now.head)],
    ['Final through', formatCount(now.finalized)],
    ['Checkpoints final through', formatCount(now.recordedThrough)],
    ['Reorganizations', formatCount(now.reorgs) + lastReorg],
  ]
  return (
    <Card title="Ledger">
      <table>
        <tbody>
          {lines.map(([label, value]) => (
            <tr key={label}>
              <th scope="row">{label}</th>
              <td>{value}</td>
            </tr>
          ))}
        </tbody>
      </table>
    </Card>
  )
}
