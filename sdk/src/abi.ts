/** The parts of the network's contracts that clients use. A test holds them against the compiled ones. */

import { parseAbi } from 'viem'

const grantor = 'struct Grantor { address account; bool hasQuota; }'

export const decryptionAbi = parseAbi([
  grantor,
  'struct Read { address reader; bytes32[] handles; bytes32[][] grants; }',
  'struct Access { bool isAllowed; bool isPermanent; bool isPublic; Grantor[] grantors; }',
  'function mayRead(Read[] reads) view returns (Access[] answers)',
  'function requestedAt(bytes32 id) view returns (uint64 blockNumber)',
  'function checkSignatures(bytes32 handle, int256 value, bytes signatures) view',
  'event Requested(bytes32 indexed id, address reader, bytes32 publicKey, bool isPublic, bytes32[] handles, Grantor[] grantors, bool isFolded)',
])

export const executorAbi = parseAbi([
  grantor,
  'event ProgramRan(address app, address sponsor, uint64 id, uint64[] buildsOn, bytes code, bytes operands, bytes[] inputs, bytes results)',
  'event GrantedForever(address indexed reader, address app, Grantor grantor, bytes32[] handles)',
  'function appThatGranted(address reader, bytes32[] list) view returns (address)',
  'function canUse(bytes32 handle, address account) view returns (bool)',
  'function deployedAt() view returns (uint64)',
  'struct Quota { uint64 capacityMs; uint64 refillMsPerSecond; uint64 availableMs; uint64 updatedAt; }',
  'function quotaOf(address sponsor) view returns (Quota quota)',
  'function sponsorOf(address app) view returns (address)',
  'function prices() view returns (uint32 addMs, uint32 mulMs, uint32 inputMs)',
  'function setSponsorship(address app, bool isAgreed)',
])

export const appRegistryAbi = parseAbi([
  'function create(bytes code, bytes arguments, bytes32 salt) returns (address app)',
  'function originOf(address app) view returns (address creator, bytes32 codeHash)',
  'error WrongNetwork()',
])

export const keyGenerationAbi = parseAbi(['function publicKeys() view returns (bytes)'])

export const checkpointsAbi = parseAbi(['function rootOf(uint64 batch) view returns (bytes32)'])
