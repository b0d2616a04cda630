/** Every way in which an action fails. Each error says what happened, then what to do. */

import { type Address, BaseError, type Hex } from 'viem'
import { describeProgress, type Progress } from './progress.ts'

export class VeilError extends BaseError {
  override name = 'VeilError'
  /** What to do about it, in a sentence that can be shown to a user. */
  readonly advice: string

  constructor(message: string, advice: string, cause?: Error) {
    super(message, { metaMessages: [advice], cause })
    this.advice = advice
  }
}

export class InvalidNetworkError extends VeilError {
  override name = 'InvalidNetworkError'
  constructor(problem: string) {
    super(
      `The network description is not usable: ${problem}.`,
      'Take it from the network file, or from /network.json on the pages of `veilpay up`.',
    )
  }
}

export class UnverifiedNetworkError extends VeilError {
  override name = 'UnverifiedNetworkError'
  constructor(problem: string) {
    super(
      `The network is not what its file promises: ${problem}.`,
      'The file was altered, or the network was not deployed from this release. Do not use it.',
    )
  }
}

export class StaleLedgerError extends VeilError {
  override name = 'StaleLedgerError'
  /** With a code that it does not know, viem does not repeat a call whose time is up. */
  readonly code = 503
  constructor() {
    super(
      'The ledger cannot say what is true now: every replica that answers is out of touch.',
      'Nothing is lost: ask again later.',
    )
  }
}

export class UnverifiedAppError extends VeilError {
  override name = 'UnverifiedAppError'
  constructor(readonly address: Address) {
    super(
      `${address} was not created from the expected code by this network's app registry.`,
      'Check the address, and encrypt nothing for this contract.',
    )
  }
}

export class TokenRefusedError extends VeilError {
  override name = 'TokenRefusedError'
  constructor(problem: string) {
    super(`The tokens cannot be moved: ${problem}.`, 'This call has moved nothing.')
  }
}

export class NegativeValueError extends VeilError {
  override name = 'NegativeValueError'
  constructor() {
    super('The value is below zero, or does not fit 64 bits.', 'No witness can show otherwise.')
  }
}

export class QuotaNotGrantedError extends VeilError {
  override name = 'QuotaNotGrantedError'
  constructor(problem: string) {
    super(
      `The network's registrar ${problem}.`,
      'Ask whoever runs it. Until then your work is still computed, but behind all covered work.',
    )
  }
}

export class ForeignHandleError extends VeilError {
  override name = 'ForeignHandleError'
  constructor(app: Address, handle: Hex) {
    super(
      `${app} does not hold ${handle}, which belongs to another contract.`,
      'Send it nothing that depends on this value.',
    )
  }
}

export class InvalidHandleError extends VeilError {
  override name = 'InvalidHandleError'
  constructor(handle: string) {
    super(
      `${handle} is not a handle.`,
      'A handle is 32 bytes that a contract returned. All zeros means that it was never set.',
    )
  }
}

export class ValueOutOfRangeError extends VeilError {
  override name = 'ValueOutOfRangeError'
  // The value stays out of the message, since messages end up in logs.
  constructor(limbs: number) {
    super(
      `The value does not fit in ${limbs} limbs.`,
      'An input has 1 to 8 limbs, and holds a whole number from 0 to 256^limbs - 1.',
    )
  }
}

export class CheckFailedError extends VeilError {
  override name = 'CheckFailedError'
  constructor() {
    super(
      "A table's check is not zero, so it has no value that key nodes would sign.",
      'What it checks is false, or the proof of its inputs was rejected. Asking again changes nothing.',
    )
  }
}

export class CarriesTooLargeError extends VeilError {
  override name = 'CarriesTooLargeError'
  constructor(handle: string) {
    super(`The limbs of ${handle} are too large to normalize.`, 'Start the sum anew.')
  }
}

export class AccountRequiredError extends VeilError {
  override name = 'AccountRequiredError'
  constructor() {
    super('This action needs an account.', 'Give the client an `account`.')
  }
}

export class WrongChainError extends VeilError {
  override name = 'WrongChainError'
  constructor(expected: number, found: number) {
    super(
      `The network is on chain ${expected}, but the wallet or its endpoint is on chain ${found}.`,
      'Switch to that chain, and try again.',
    )
  }
}

export class AccountChangedError extends VeilError {
  override name = 'AccountChangedError'
  constructor(readonly account: Address) {
    super(
      `The wallet no longer offers ${account}. From any other account these amounts would count as zero.`,
      'Switch back to it, and try again.',
    )
  }
}

