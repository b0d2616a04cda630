/** One check for each promise. Each yields its violations. testing/promises.md says which promise is which. */

import { ristretto255 } from '@noble/curves/ed25519.js'
import { decodeFunctionData, type Hex, hashTypedData, recoverAddress } from 'viem'
import { KEY_NODES, networkAbi, QUORUM, rootOf, THRESHOLD, typed } from '../formats.ts'
import type { RunRecord } from '../record.ts'
import { CLASSES } from '../stream.ts'
import { hex, lower, must, range, unhex } from '../util.ts'
import { earliestReleases } from './finality.ts'
import type { Reference } from './reference.ts'

type Check = (record: RunRecord, reference: Reference) => Iterable<string> | AsyncIterable<string>

/** A transaction sent this long before an outage ends must be in a block before it ends. */
const INCLUSION_MS = 8000

const recovered = new Map<string, Hex>()

async function countSigners(hash: Hex, signatures: Hex, committee: Hex[]) {
  const bytes = unhex(signatures)
  const signers = new Set<Hex>()
  for (let at = 0; at < bytes.length; at += 65) {
    const signature = hex(bytes.subarray(at, at + 65))
    const signer =
      recovered.get(hash + signature) ?? lower(await recoverAddress({ hash, signature }))
    recovered.set(hash + signature, signer)
    if (committee.includes(signer)) signers.add(signer)
  }
  return signers.size
}

/** If 8 public shares do not give the public key, the polynomial has degree 8 and 8 shares give nothing. */
function isSharedByThreshold(publicKeys: Hex) {
  const { Point } = ristretto255
  const [key, ...shares] = range(KEY_NODES + 1).map((i) =>
    Point.fromBytes(unhex(publicKeys).subarray(32 * i, 32 * i + 32)),
  )
  const givesKey = (first: number, count: number) => {
    const xs = range(count).map((i) => BigInt(first + i + 1))
    const weight = (x: bigint) =>
      xs.reduce(
        (w, y) => (y === x ? w : Point.Fn.mul(w, Point.Fn.div(y, Point.Fn.create(y - x)))),
        1n,
      )
    return xs
      .reduce((sum, x) => sum.add(must(shares[Number(x) - 1]).multiply(weight(x))), Point.ZERO)
      .equals(must(key))
  }
  return range(KEY_NODES - THRESHOLD + 1).every(
    (first) => givesKey(first, THRESHOLD) && !givesKey(first, THRESHOLD - 1),
  )
}

