/**
 * The evidence, on the ledger, of which file a run is paid from. A plain hash would let anyone try
 * guesses of the bonuses, so it is keyed by a signature of the employer. The command line makes the
 * same fingerprints, and `vectors/payroll.json` holds both to that.
 */

import { type Address, concat, type Hex, keccak256, slice, toHex } from 'viem'
import type { Row } from './rules.ts'

const FINGERPRINT_BYTES = 16
/** These depend on the key alone. They tell "another file" from "another key, so nobody can say". */
const KEY_CHECK_BYTES = 4

export type PayFile = { fingerprint: Hex; size: number }

export type FingerprintKey = ReturnType<typeof fingerprintKey>

/** What the employer signs. The signature is a secret, and never leaves the page's memory. */
export const keyRequest = (chainId: number, firm: Address) =>
  ({
    domain: { name: 'Veilpay Payroll', version: '1', chainId, verifyingContract: firm },
    types: { PayFileKey: [{ name: 'purpose', type: 'string' }] },
    primaryType: 'PayFileKey',
    message: {
      purpose: "Recognize this firm's pay files. Sign this only on a payroll page that you trust.",
    },
  }) as const

export function fingerprintKey(signature: Hex) {
  // Wallets differ in how they write the last byte.
  const key = slice(signature, 0, 64)
  // Keccak cannot be extended, so a key in front makes it a MAC.
  const mac = (label: string, run: number, data: Hex = '0x') =>
    keccak256(concat([key, toHex(label), toHex(run, { size: 4 }), data]))
  const keyCheck = (run: number) => slice(mac('key ', run), 0, KEY_CHECK_BYTES)

  return {
    /** Whether a run's fingerprint was made with this key. If not, it says nothing of any file. */
    made: (run: number, fingerprint: Hex) => fingerprint.startsWith(keyCheck(run)),
    /** Only workers and bonuses count: not their order, their spelling, or other columns. */
    payFile(rows: Row[]): (run: number) => PayFile {
      const payments = rows.map(({ worker, cents }) =>
        concat([worker.toLowerCase() as Hex, toHex(cents.bonus ?? 0n, { size: 8 })]),
      )
      const data = concat(payments.sort())
      return (run) => {
        const ofFile = slice(mac('file', run, data), KEY_CHECK_BYTES, FINGERPRINT_BYTES)
        return { fingerprint: concat([keyCheck(run), ofFile]), size: rows.length }
      }
    },
  }
}
