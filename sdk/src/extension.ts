import type { Address, Client, Hex } from 'viem'
import {
  type App,
  type DeployAppParameters,
  deployApp,
  type VerifyAppParameters,
  type VerifyHoldingParameters,
  verifyApp,
  verifyHolding,
} from './actions/apps.ts'
import {
  type DecryptParameters,
  decrypt,
  decryptLimbs,
  prepareToDecrypt,
} from './actions/decrypt.ts'
import {
  type DecryptPublicParameters,
  decryptPublic,
  type PublicValue,
} from './actions/decryptPublic.ts'
import {
  type Carries,
  type EncryptCarriesParameters,
  type EncryptWitnessParameters,
  encryptCarries,
  encryptWitness,
  type Witness,
} from './actions/encryptCarries.ts'
import {
  type EncryptBatchParameters,
  type EncryptedInput,
  type EncryptInputParameters,
  encryptBatch,
  encryptInput,
} from './actions/encryptInput.ts'
import {
  getHandleStatus,
  type HandleParameters,
  type HandleProof,
  proveHandle,
  waitForHandle,
} from './actions/handles.ts'
import {
  type CheckInputsParameters,
  checkInputs,
  type InputVerdict,
  type JudgeInputsParameters,
  judgeInputs,
} from './actions/inputs.ts'
import {
  getQuota,
  type Quota,
  type QuotaParameters,
  requestQuota,
  sponsorApp,
} from './actions/quotas.ts'
import { getTokenBalance, type TokenBalanceParameters } from './actions/token/balance.ts'
import { type ClaimTokensParameters, claimTokens } from './actions/token/claim.ts'
import { moveTokens } from './actions/token/move.ts'
import type { MoveTokensParameters } from './actions/token/order.ts'
import { type SetTokenReaderParameters, setTokenReader } from './actions/token/reader.ts'
import { createToken, type Token, verifyToken } from './actions/token/token.ts'
import { type Context, createContext, type VeilConfig } from './context.ts'
import { untilHeadIsFinal } from './finality.ts'
import type { HandleStatus } from './gateway/api.ts'
import { Wait, type WaitOptions } from './gateway/wait.ts'
import { checkedSending } from './widths.ts'

export type VeilActions = {
  /** Checks the network's contracts on the ledger. Every other action first does this, once. */
  verifyNetwork: () => Promise<void>
  /** Checks that a contract was created from known code for this network, without calling it. */
  verifyApp: (parameters: VerifyAppParameters) => Promise<App>
  /** Checks that an app may compute on a handle. Do so before sending it anything derived from the value. */
  verifyHolding: (parameters: VerifyHoldingParameters) => Promise<void>
  /** Creates a contract that `verifyApp` will accept. Repeating the call gives the same one. */
  deployApp: (parameters: DeployAppParameters) => Promise<App>
  /** The quota that pays for a contract or an account. A network without a registrar has none, and covers all. */
  getQuota: (parameters: QuotaParameters) => Promise<Quota | undefined>
  /** Like `getQuota`, but first asks the registrar for one if there is none. */
  requestQuota: (parameters: QuotaParameters) => Promise<Quota | undefined>
  /** Agrees to pay for a contract from the account's quota. It counts while the contract names the account. */
  sponsorApp: (parameters: QuotaParameters) => Promise<void>
  /** Encrypts a number, with proofs that hold for one contract and one sender. Nothing is sent. */
  encryptInput: (parameters: EncryptInputParameters) => Promise<EncryptedInput>
  /** The same for all inputs of a table, with one proof. It gives the contract's `bytes` argument. */
  encryptBatch: (parameters: EncryptBatchParameters) => Promise<Hex>
  /** Reads sums, and encrypts what `Veil.normalize` needs to show them without their parts. */
  encryptCarries: (parameters: EncryptCarriesParameters) => Promise<Carries[]>
  /** Reads a value, and encrypts what `Veil.checkNotNegative` needs for it. */
  encryptWitness: (parameters: EncryptWitnessParameters) => Promise<Witness>
  /** Throws if any input would count as zero, or reach the wrong place. Call it just before sending. */
  checkInputs: (parameters: CheckInputsParameters) => Promise<void>
  /** The operators' verdict on each input in a receipt, in the order in which the contract took them. */
  judgeInputs: (parameters: JudgeInputsParameters) => Promise<InputVerdict[]>
  /** Reads values that the account may read, in order. It signs once for every 64, and needs no gas. */
  decrypt: (parameters: DecryptParameters) => Promise<bigint[]>
  /** Like `decrypt`, but gives each value's limbs, lowest first, as `carryInputs` takes them. */
  decryptLimbs: (parameters: DecryptParameters) => Promise<bigint[][]>
  /** Reads the keys and starts the engine's threads, so that the first `decrypt` is as quick as the next. */
  prepareToDecrypt: () => Promise<void>
  /** Reads a publicly decryptable value, with signatures that a contract can check. */
  decryptPublic: (parameters: DecryptPublicParameters) => Promise<PublicValue>
  /** Waits until a handle's ciphertext can be proved against the ledger, and proves it. */
  waitForHandle: (parameters: HandleParameters) => Promise<HandleProof>
  /** Proves a handle's ciphertext against the ledger's checkpoint, or throws if there is none yet. */
  proveHandle: (parameters: HandleParameters) => Promise<HandleProof>
  /** Where a gateway says that a handle is. The only result here that is not verified. */
  getHandleStatus: (parameters: HandleParameters) => Promise<HandleStatus>
  /** Creates a confidential token for an ERC-20 with six decimals. Repeating the call gives the same one. */
  createToken: (parameters: { asset: Address }) => Promise<Token>
  /** Checks that a token runs this network's code, and names its asset. */
  verifyToken: (parameters: { address: Address }) => Promise<Token>
  /** Names the plain key that reads a contract wallet's tokens, and has it granted what the wallet holds. */
  setTokenReader: (parameters: SetTokenReaderParameters) => Promise<void>
  /** The account's balance in a final block, with its pending credits. It needs no gas. */
  getTokenBalance: (parameters: TokenBalanceParameters) => Promise<bigint>
  /** Wraps, transfers or unwraps, once for each reference, and returns once that is final. `fee` is what the asset kept of an unwrap, if anything. */
  moveTokens: (
    parameters: MoveTokensParameters,
  ) => Promise<{ wasDoneBefore: boolean; fee?: bigint }>
  /** Fetches what was sent to the account's address mistyped, and says whether there was any. */
  claimTokens: (parameters: ClaimTokensParameters) => Promise<boolean>
}

