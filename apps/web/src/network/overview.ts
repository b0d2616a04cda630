/** What gateways say of the network, turned into what the dashboard draws. For display only. */

import type { Network } from '@veilpay/sdk'

type Member<Status> = { index: number; address: string; up: boolean; status: Status | null }

type OperatorStatus = {
  ready: boolean
  head: number
  workers?: number
  recorded_through: number
  backlog: number
  evaluated: number
  adopted: number
  disagreements: Record<number, number>
}

export type Spare = { address: string; ready: boolean }

type KeyNodeStatus = {
  ready: boolean
  operators_up?: number
  /** By seat: `voting`, `unreached`, `silent` or `lying`. */
  operators?: string[]
  /** The seats that it would give to spares. */
  marked?: number[]
  spares?: Spare[]
  wrong_votes: number[]
}

type GatewayStatus = {
  ready: boolean
  head: number
  finalized: number
  reorgs: number
  last_reorg_depth: number
  open_requests: number
  key_nodes_up?: number
  key_nodes_reached?: number[]
  wait_s: { p50: number; p99: number } | null
}

/** The reply of `GET /v1/overview`. */
export type Overview = {
  operator_quorum?: number
  key_threshold?: number
  gateway: GatewayStatus
  operators: Member<OperatorStatus>[]
  key_nodes: Member<KeyNodeStatus>[]
  gateways: Member<GatewayStatus>[]
}

/** A node is cut off if it lacks workers, or streams to enough of the nodes that it reads from. */
export type Health = 'up' | 'catching up' | 'cut off' | 'down' | 'lying' | 'not voting'

export type Operator = {
  index: number
  address: string
  health: Health
  blocksBehind?: number
  backlog?: number
  /** Operations resolved since it started. */
  resolved?: number
  /** The most wrong votes or checkpoints of its that any one node has seen. */
  disagreements: number
  /** The key nodes that would give its seat to a spare, if they are more than may be bad. */
  marks: number
}

export type Snapshot = {
  atMs: number
  /** The gateway that told it. */
  source: number
  head: number
  /** When the head was last seen to rise, if it has since the page was opened. */
  grewAtMs?: number
  finalized: number
  recordedThrough: number
  operators: Operator[]
  spares: Spare[]
  /** A committee may have changed since the network file was made. Zero if the gateway does not say. */
  operatorQuorum: number
  keyThreshold: number
  keyNodes: Health[]
  gateways: Health[]
  reorgs: number
  lastReorgDepth: number
  operationsPerS: number
  backlog: number
  openRequests: number
  waitS?: { p50: number; p99: number }
}

const KEPT_MS = 5 * 60_000
/** Blocks bring work in bursts, and an overview is cached, so a rate is taken over several. */
const RATE_WINDOW_MS = 3000
const TIMEOUT_MS = 4000
/** Longer than an election, and than two blocks of Ethereum. */
const STALLED_AFTER_MS = 30_000

const median = (values: number[]) => values.toSorted((a, b) => a - b)[values.length >> 1] ?? 0

/** Gateways relay any JSON that a node gives as its status, so no field is used but through this. */
const figure = (field: unknown) =>
  typeof field === 'number' && field >= 0 && field <= Number.MAX_SAFE_INTEGER ? field : 0

const statuses = <Status>(members: Member<Status>[]) =>
  members.flatMap(({ status }) => (status ? [status] : []))

function healthOf(
  { up, status }: Member<{ ready: boolean }>,
  reached: unknown,
  needed = 1,
): Health {
  if (!up && !status) return 'down'
  if (status?.ready !== true) return 'catching up'
  return reached !== undefined && figure(reached) < figure(needed) ? 'cut off' : 'up'
}

/** What each key node says of the operators' votes, if it says anything. */
const rollOf = ({ status }: Member<KeyNodeStatus>) =>
  Array.isArray(status?.operators) && status.operators.length > 0 ? status.operators : undefined

const mayBeBad = ({ key_nodes, key_threshold }: Overview) =>
  Math.max(0, key_nodes.length - figure(key_threshold))

