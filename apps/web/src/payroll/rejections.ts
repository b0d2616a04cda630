/** Finding the amounts that the network rejected, and whose they were. */

import type { Handle } from '@veilpay/sdk'
import { isAddressEqual, parseEventLogs, type TransactionReceipt } from 'viem'
import type { Session } from '../session.ts'
import { payrollAbi } from './abi.ts'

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

export function refuseAny(rejections: string[], ending = '') {
  if (rejections.length === 0) return
  const heading = 'The network rejected these amounts, and counts each as $0.00.'
  throw new Error([heading, ...rejections, ending].join('\n').trim())
}
