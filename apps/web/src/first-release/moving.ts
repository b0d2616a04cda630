/** The old firm's part in a move. */

import { readNewest, uniqueSuffix } from '@veilpay/sdk'
import type { Predecessor, Steps, Watch } from '../firm/host.ts'
import { finalized, included, numberRuns, payrollOf } from '../payroll/contract.ts'
import type { Session } from '../session.ts'
import { followFirm, RUNS_LISTED } from './firm.ts'
import { periodNameOf, periodOf } from './periods.ts'

export const predecessorOf = (
  session: Session,
  { signal, stop }: Watch,
  onAsking: (steps: Steps) => void,
): Predecessor => ({
  async periods() {
    const { read } = payrollOf(session)
    const [[numbers, records], oldYear] = await readNewest(session.ledger, 'finalized', (at) =>
      Promise.all([read.recentRuns([RUNS_LISTED], at), read.lastRunOfOldYear(at)]),
    )
    const runs = numberRuns(numbers, records)
    const open = runs.find((it) => it.workersPaid < it.size && !it.isAbandoned)
    if (open)
      throw new Error(
        `Run ${open.run} has paid only ${open.workersPaid} of its ${open.size} workers. Finish or abandon it on the command line first.`,
      )
    const firsts = runs.filter((it) => periodOf(it) === it.run)
    return Promise.all(
      firsts.map(async ({ run }) => ({
        run,
        name: await periodNameOf(session, run),
        is_of_this_year: run > oldYear,
      })),
    )
  },

  async openTreasury() {
    const { treasury, treasuryGrants: grants } = await followFirm(session)()
    return (await session.wallet.decrypt({ handles: [treasury], grants, signal }))[0]
  },

  async sendInOrder(calls) {
    const receipts = []
    for (const [done, data] of calls.entries()) {
      if (signal?.aborted || stop?.aborted) break
      onAsking({ done, total: calls.length })
      const transaction = { to: session.firm, data, dataSuffix: uniqueSuffix() }
      receipts.push(await included(session, () => session.wallet.sendTransaction(transaction)))
    }
    await Promise.all(receipts.map((it) => finalized(session, it)))
    for (const it of [signal, stop]) it?.throwIfAborted()
  },
})
