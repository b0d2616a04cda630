import type { Network } from '@veilpay/sdk'
import { useMemo } from 'preact/hooks'
import { formatCount } from '../format.ts'
import { POLL_MS, type Site } from '../site.ts'
import { usePoll } from '../ui/hooks.ts'
import { Badge, Failure } from '../ui/parts.tsx'
import { countUp, KeyNodesCard, LedgerCard, OperatorsCard } from './Committees.tsx'
import { HandleCard, linkedHandle } from './HandleCard.tsx'
import { followOverview, lacksRegistrar, ledgerHealth, type Snapshot } from './overview.ts'
import { Trends } from './Trends.tsx'

export function NetworkPage({ site }: { site: Site }) {
  const { network } = site
  const read = useMemo(() => followOverview(network), [network])
  const { data: history, error } = usePoll(read, POLL_MS, [read])
  const now = history?.at(-1)
  // Whoever follows a payslip's link has come for that handle, and may be on a phone.
  const isLinked = linkedHandle() !== ''

  return (
    <>
      <header class="row apart">
        <div class="row">
          <h1>Network</h1>
          {history && now && !error && <Verdict network={network} history={history} now={now} />}
        </div>
        {now && <span class="muted">Block {formatCount(now.head)}</span>}
      </header>
      <Failure error={error} />
      {isLinked && <HandleCard site={site} />}
      {history && now && <Trends history={history} now={now} />}
      <div class="columns">
        {now && !error && (
          <div class="stack">
            <OperatorsCard network={network} now={now} />
            <LedgerCard now={now} />
          </div>
        )}
        <div class="stack">
          {now && !error && <KeyNodesCard network={network} now={now} />}
          {!isLinked && <HandleCard site={site} />}
        </div>
      </div>
    </>
  )
}

type VerdictProps = { network: Network; history: Snapshot[]; now: Snapshot }

function Verdict({ network, history, now }: VerdictProps) {
  const isRegistrarSilent = usePoll(() => lacksRegistrar(network), 5 * POLL_MS, [network]).data
  const ledger = ledgerHealth(history)
  if (ledger === 'stalled') return <Badge tone="bad">No new blocks: everything waits</Badge>
  const operators = now.operators.map(({ health }) => health)
  if (countUp(operators) < (now.operatorQuorum || network.operatorQuorum))
    return <Badge tone="bad">Too few operators: new results wait</Badge>
  if (countUp(now.keyNodes) < (now.keyThreshold || network.keyThreshold))
    return <Badge tone="bad">Too few key nodes: decryption waits</Badge>
  if (countUp(now.gateways) === 0)
    return <Badge tone="bad">No gateway is ready: decryption waits</Badge>
  if (ledger === 'unknown') return <Badge tone="idle">Waiting for the next block</Badge>
  const everyone = [...operators, ...now.keyNodes, ...now.gateways]
  if (countUp(everyone) < everyone.length)
    return <Badge tone="warn">Working, with nodes down</Badge>
  if (isRegistrarSilent)
    return <Badge tone="warn">The registrar is silent: workers without gas wait</Badge>
  return <Badge tone="good">All {everyone.length} nodes are up</Badge>
}
