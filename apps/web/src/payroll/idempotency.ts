/** Tells a repeat of an advance from a new one, on any device and on the command line. */

import { type Address, concat, getAddress, type Hex, keccak256, slice, stringToHex } from 'viem'

type Intent = { chainId: number; firm: Address; action: 'advance'; cents: bigint }

/**
 * Gives the idempotency key for each repeat of an amount. Keys are public, and a plain hash would let anyone
 * guess the amount. A signature is secret, and the same each time.
 */
export async function idempotencyKeys(
  sign: (parameters: { message: string }) => Promise<Hex>,
  { chainId, firm, action, cents }: Intent,
) {
  const signature = await sign({
    message: `Veilpay idempotency key, version 1\n${action} of ${cents} cents\nat ${getAddress(firm)} on chain ${chainId}`,
  })
  return (repeat: string) => keccak256(concat([slice(signature, 0, 64), stringToHex(repeat)]))
}
