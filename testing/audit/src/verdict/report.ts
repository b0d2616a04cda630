/** Prints how much a record covers, its violations, and whether doctored copies of it are caught. */

import type { RunRecord } from '../record.ts'
import type { Class } from '../stream.ts'
import { CHECKS, type CheckName, violations } from './checks.ts'
import { FORGERIES, LEDGER_FORGERIES } from './forgeries.ts'
import { type Reference, replay } from './reference.ts'

const SHOWN = 4

function coverage(record: RunRecord, { counts, requests, roots, classOf }: Reference) {
  const { reads, faults, inclusions, releases, sharedWants } = record
  const waitsMs = reads.flatMap(({ values, startMs, endMs = 0 }) =>
    values ? [endMs - startMs] : [],
  )
  const refused = inclusions.filter(({ request }) => !requests.has(request))
  const distinct = (seen: typeof inclusions) => new Set(seen.map(({ request }) => request)).size
  const opened = (name: Class) =>
    reads.filter(({ values, handles }) => values && handles.every((it) => classOf(it) === name))
      .length
  return {
    ...counts,
    blocks: record.blocks.length,
    checkpoints: roots.size,
    requestsSent: Object.keys(record.requests).length,
    requestsAllowed: requests.size,
    refusedRequestsPursued: distinct(refused),
    ofThoseAllowedOnAFork: distinct(refused.filter(({ allowed }) => allowed)),
    sharedWants: sharedWants.length,
    ofThoseNeverTaken: sharedWants.filter(({ request }) => !requests.has(request)).length,
    readsOpened: waitsMs.length,
    ofThosePayslips: opened('awaited'),
    ofThoseBestEffort: opened('best_effort'),
    publicValues: reads.filter(({ signatures }) => signatures).length,
    longestWaitS: Math.round(Math.max(...waitsMs) / 1000),
    sharesSeen: releases.length,
    ofThoseGivenDirectly: releases.filter(({ way }) => way === 'direct').length,
    ofThoseInLaterEpochs: releases.filter(({ epoch }) => epoch > 0).length,
    votesSampled: record.votes.length,
    badClaims: record.badClaims.length,
    nodeFaults: faults.reduce((count, { nodes }) => count + nodes.length, 0),
    reorganizations: faults.filter(({ what }) => what.startsWith('reorganization')).length,
    brokenStreams: record.breaks.length,
    returnsChecked: record.returns.length,
    firstReplies: record.firstReplies.length,
    tamperedReplies: record.tamperedReplies,
    liars: new Set(record.liars).size,
    liarsNamed: new Set(record.accused).size,
  }
}

/** Returns whether the run passed. */
export async function report(record: RunRecord): Promise<boolean> {
  const reference = replay(record)
  console.log(`\nSeed ${record.seed}, commit ${record.commit}`, coverage(record, reference))

  const counts = new Map<CheckName, number>()
  for (const name of Object.keys(CHECKS) as CheckName[]) {
    const found = await violations(name, record, reference)
    counts.set(name, found.length)
    console.log(`${name.padEnd(16)} ${found.length === 0 ? 'kept' : `${found.length} VIOLATIONS`}`)
    for (const violation of found.slice(0, SHOWN)) console.log(`    ${violation}`)
  }

  let missed = 0
  const forgeries = [...FORGERIES, ...LEDGER_FORGERIES]
  for (const forgery of forgeries) {
    const [name, what, doctor] = forgery
    const isOfLedger = LEDGER_FORGERIES.includes(forgery)
    const copy = { ...structuredClone({ ...record, logs: [] }), logs: [...record.logs] }
    const isCaught = async () => {
      doctor(copy, reference)
      const found = await violations(name, copy, isOfLedger ? replay(copy) : reference)
      return found.length > (counts.get(name) ?? 0)
    }
    if (await isCaught().catch(() => false)) continue
    console.log(`MISSED by ${name}: ${what}`)
    missed++
  }
  console.log(`${forgeries.length - missed} of ${forgeries.length} doctored records were caught`)

  const passed = missed === 0 && [...counts.values()].every((count) => count === 0)
  console.log(`Seed ${record.seed} ${passed ? 'passed' : 'FAILED'}`)
  return passed
}
