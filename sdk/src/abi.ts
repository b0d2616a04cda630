/** The interfaces of the network's contracts, which the build copies from the compiled ones. */

export {
  appRegistryAbi,
  checkpointsAbi,
  decryptionAbi,
  executorAbi,
  keyGenerationAbi,
} from './artifacts.ts'
