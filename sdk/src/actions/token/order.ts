/** A movement of tokens, as its owner asks for it. */

import type { Account, Address, Hex } from 'viem'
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
  /** Any text. A movement happens once for each, so it is safe to repeat. */
  reference: string
  /**
   * Whose secret hides the reference on the ledger: the account's, or that of the firm which an officer deposits
   * into. With `nobody` its plain hash is public, which saves a transaction once, and a signature. That is the
   * default with `colleagues`, who need have no secret in common.
   */
  keyedBy?: 'account' | 'firm' | 'nobody'
  /** For a contract wallet: the key that it has named with `setTokenReader`. */
  reader?: Account
  /** With one, a transfer or an unwrap needs no gas: the account only signs. */
  relay?: Relay
  /**
   * Makes a wrap happen once for its reference, recipient and amount, whoever sends it. It is refused if
   * one of these accounts has used the reference for anything else.
   */
  colleagues?: readonly Address[]
}

export type Order = MoveTokensParameters & Required<Pick<MoveTokensParameters, 'to' | 'keyedBy'>>

/** With its idempotency key. It has none until the token keeps its secret. */
export type KeyedOrder = Order & { key?: Hex }
