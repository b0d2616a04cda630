/** A thread's first decryption is slow: it builds a table, and its arithmetic is not compiled yet. */

import { wasm } from './wasm.ts'

/** About what the bounds of a payslip's limbs add up to. */
const REACH = 1n << 29n

export function warmUp(_: null) {
  wasm.prepare(REACH)
}
