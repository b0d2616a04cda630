/** Finding the amounts that the network rejected, and whose they were. */

import type { BlockId, Handle } from '@veilpay/sdk'
import { isAddressEqual, parseEventLogs, type TransactionReceipt } from 'viem'
import type { Session } from '../session.ts'
import { payrollAbi } from './abi.ts'
import { paidAsZero } from './terms.ts'

const REJECTED = 'The network rejected these amounts, and counts each as $0.00.'
const UNCHECKED =
  'These payments are final, but their salaries could not be checked, and may have counted as $0.00. Each has been replaced, and the ledger no longer shows the old one.'
const ASK = 'ask whether the payslip'

/** A sentence for each rejected amount of one transaction. */
export async function rejectionsOf(
  { wallet, firm }: Session,
  { logs }: TransactionReceipt,
): Promise<string[]> {
  const verdicts = await wallet.judgeInputs({ logs })
  const found = new Set<string>()
  // The contract takes inputs in the order of its events, and only a limit may be left out.
  const take = (sentence: string, handle?: Handle) => {
    if (handle && verdicts[0]?.handle !== handle) return
    if (verdicts.shift()?.rejected) found.add(sentence)
  }
  const ours = logs.filter(({ address }) => isAddressEqual(address, firm))
  for (const { eventName, args } of parseEventLogs({ abi: payrollAbi, logs: ours })) {
    if (eventName === 'Hired') {
      take(`The salary of ${args.worker}: set it again before the next pay.`)
      take(`The credit limit of ${args.worker}: set it again.`, args.limit)
    }
    if (eventName === 'Paid') {
      const advice = `run ${args.run} paid the salary alone, so add it to the next run`
      take(`The bonus of ${args.worker}: ${advice}.`)
    }
    if (eventName === 'AdvanceRequested') {
      for (const _part of ['draw', 'remainder'])
        take(`The advance of ${args.worker}: nothing was drawn, so ask again.`)
    }
  }
  return [...found]
}

/** A sentence for each salary that a run paid as zero in a final block, or may have. */
export async function salariesPaidAsZero(
  session: Session,
  tip: BlockId,
  block: bigint,
  run: number,
) {
  const { rejected, unchecked } = await paidAsZero(session, tip, block, (it) => it.run === run)
  const advice = `run ${run} paid the bonus alone, so make up for it`
  return [
    ...rejected.map(({ worker }) => `The salary of ${worker}: ${advice}.`),
    ...unchecked.map(({ worker }) => `The salary of ${worker}: ${ASK} of run ${run} shows it.`),
  ]
}

export function refuseAny(sentences: string[], ending = '') {
  if (sentences.length === 0) return
  const lines = [REJECTED, UNCHECKED].flatMap((heading) => {
    const own = sentences.filter((it) => it.includes(ASK) === (heading === UNCHECKED))
    return own.length > 0 ? [heading, ...own] : []
  })
  throw new Error([...lines, ending].join('\n').trim())
}
