/** The check that stands between a firm's address, which may come from any link, and the pages. */

import { type App, UnverifiedAppError } from '@veilpay/sdk'
import type { Address, Hex } from 'viem'
import type { Site } from '../site.ts'

/** Filled in by vite.config.ts, from the compiled contract. */
declare const PAYROLL_CODE_HASH: Hex
declare const isPayroll: unique symbol

/** A payroll of this network. Its creator is its employer. */
export type GenuinePayroll = App & { readonly [isPayroll]: true }

export async function verifyPayroll({ ledger }: Site, address: Address): Promise<GenuinePayroll> {
  try {
    return (await ledger.verifyApp({ address, codeHash: PAYROLL_CODE_HASH })) as GenuinePayroll
  } catch (cause) {
    if (!(cause instanceof UnverifiedAppError)) throw cause
    const advice = 'Nothing was sent to it. Ask your employer for the right address.'
    throw new Error(`This address is not a genuine payroll of this network. ${advice}`, { cause })
  }
}