export const CHECKS = {
  *saved({ blocks, finality, transactions }) {
    for (const [number, { parent }] of blocks.entries())
      if (number > 0 && parent !== blocks[number - 1]?.hash)
        yield `block ${number} has another parent`
    const heights = new Map<string, number>()
    for (const { node, block, hash } of finality) {
      if (block < blocks.length && blocks[block]?.hash !== hash)
        yield `${node}'s final block ${block} was replaced`
      const height = heights.get(node) ?? 0
      if (block < height) yield `${node}'s final height fell from ${height} to ${block}`
      heights.set(node, block)
    }
    const landed = blocks.flatMap((block) => block.transactions)
    const distinct = new Set(landed)
    if (distinct.size < landed.length) yield 'a transaction landed twice'
    for (const { hash, resent } of transactions)
      if (resent && !distinct.has(hash)) yield `${hash} never landed`
  },

  *resolved({ manifests, gaps }, { emitted, roots, errors }) {
    yield* [...gaps, ...errors.handles]
    for (const [batch, handles] of emitted) {
      const manifest = manifests[batch] ?? []
      if (`${manifest.map(({ handle }) => handle)}` !== `${[...handles]}`)
        yield `batch ${batch}'s manifest is not its handles`
      if (roots.get(batch)?.root !== rootOf(manifest))
        yield `batch ${batch} has no checkpoint of its manifest`
    }
    for (const batch of roots.keys())
      if (!emitted.has(batch)) yield `batch ${batch} has a checkpoint of nothing`
  },

  *unchanged({ manifests, votes, releases, requests }) {
    const digests = new Map<Hex, Hex>()
    const shown = releases.flatMap(({ request, digests }) =>
      digests.map((digest, i) => ({ handle: must(requests[request]?.handles[i]), digest })),
    )
    for (const { handle, digest } of [...Object.values(manifests).flat(), ...votes, ...shown]) {
      if ((digests.get(handle) ?? digest) !== digest) yield `${handle} has two ciphertexts`
      digests.set(handle, digests.get(handle) ?? digest)
    }
  },

  async *operatorQuorum(
    { network, checkpointCalls, outages, fresh, releases, requests },
    { roots, emitted, seated },
  ) {
    for (const [batch, { root, tx, operatorEpoch }] of roots) {
      const { args } = decodeFunctionData({ abi: networkAbi, data: must(checkpointCalls[tx]) })
      const { blockHash, signatures } = must(args?.[0]?.find((one) => one.batch === BigInt(batch)))
      const hash = hashTypedData(typed(network, 'Checkpoint', { batch, blockHash, root }))
      const sitting = seated.operators.get(operatorEpoch)?.members ?? network.operators
      if ((await countSigners(hash, signatures, sitting)) < QUORUM)
        yield `too few signed batch ${batch}`
    }
    for (const { fromMs, toMs, recorded } of outages.filter(({ role }) => role === 'operators')) {
      const isNew = new Set(fresh.filter(({ ms }) => ms > fromMs).map(({ handle }) => handle))
      for (const { request, ms } of releases)
        if (ms < toMs && requests[request]?.handles.some((handle) => isNew.has(handle)))
          yield `${request} got shares with 13 operators alive`
      if (recorded.length === 0) yield 'an outage saw none of the checkpoints before it'
      for (const [batch, handles] of emitted)
        if ([...handles].some((handle) => isNew.has(handle)) && recorded.includes(batch))
          yield `batch ${batch} was recorded with 13 operators alive`
    }
  },

  async *right({ network, reads, badClaims }, { values, seated }) {
    const committees = [network.keyNodes, ...[...seated.keyNodes.values()].map((it) => it.members)]
    for (const { handles, values: got, signatures } of reads) {
      const expected = handles.map((handle) => values.get(handle))
      if (got && `${got}` !== `${expected}`) yield `${handles} gave ${got}, not ${expected}`
      if (!signatures) continue
      const hash = hashTypedData(
        typed(network, 'Plaintext', { handle: handles[0], value: expected[0] ?? 0n }),
      )
      const counts = await Promise.all(committees.map((it) => countSigners(hash, signatures, it)))
      if (Math.max(...counts) < THRESHOLD) yield `too few signed ${handles}`
    }
    for (const { request, keyNode, signed } of badClaims)
      if (signed) yield `key node ${keyNode} signed a bad claim on ${request}`
  },

  *allowed({ reads }, { errors }) {
    yield* errors.access
    for (const { expect, values, handles } of reads)
      if (expect === 'denial' && values) yield `a stranger read ${handles}`
  },

  *final(record, { requests, grantedAt, errors }) {
    yield* errors.twice
    const earliestMs = earliestReleases(record)
    for (const release of record.releases) {
      const { request, keyNode, way, ms } = release
      const { reader, handles, valid, isPermit } = must(record.requests[request])
      const takenIn = way === 'direct' ? undefined : requests.get(request)?.block
      const allowedIn =
        takenIn ?? (way !== 'ledger' && isPermit && valid ? grantedAt(reader, handles) : Infinity)
      const { block = allowedIn } = release
      if (allowedIn === Infinity || block < allowedIn)
        yield `key node ${keyNode} answered ${request}, which final block ${block} does not allow`
      else if (ms < earliestMs({ ...release, block }))
        yield `key node ${keyNode} answered ${request} before block ${block} was final`
    }
  },

  *keyThreshold({ network, reads, releases, outages }) {
    const given = new Map<Hex, typeof releases>()
    for (const release of releases)
      given.set(release.request, [...(given.get(release.request) ?? []), release])
    for (const { request = '0x', values, startMs, endMs = 0 } of reads) {
      if (!values) continue
      const inTime = given.get(request)?.filter(({ ms }) => ms <= endMs) ?? []
      const nodesOf = (epoch: string) =>
        new Set(inTime.flatMap((it) => (it.epoch === Number(epoch) ? [it.keyNode] : []))).size
      const nodes = Math.max(...Object.keys(network.publicKeys).map(nodesOf))
      if (nodes < THRESHOLD) yield `${request} was opened with ${nodes} key nodes of one epoch`
      if (
        outages.some(
          ({ role, fromMs, toMs }) => role === 'keyNodes' && fromMs < startMs && endMs < toMs,
        )
      )
        yield `${request} was opened with five key nodes down`
    }
    for (const [epoch, keys] of Object.entries(network.publicKeys))
      if (!isSharedByThreshold(keys)) yield `the key is not shared 9 of 13 in epoch ${epoch}`
  },

  *epochs(record, { seated, roots }) {
    const { network, releases } = record
    const keys = Object.values(network.publicKeys).map(
      (keys) => keys.slice(2).match(/.{64}/g) ?? [],
    )
    if (new Set(keys.map(([key]) => key)).size !== 1) yield 'the network key has changed'
    const shares = keys.flatMap(([, ...shares]) => shares)
    if (new Set(shares).size < shares.length) yield 'a share has outlived its epoch'
    const earliestMs = earliestReleases(record)
    for (const release of releases.filter(({ epoch }) => epoch > 0)) {
      const { keyNode, epoch, ms } = release
      const block = seated.keyNodes.get(epoch)?.block
      if (block === undefined || ms < earliestMs({ ...release, block }))
        yield `key node ${keyNode} answered in epoch ${epoch} before that was final`
    }
    if (releases.every(({ epoch }) => epoch === 0)) yield 'no later key nodes gave a share'
    if ([...roots.values()].every(({ operatorEpoch }) => operatorEpoch === 0))
      yield 'no later operators recorded a checkpoint'
  },

  *answered({ reads }, { requests }) {
    const opened = new Set(reads.flatMap(({ request, values }) => (values ? [request] : [])))
    for (const { request, handles, expect, values, error, startMs } of reads) {
      if (values) continue
      if (error !== 'denied' || expect === 'values')
        yield `a read of ${handles} at ${startMs} ms (${request}) ended in ${error}`
      // A denial may be overtaken: the gateway sends the request again once the grant is back.
      opened.add(request)
    }
    for (const request of requests.keys())
      if (!opened.has(request)) yield `${request} is final, and was never opened`
  },

  /** `answered` and `right` judge each of these reads. This sees that there were some to judge. */
  *everyClass({ breaks, reads }, { classOf }) {
    if (breaks.length === 0) yield 'no stream was broken'
    for (const { what, ms } of breaks) {
      const outlived = reads.filter(
        ({ values, startMs, endMs = 0 }) => values && startMs < ms && ms < endMs,
      )
      for (const name of CLASSES)
        if (!outlived.some(({ handles }) => handles.every((handle) => classOf(handle) === name)))
          yield `no ${name} read outlived this, at ${ms} ms: ${what}`
    }
  },

  *accepting({ outages, transactions }) {
    for (const { fromMs, toMs } of outages)
      for (const { hash, ms, seenMs = Infinity } of transactions)
        if (ms > fromMs && ms < toMs - INCLUSION_MS && seenMs > toMs)
          yield `${hash} waited for the outage to end`
  },

  *recovers({ mishaps, returns, firstReplies, disavowals }, { requests }) {
    yield* mishaps
    for (const { node, finalizedAtStart, headWhenReady } of returns)
      if (headWhenReady < finalizedAtStart)
        yield `${node} was ready at ${headWhenReady}, behind ${finalizedAtStart}`
    for (const { node, unknown } of firstReplies)
      if (unknown > 0) yield `${node} answered while it did not know ${unknown} settled things`
    for (const { request, keyNode, block } of disavowals)
      if (requests.get(request)?.block === block)
        yield `key node ${keyNode} disowned ${request} in block ${block}`
  },

  /** The audit's readers share their threads and lag, so the naming that comes in time may be for earlier answers. */
  *named({ liars, accused, liarsNeeded, reads }) {
    for (const node of new Set(accused)) if (!liars.includes(node)) yield `${node} was framed`
    if (liarsNeeded.length === 0) yield 'no lying key node was needed'
    for (const { fromMs, toMs } of liarsNeeded) {
      const isWithin = (ms = 0) => fromMs < ms && ms <= toMs
      if (!reads.some(({ accusedMs }) => isWithin(accusedMs)))
        yield `no reader named a lying key node from ${fromMs} to ${toMs} ms`
      if (!reads.some(({ enoughMs, accusedMs }) => accusedMs && isWithin(enoughMs)))
        yield `no reader named a lying key node for answers that came from ${fromMs} to ${toMs} ms`
    }
  },

  *secret({ filesWithPlaintext }) {
    for (const file of filesWithPlaintext) yield `${file} holds an amount in the clear`
  },
} satisfies { [name: string]: Check }

export type CheckName = keyof typeof CHECKS

export async function violations(name: CheckName, record: RunRecord, reference: Reference) {
  const found = new Set<string>()
  for await (const violation of (CHECKS[name] as Check)(record, reference)) found.add(violation)
  return [...found]
}
