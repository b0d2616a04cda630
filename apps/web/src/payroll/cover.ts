/** Proving that one pay covers a worker's limit, as the first advance under its terms must. */

import { carryInputs, type Handle, type WaitOptions } from '@veilpay/sdk'
import { parseEventLogs } from 'viem'
import type { Session } from '../session.ts'
import { payrollAbi } from './abi.ts'
import { finalized, included, payrollOf, REFUSALS, refusalOf } from './contract.ts'

const WHOLE = 10_000
const SLACK_LIMBS = 6
/** No limb of the difference is larger, so two inputs hold its carries. */
const LIMB_BOUND = 1n << 18n

export type Cover = {
  salary: Handle
  limit: Handle
  salaryCents: bigint
  limitCents: bigint
  netRate: number
}

/** By how many micro-dollars the net salary exceeds the limit. If negative, nothing can be drawn. */
export const slackOf = ({ salaryCents, limitCents, netRate }: Cover) =>
  salaryCents * BigInt(netRate) - limitCents * BigInt(WHOLE)

/** The limbs of `salary * netRate - limit * WHOLE - slack`, as the cipher computes them. */
function limbsOf(cover: Cover): bigint[] {
  return Array.from({ length: SLACK_LIMBS }, (_, i) => {
    const byte = (value: bigint) => (value >> BigInt(8 * i)) & 0xffn
    const times = (value: bigint, k: number) =>
      byte(value) * BigInt(k & 0xff) + byte(value << 8n) * BigInt(k >> 8)
    const net = times(cover.salaryCents, cover.netRate)
    return net - times(cover.limitCents, WHOLE) - byte(slackOf(cover))
  })
}

/** Moves no money, so it is safe to repeat however it ends. */
export async function proveCover(session: Session, cover: Cover, options: WaitOptions) {
  const { address, firm: app, wallet } = session
  const { write } = payrollOf(session)
  const encrypt = async (values: bigint[], limbs: number) => {
    const encrypted = await Promise.all(
      values.map((value) => wallet.encryptInput({ app, value, limbs })),
    )
    const inputs = encrypted.map(({ input }) => input)
    // One that the network rejected would have the check publish something of the terms.
    await wallet.checkInputs({ app, limbs, inputs })
    return inputs
  }
  const [[slack = '0x'], carries] = await Promise.all([
    encrypt([slackOf(cover)], SLACK_LIMBS),
    encrypt(carryInputs(limbsOf(cover), LIMB_BOUND) ?? [], SLACK_LIMBS - 1),
  ])
  const { salary, limit, netRate } = cover
  const claim = { salary, limit, cover: { share: WHOLE, netRate } }
  const sent = await included(session, () =>
    write.claimCover([address, claim, '0x', slack, carries]),
  ).catch((error: Error) => {
    throw refusalOf(error.cause) === 'StaleTerms' ? new Error(REFUSALS.LimitNotCovered) : error
  })
  // A check that a reorganization dropped would be denied.
  const receipt = await finalized(session, sent)
  const [claimed] = parseEventLogs({ abi: payrollAbi, eventName: 'CoverClaimed', ...receipt })
  const verdicts = await wallet.judgeInputs(receipt)
  if (!claimed || verdicts.some(({ rejected }) => rejected))
    throw new Error(
      'The network rejected the proof of your limit. Nothing was drawn, so ask again.',
    )

  const { check } = claimed.args
  const { signatures } = await wallet.decryptPublic({
    handle: check,
    app: session.firm,
    ...options,
  })
  await included(session, () => write.confirmCover([check, signatures]))
}
