/** The audit's own use of JSON-RPC: watching finality, and sending until a transaction is final. */

import {
  type Address,
  decodeFunctionResult,
  encodeFunctionData,
  type Hex,
  keccak256,
  type RpcLog,
  type RpcTransactionReceipt,
} from 'viem'
import { privateKeyToAccount } from 'viem/accounts'
import { networkAbi } from '../formats.ts'
import { now, type RunRecord } from '../record.ts'
import type { Member } from '../rig/cluster.ts'
import { sleep, until } from '../util.ts'

// biome-ignore lint/suspicious/noExplicitAny: each method has its own JSON
export async function rpc<T = any>(url: string, method: string, ...params: unknown[]): Promise<T> {
  const response = await fetch(url, {
    method: 'POST',
    // A replica that first caught up with its leader would hide what it had lost.
    headers: { 'content-type': 'application/json', 'cache-control': 'max-stale' },
    body: JSON.stringify({ jsonrpc: '2.0', id: 1, method, params }),
    signal: AbortSignal.timeout(15_000),
  })
  const { result, error } = await response.json()
  if (error) throw new Error(`${method}: ${error.message}`)
  return result
}

async function survey(record: RunRecord, replicas: Member[], askedMs: number) {
  const heightsOf = ({ url }: Member) =>
    rpc<[Hex, Hex]>(url, 'ledger_getFinalizedRange')
      .then(([finalized, ceiling]) => ({ finalized: Number(finalized), ceiling: Number(ceiling) }))
      .catch(() => null)
  record.surveys.push({ askedMs, heights: await Promise.all(replicas.map(heightsOf)) })
}

/** Records what each ledger node calls final, for as long as the process lives. */
export async function watchFinality(record: RunRecord, { name, url, role }: Member, all: Member[]) {
  for (; ; await sleep(role === 'ledger' ? 50 : 400)) {
    const askedMs = now()
    const surveyAt = (ms: number) => role === 'ledger' && all.length > 1 && survey(record, all, ms)
    surveyAt(askedMs)
    // The other replicas must not go unwatched while seat 0 is slow or paused.
    const meanwhile = setInterval(() => surveyAt(now()), 50)
    const block = await rpc(url, 'eth_getHeaderByNumber', 'finalized').catch(() => undefined)
    clearInterval(meanwhile)
    if (block)
      record.finality.push({ node: name, askedMs, block: Number(block.number), hash: block.hash })
  }
}

/** Gives the final epochs of operators and key nodes, and records the public keys of the latter. */
export async function learnEpochs({ network }: RunRecord, url: string) {
  const sitting = { abi: networkAbi, functionName: 'sitting' } as const
  const call = { to: network.contracts.committees, data: encodeFunctionData(sitting) }
  const data = await rpc<Hex>(url, 'eth_call', call, 'finalized')
  const [operators, { roster, publicKeys }] = decodeFunctionResult({ ...sitting, data })
  if (publicKeys === '0x') throw new Error('there is no key yet')
  network.publicKeys[roster.epoch] = publicKeys
  return [operators.epoch, roster.epoch]
}

export type Receipt = { block: number; logs: RpcLog[]; contract?: Address | null }
export type Sent = {
  included(): Promise<Receipt>
  final(seen?: (receipt: Receipt) => void): Promise<Receipt>
}

export class Sender {
  readonly account
  #nonce = 0
  readonly #unsettled = new Map<number, Hex>()

  constructor(
    private readonly record: RunRecord,
    key: Hex,
    private readonly ledger: { url: string },
  ) {
    this.account = privateKeyToAccount(key)
  }

  /** With `resent` false it is sent once, so a reorganization can take it away for good. */
  async send(to: Address | undefined, data: Hex, gas: number, resent = true): Promise<Sent> {
    const nonce = this.#nonce++
    const fees = { maxFeePerGas: 10_000n, maxPriorityFeePerGas: 0n }
    const { chainId } = this.record.network
    const raw = await this.account.signTransaction({
      chainId,
      nonce,
      to,
      data,
      gas: BigInt(gas),
      ...fees,
    })
    const entry: RunRecord['transactions'][number] = { hash: keccak256(raw), ms: now(), resent }
    this.record.transactions.push(entry)
    if (resent) this.#unsettled.set(nonce, raw)
    await rpc(this.ledger.url, 'eth_sendRawTransaction', raw).catch(() => {})

    const receipt = async () => {
      const found = await rpc<RpcTransactionReceipt | null>(
        this.ledger.url,
        'eth_getTransactionReceipt',
        entry.hash,
      )
      if (!found) return undefined
      entry.seenMs ??= now()
      if (found.status !== '0x1') throw new Error(`${entry.hash} reverted`)
      return { block: Number(found.blockNumber), logs: found.logs, contract: found.contractAddress }
    }
    return {
      included: () => until('a receipt', receipt),
      final: (seen) =>
        until('a final receipt', async () => {
          // Read first: a receipt that is fetched after its block was final cannot change.
          const finalized = this.record.finality.at(-1)?.block ?? 0
          const found = await receipt()
          if (found) seen?.(found)
          if (found && found.block <= finalized) return found
          await sleep(600)
          return undefined
        }),
    }
  }

  async keepResending() {
    for (; ; await sleep(1000)) {
      if (this.#unsettled.size === 0) continue
      try {
        const count = (tag: string) =>
          rpc(this.ledger.url, 'eth_getTransactionCount', this.account.address, tag)
        const [settled, known] = [Number(await count('finalized')), Number(await count('latest'))]
        for (const [nonce, raw] of this.#unsettled)
          if (nonce < settled) this.#unsettled.delete(nonce)
          else if (nonce >= known) await rpc(this.ledger.url, 'eth_sendRawTransaction', raw)
      } catch {
        // The ledger is down. The next round tries again.
      }
    }
  }
}
