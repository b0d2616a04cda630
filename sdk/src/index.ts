export * from './abi.ts'
export type {
  App,
  DeployAppParameters,
  VerifyAppParameters,
  VerifyHoldingParameters,
} from './actions/apps.ts'
export type { DecryptParameters } from './actions/decrypt.ts'
export type { DecryptPublicParameters, PublicValue } from './actions/decryptPublic.ts'
export type {
  Carries,
  EncryptCarriesParameters,
  EncryptWitnessParameters,
  Witness,
} from './actions/encryptCarries.ts'
export type {
  EncryptBatchParameters,
  EncryptedInput,
  EncryptInputParameters,
} from './actions/encryptInput.ts'
export type { HandleParameters, HandleProof } from './actions/handles.ts'
export type {
  CheckInputsParameters,
  InputVerdict,
  JudgeInputsParameters,
} from './actions/inputs.ts'
export {
  type Quota,
  type QuotaParameters,
  type Shortfall,
  shortfallOf,
  type Work,
} from './actions/quotas.ts'
export { hasKey, isKeyless } from './actions/recipient.ts'
export type { TokenBalanceParameters } from './actions/token/balance.ts'
export type { ClaimTokensParameters } from './actions/token/claim.ts'
export type { MoveTokensParameters } from './actions/token/order.ts'
export type { SetTokenReaderParameters } from './actions/token/reader.ts'
export type { Token } from './actions/token/token.ts'
export {
  type BlockId,
  getAncestorHash,
  getFinalHash,
  getFinalityS,
  getLedgerTime,
  getNewestBlock,
  MAX_FORK_BLOCKS,
  type NewestTag,
  readLasting,
  readNewest,
  untilFound,
} from './blocks.ts'
export { carryInputs } from './cipher/carries.ts'
export type { Fault, VeilConfig } from './context.ts'
export { type Engine, serveEngine, workerEngine } from './engine.ts'
export * from './errors.ts'
export { type VeilActions, veilActions } from './extension.ts'
export { type AsOf, getAsOf, refuseStaleLedger, untilCaughtUp } from './freshness.ts'
export type { HandleStage, HandleStatus } from './gateway/api.ts'
export type { WaitOptions } from './gateway/wait.ts'
export { type Handle, type Shape, shapeOf } from './handle.ts'
export { ledgerChain, ledgerUrls, type Member, type Network } from './network.ts'
export { parseNetwork } from './network-file.ts'
export { executorsOf, newestContracts } from './platform.ts'
export { describeProgress, type Progress, type Stage } from './progress.ts'
export { uniqueSuffix, waitForReceipt } from './receipts.ts'
export { getCappedFees } from './transact.ts'
export { ledgerTransport } from './transport.ts'
