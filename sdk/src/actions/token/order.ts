/** A movement of tokens, as its owner asks for it. */

import type { Address, Hex } from 'viem'
import type { WaitOptions } from '../../gateway/wait.ts'
import type { Relay } from '../relayed.ts'
import type { Token } from './token.ts'

/** As `Token.Kind`. */
export const KINDS = { wrap: 1, transfer: 2, unwrap: 3 }

export type MoveTokensParameters = WaitOptions & {
  token: Token
  /** `wrap` takes the asset, and `unwrap` pays it out. Both show their amount. */
  kind: keyof typeof KINDS
  amount: bigint
  /** The client's account by default. */
  to?: Address
  /** Any text. A movement happens once for each, so it is safe to repeat. Its hash is public. */
  reference: string
  /** With one, a transfer or an unwrap needs no gas: the account only signs. */
  relay?: Relay
  /**
   * Makes a wrap happen once for its reference, recipient and amount, whoever sends it. It is refused if
   * one of these accounts has used the reference for anything else.
   */
  colleagues?: readonly Address[]
}

export type Order = Required<Pick<MoveTokensParameters, 'token' | 'kind' | 'amount' | 'to'>> & {
  key: Hex
  relay?: Relay
  colleagues?: readonly Address[]
}