export class NoContractError extends VeilError {
  override name = 'NoContractError'
  constructor(readonly app: Address) {
    super(`There is no contract at ${app}.`, "Check the address, and that it is this network's.")
  }
}

export class BadInputError extends VeilError {
  override name = 'BadInputError'
  constructor(readonly index: number) {
    super(
      `The network would reject input ${index}, and count it as zero.`,
      'It was made for another sender, contract, width or network key. Start afresh, and encrypt it again.',
    )
  }
}

export class FaultyProverError extends VeilError {
  override name = 'FaultyProverError'
  constructor() {
    super(
      'This device encrypted an amount wrongly, and the network would count it as zero.',
      'It was not sent. Try again, or use another device.',
    )
  }
}

export class WrongWidthError extends VeilError {
  override name = 'WrongWidthError'
  constructor(
    readonly made: number,
    readonly taken: number,
  ) {
    super(
      `An input has ${made} limbs, but the contract takes ${taken}, so it would count as zero.`,
      `Nothing was sent. Encrypt it again with \`limbs: ${taken}\`.`,
    )
  }
}

export class KeyNotActiveError extends VeilError {
  override name = 'KeyNotActiveError'
  constructor() {
    super(
      'The network has no key yet.',
      'Try again when every key node has confirmed key generation, and that block is final.',
    )
  }
}

export class AccessDeniedError extends VeilError {
  override name = 'AccessDeniedError'
  constructor(readonly reader: Address) {
    super(
      `${reader} may not read these values.`,
      'The contract that holds them must call allowRead for this account, or make them public.',
    )
  }
}

export class NotPublicError extends VeilError {
  override name = 'NotPublicError'
  constructor(readonly handle: Hex) {
    super(
      `${handle} is not publicly decryptable.`,
      'Its contract must call makePubliclyDecryptable, in a transaction that is in a block.',
    )
  }
}

export class NotRecordedError extends VeilError {
  override name = 'NotRecordedError'
  constructor(readonly handle: Hex) {
    super(
      `No gateway can prove ${handle} against a final checkpoint yet.`,
      'Use waitForHandle to wait until one can.',
    )
  }
}

export class RequestExpiredError extends VeilError {
  override name = 'RequestExpiredError'
  /** In Unix seconds, by the ledger's newest block. */
  readonly ledgerTime: number
  constructor(ledgerTime: number) {
    super(
      'The request expired before it reached the ledger.',
      "Check this device's clock, then ask again.",
    )
    this.ledgerTime = ledgerTime
  }
}

export class RequestRejectedError extends VeilError {
  override name = 'RequestRejectedError'
  constructor(readonly reason: 'forged' | 'malformed') {
    super(
      `No gateway takes the request, since it counts as ${reason}.`,
      "Check that the wallet signs with an ordinary key, and that the network file is this network's.",
    )
  }
}

export class TransactionUnknownError extends VeilError {
  override name = 'TransactionUnknownError'
  constructor(reason: string) {
    super(
      `The transaction was sent, but ${reason}.`,
      'It may yet take effect. Repeating the call is safe.',
    )
  }
}

export class TransactionFailedError extends VeilError {
  override name = 'TransactionFailedError'
  constructor() {
    super('The transaction reverted.', 'Check that it had enough gas, and repeat the call.')
  }
}

export class NoGasError extends VeilError {
  override name = 'NoGasError'
  constructor(readonly account: Address) {
    super(
      `${account} has insufficient funds for gas.`,
      'That transaction was not sent. Give the account gas.',
    )
  }
}

export class WaitTimeoutError extends VeilError {
  override name = 'WaitTimeoutError'
  /** `progress.stage` tells not final, computing, too few key nodes and rate-limited apart. */
  constructor(
    readonly progress: Progress,
    cause?: Error,
  ) {
    super(
      `Gave up waiting. ${describeProgress(progress)}.`,
      'Nothing is lost: ask again later, or with a longer `timeoutMs`.',
      cause,
    )
  }
}

export class FoundersLeftError extends VeilError {
  override name = 'FoundersLeftError'
  constructor(readonly app: Hex) {
    super(
      `${app} is of the first release, and takes a public value only from founding key nodes. Too few of them remain.`,
      'Its data still opens. Deploy it again for anything that needs a public value.',
    )
  }
}
