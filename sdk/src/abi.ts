/** The interfaces of the network's contracts, which the build copies from the compiled ones. */

export {
  appRegistryAbi,
  checkpointsAbi,
  committeesAbi,
  decryptionAbi,
  executorAbi,
  tokenAbi,
} from './artifacts.ts'