const listOf = <Item>(field: Item[] | undefined) => (Array.isArray(field) ? field : [])

/** It takes more key nodes than may be bad to say that an operator's votes are wrong, or do not come. */
function healthByVotes(overview: Overview, seat: number): Health {
  const said = overview.key_nodes.flatMap((node) => rollOf(node)?.[seat] ?? [])
  if (said.filter((word) => word === 'lying').length > mayBeBad(overview)) return 'lying'
  return said.filter((word) => word !== 'voting').length > mayBeBad(overview) ? 'not voting' : 'up'
}

function marksOf(overview: Overview, seat: number): number {
  const marking = statuses(overview.key_nodes).filter(({ marked }) => listOf(marked).includes(seat))
  return marking.length > mayBeBad(overview) ? marking.length : 0
}

/** Those that an honest key node must have named. One gets a seat only if a threshold find it ready. */
function sparesOf(overview: Overview): Spare[] {
  const lists = statuses(overview.key_nodes).map(({ spares }) => listOf<Spare | null>(spares))
  const named = new Set(lists.flat().flatMap((spare) => spare?.address ?? []))
  return [...named].flatMap((address) => {
    const said = lists.flatMap((list) => list.find((spare) => spare?.address === address) ?? [])
    const ready = said.filter((it) => it.ready === true).length >= figure(overview.key_threshold)
    return said.length > mayBeBad(overview) ? { address, ready } : []
  })
}

function operatorsOf(overview: Overview): Operator[] {
  const { operators, key_nodes, gateway } = overview
  const accusations: (Record<number, number> | undefined)[] = [
    ...statuses(operators).map(({ disagreements }) => disagreements),
    ...statuses(key_nodes).map(({ wrong_votes }) => wrong_votes),
  ]
  return operators.map((member) => {
    const { index, address, status } = member
    const health = healthOf(member, status?.workers)
    return {
      index,
      address,
      health: health === 'up' ? healthByVotes(overview, index) : health,
      disagreements: Math.max(0, ...accusations.map((counts) => figure(counts?.[index]))),
      marks: marksOf(overview, index),
      ...(status && {
        blocksBehind: Math.max(0, figure(gateway.head) - figure(status.head)),
        backlog: figure(status.backlog),
        resolved: figure(status.evaluated) + figure(status.adopted),
      }),
    }
  })
}

function rateSince(earlier: Snapshot | undefined, operators: Operator[], atMs: number): number {
  if (!earlier) return 0
  const gains = operators.flatMap(({ index, resolved }) => {
    const before = earlier.operators[index]?.resolved
    // A restart sets an operator's count back.
    return resolved !== undefined && before !== undefined && resolved >= before
      ? resolved - before
      : []
  })
  return (1000 * median(gains)) / Math.max(atMs - earlier.atMs, 1)
}

/** A head is held only against the same gateway's, since another may be behind, or may overstate its own. */
function lastGrowth(
  history: Snapshot[],
  { atMs, source, head }: Pick<Snapshot, 'atMs' | 'source' | 'head'>,
) {
  const own = history.filter((past) => past.source === source)
  const [before, last] = [history.at(-1), own.at(-1)]
  if (!last || own.some((past) => past.head >= head)) return before?.grewAtMs
  // If others were asked in between, the rise may be as old as this gateway's last word.
  return last === before ? atMs : Math.max(last.atMs, before?.grewAtMs ?? 0)
}

