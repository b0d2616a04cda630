/**
 * How soon an answer may leave a key node. Each reads one ledger node, and a follower hears of finality after its
 * leader, so no one replica can time them all.
 */

import type { Heights, Release, RunRecord, Survey } from '../record.ts'
import { must } from '../util.ts'

/** Until `askedMs`, a ledger node had called no block above `block` final. */
type Bound = { askedMs: number; block: number }

/**
 * A block is committed once two of the three replicas have logged it, so nobody has called more final than the
 * higher ceiling of any two. A lone witness is taken at its word, since an answer must not pass for want of evidence.
 */
function ceilingOf(witnesses: Heights[]) {
  const ceilings = witnesses.map(({ ceiling }) => ceiling).sort((a, b) => a - b)
  return must(ceilings[1] ?? ceilings[0])
}

/** One bound on the replica in `seat` from each survey that any replica answered. */
function* surveyedBounds(surveys: Survey[], seat: number): Iterable<Bound> {
  let [failures, ceilingWhenLost] = [0, 0]
  for (const { askedMs, heights } of surveys.toSorted((a, b) => a.askedMs - b.askedMs)) {
    const [own, witnesses] = [heights[seat], heights.filter((it) => it !== null)]
    failures = own ? 0 : failures + 1
    if (witnesses.length === 0) continue
    const ceiling = ceilingOf(witnesses)
    // A leader may die with the call in hand, and commit one more block after the other two have replied.
    if (failures <= 1 || (failures === 2 && witnesses.length > 1)) ceilingWhenLost = ceiling
    // A replica that is gone learns nothing. Its key nodes are still not blamed for what another calls final.
    const limit =
      own?.finalized ?? Math.max(ceilingWhenLost, ...witnesses.map((it) => it.finalized))
    yield { askedMs, block: Math.min(limit, ceiling) }
  }
}

/** Gives the last moment at which the record shows that an answer's block was not final for its key node. */
export function earliestReleases({ network, finality, surveys, forged }: RunRecord) {
  const boundsBySeat = [...new Set(network.seats)].map((seat): Bound[] =>
    seat === 0
      ? finality.filter(({ node }) => node === 'ledger-0')
      : [...surveyedBounds(surveys, seat)],
  )
  const forgeries = new Map(forged.toReversed().map((it) => [`${it.request} ${it.keyNode}`, it]))
  const known = new Map<string, number>()
  return ({ request, keyNode, way, block = 0, ms }: Release) => {
    // An impostor answers only gateways, and as soon as its source has answered it.
    const forgery = way === 'either' ? forgeries.get(`${request} ${keyNode}`) : undefined
    const seat = must(network.seats[forgery && forgery.ms <= ms ? forgery.source : keyNode])
    const key = `${seat} ${block}`
    if (!known.has(key))
      known.set(
        key,
        must(boundsBySeat[seat]).findLast((bound) => bound.block < block)?.askedMs ?? 0,
      )
    return must(known.get(key))
  }
}
