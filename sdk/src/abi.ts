/** The parts of the network's contracts that clients use. A test holds them against the compiled ones. */

import { parseAbi } from 'viem'

export const decryptionAbi = parseAbi([
  'function mayRead(address[] readers, bytes32[][] handles) view returns (bool[] allowed)',
  'function requestedAt(bytes32 id) view returns (uint64 blockNumber)',
  'function checkSignatures(bytes32 handle, int256 value, bytes signatures) view',
  'event Requested(bytes32 indexed id, address reader, bytes32 publicKey, bool isPublic, bytes32[] handles)',
])

export const executorAbi = parseAbi([
  'event InputSubmitted(bytes32 result, address app, address sender, address tenant, bytes input)',
  'function canUse(bytes32 handle, address account) view returns (bool)',
  'function deployedAt() view returns (uint64)',
])

export const appRegistryAbi = parseAbi([
  'function create(bytes code, bytes arguments, bytes32 salt) returns (address app)',
  'function originOf(address app) view returns (address creator, bytes32 codeHash)',
  'error WrongNetwork()',
])

export const keyGenerationAbi = parseAbi(['function publicKeys() view returns (bytes)'])

export const checkpointsAbi = parseAbi(['function rootOf(uint64 batch) view returns (bytes32)'])