/** Figures for the whole network are medians, which a few bad operators cannot move. */
export function extend(
  history: Snapshot[],
  overview: Overview,
  atMs: number,
  source = 0,
): Snapshot[] {
  const operators = operatorsOf(overview)
  const gateways = statuses(overview.gateways)
  const waits = gateways.flatMap(({ wait_s }) =>
    wait_s ? { p50: figure(wait_s.p50), p99: figure(wait_s.p99) } : [],
  )
  const earlier = history.findLast((past) => past.atMs <= atMs - RATE_WINDOW_MS) ?? history[0]
  const head = figure(overview.gateway.head)
  // A key node is not blamed for lacking votes that nobody gets.
  const operatorsUp = operators.filter(({ health }) => health === 'up').length
  const votesNeeded = Math.min(figure(overview.operator_quorum), operatorsUp)
  const keyNodes = overview.key_nodes.map((node) => {
    const health = healthOf(node, node.status?.operators_up, overview.operator_quorum)
    const voting = rollOf(node)?.filter((word) => word === 'voting').length
    return health === 'up' ? healthOf(node, voting, votesNeeded) : health
  })
  // A stream stays open to a key node that can answer nothing new.
  const usefulStreams = (status?: GatewayStatus | null) => {
    const reached = status?.key_nodes_reached
    if (!Array.isArray(reached)) return status?.key_nodes_up
    return keyNodes.filter((health, index) => health === 'up' && reached.includes(index)).length
  }
  const snapshot: Snapshot = {
    atMs,
    source,
    head,
    grewAtMs: lastGrowth(history, { atMs, source, head }),
    finalized: figure(overview.gateway.finalized),
    recordedThrough: median(
      statuses(overview.operators).map((status) => figure(status.recorded_through)),
    ),
    operators,
    spares: sparesOf(overview),
    operatorQuorum: figure(overview.operator_quorum),
    keyThreshold: figure(overview.key_threshold),
    keyNodes,
    gateways: overview.gateways.map((node) =>
      healthOf(node, usefulStreams(node.status), overview.key_threshold),
    ),
    reorgs: figure(overview.gateway.reorgs),
    lastReorgDepth: figure(overview.gateway.last_reorg_depth),
    operationsPerS: rateSince(earlier, operators, atMs),
    backlog: median(operators.flatMap(({ backlog }) => backlog ?? [])),
    openRequests: gateways.reduce((sum, { open_requests }) => sum + figure(open_requests), 0),
    waitS: waits.toSorted((a, b) => b.p99 - a.p99)[0],
  }
  return [...history.filter((past) => past.atMs > atMs - KEPT_MS), snapshot]
}

/** Nodes can be up and have nothing to follow, so only a new block shows that the ledger works. */
export function ledgerHealth(history: Snapshot[]): 'growing' | 'stalled' | 'unknown' {
  const [first, now] = [history[0], history.at(-1)]
  if (!first || !now) return 'unknown'
  if (now.atMs - (now.grewAtMs ?? first.atMs) > STALLED_AFTER_MS) return 'stalled'
  return now.grewAtMs === undefined ? 'unknown' : 'growing'
}

/** No gateway speaks to the registrar, so the page asks it. A refusal of the method is an answer too. */
export async function lacksRegistrar({ registrarUrl }: Network): Promise<boolean> {
  if (!registrarUrl) return false
  const signal = AbortSignal.timeout(TIMEOUT_MS)
  return fetch(`${registrarUrl}/v1/relay`, { method: 'HEAD', redirect: 'error', signal }).then(
    ({ status }) => status >= 500,
    () => true,
  )
}

/** Returns a function that asks for the next snapshot, and gives the last five minutes' worth. */
export function followOverview({ gateways }: Network): () => Promise<Snapshot[]> {
  let history: Snapshot[] = []
  let preferred = 0
  return async () => {
    for (let tries = 0; tries < gateways.length; tries++) {
      try {
        const response = await fetch(`${gateways[preferred]?.url}/v1/overview`, {
          redirect: 'error',
          signal: AbortSignal.timeout(TIMEOUT_MS),
        })
        history = extend(history, await response.json(), Date.now(), preferred)
        // It may be only this gateway that has lost the ledger.
        if (ledgerHealth(history) === 'stalled') preferred = (preferred + 1) % gateways.length
        return history
      } catch {
        preferred = (preferred + 1) % gateways.length
      }
    }
    throw new Error(
      "No gateway is answering, so nothing can be opened, and no node's state is known.",
    )
  }
}