/**
 * Adds Veilpay's actions to a viem client. Its `writeContract` and `sendTransaction` then refuse an
 * input of another width than the contract takes.
 *
 * @example
 * const client = createWalletClient({ account, chain: ledgerChain(network), transport: ledgerTransport(network) })
 *   .extend(veilActions({ network }))
 */
export function veilActions(config: VeilConfig) {
  return (client: Client): VeilActions => {
    const context = createContext(client, config)
    const onceVerified =
      <P, R>(action: (context: Context, parameters: P) => Promise<R>) =>
      async (parameters: P) => {
        await context.verified()
        return action(context, parameters)
      }
    const waiting =
      <P extends WaitOptions, R>(
        action: (context: Context, parameters: P, wait: Wait) => Promise<R>,
      ) =>
      (parameters: P) =>
        Wait.run(
          parameters,
          async (wait) => {
            await wait.forLedger(context.verified)
            return action(context, parameters, wait)
          },
          (signal) => untilHeadIsFinal(context.ledger, signal),
        )
    return {
      ...checkedSending(context),
      verifyNetwork: () => context.verified(),
      verifyApp: onceVerified(verifyApp),
      verifyHolding: onceVerified(verifyHolding),
      deployApp: onceVerified(deployApp),
      getQuota: onceVerified(getQuota),
      requestQuota: onceVerified(requestQuota),
      sponsorApp: onceVerified(sponsorApp),
      encryptInput: onceVerified(encryptInput),
      encryptBatch: onceVerified(encryptBatch),
      encryptCarries: waiting(encryptCarries),
      encryptWitness: waiting(encryptWitness),
      checkInputs: onceVerified(checkInputs),
      judgeInputs: onceVerified(judgeInputs),
      decrypt: waiting(decrypt),
      decryptLimbs: waiting((context, parameters: DecryptParameters, wait) =>
        decryptLimbs(context, parameters, wait, 'none'),
      ),
      prepareToDecrypt: () => onceVerified(prepareToDecrypt)(undefined),
      decryptPublic: waiting(decryptPublic),
      waitForHandle: waiting(waitForHandle),
      proveHandle: waiting(proveHandle),
      getHandleStatus: waiting(getHandleStatus),
      createToken: onceVerified(createToken),
      verifyToken: onceVerified(verifyToken),
      setTokenReader: waiting(setTokenReader),
      getTokenBalance: waiting(getTokenBalance),
      moveTokens: waiting(moveTokens),
      claimTokens: waiting(claimTokens),
    }
  }
}
